// Package nodev1 is the wire between nodes, generated from node.proto.
package nodev1

// SeatNames lists the witnesses by name.
func (p *Panel) SeatNames() (names []string) {
	for _, seat := range p.GetSeats() {
		names = append(names, seat.Name)
	}
	return names
}
