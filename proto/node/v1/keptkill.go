package nodev1

// SameCall reports whether two kills are of attempts of one KillRun.
func (k *KeptKill) SameCall(other *KeptKill) bool {
	return k.Nonce == other.Nonce && k.Run == other.Run
}

// SameCallAndCell also asks that they are for one cell.
func (k *KeptKill) SameCallAndCell(other *KeptKill) bool {
	return k.Cell == other.Cell && k.SameCall(other)
}

// NoLaterThan returns a copy that is only for the sandboxes that both are for. Two lives' times have no order, so then only its age dates it.
func (k *KeptKill) NoLaterThan(other *KeptKill) *KeptKill {
	both := k.CloneVT()
	if both.SteadyMs = min(k.SteadyMs, other.SteadyMs); k.Life != other.Life {
		both.Life, both.SteadyMs = 0, 0
	}
	both.Entries, both.UnixMs, both.AgeMs = min(k.Entries, other.Entries), min(k.UnixMs, other.UnixMs), max(k.AgeMs, other.AgeMs)
	return both
}
