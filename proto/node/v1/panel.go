// Package nodev1 is the wire between nodes. Roles know each other only through it.
package nodev1

// MaxBindings is the most keys that one call of a worker may have. A call to a relay may have half, and the relay
// joins such calls up to the whole.
const MaxBindings = 8 << 10

// SeatNames lists the witnesses by name.
func (p *Panel) SeatNames() (names []string) {
	for _, seat := range p.GetSeats() {
		names = append(names, seat.Name)
	}
	return names
}

// EpochIn returns the panel's epoch if it is of this life, and otherwise zero, which is no epoch.
func (p *Panel) EpochIn(life uint64) uint32 {
	if p.GetLife() != life {
		return 0
	}
	return p.GetEpoch()
}

// Inherits reports whether the witnesses have yet to settle for the first time in this life. Until then they need the maps of earlier lives.
func (p *Panel) Inherits() bool { return p.GetRebuild() && p.GetBase() == 1 }

// SameProcess goes by the name too, which a certificate bears out. Any worker can join with another's boot.
func (s *Seat) SameProcess(other *Seat) bool { return s.Boot == other.Boot && s.Name == other.Name }
