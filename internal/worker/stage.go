package worker

// A stage is how far a box has got. A box may skip stages, and never goes back.
type stage uint8

const (
	claiming  stage = iota // its key is undecided
	starting               // it has won its key
	running                // it has a process
	ended                  // its program has ended, or never will run
	recording              // it has a result, which is waiting for the disk
	released               // its last step is with the lease, and no call finds it
)

// advance is the only way to change a box's stage, and is called with the worker's mu held. It ignores an earlier stage,
// since a short program can end before its start has returned.
func (b *box) advance(to stage) {
	if b.awaited != nil && to == released && b.stage < released {
		close(b.awaited)
	}
	b.stage = max(b.stage, to)
	b.noteRaise()
	if b.started != nil && (to == running || to == released) {
		close(b.started)
		b.started = nil
	}
}
