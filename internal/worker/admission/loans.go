package admission

// A worker holds things for a sandbox outside that sandbox's limits, such as its commands' helpers and their output. It borrows
// the room for those from what its host has yet to promise, so they never take what a sandbox has requested.

// A host keeps a fifteenth as much memory from its sandboxes as it has for them, and at least 256 MiB. Half of that can be borrowed too.
const lendableFraction, leastLendableMiB = 30, 128

func lendableMiB(s Supplies) int64 { return max(s.MemoryMiB/lendableFraction, leastLendableMiB) }

// Borrow takes memory and processes until they are repaid, and reports whether the host had them.
func (d *Desk) Borrow(c Conditions, loan Supplies) bool {
	d.promised, d.borrowedMiB = d.promised.plus(loan), d.borrowedMiB+loan.MemoryMiB
	d.cfg.Host.promise(d.promised)
	all := d.promised.plus(d.cfg.Host.promisedByOthers(c.Now))
	if loan.MemoryMiB > 0 && all.MemoryMiB-lendableMiB(c.Supplies) > c.Supplies.MemoryMiB || loan.Processes > 0 && all.Processes > c.Supplies.Processes {
		d.Repay(loan)
		return false
	}
	return true
}

// Repay gives back what Borrow took.
func (d *Desk) Repay(loan Supplies) {
	d.promised, d.borrowedMiB = d.promised.minus(loan), d.borrowedMiB-loan.MemoryMiB
	d.cfg.Host.promise(d.promised)
}
