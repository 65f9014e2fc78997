package admission

// HoldMemory counts memory that is kept for sandboxes, but belongs to none. A negative number gives it back.
// The caller has a ticket for at least as much, which it is about to release.
func (d *Desk) HoldMemory(memoryMiB int64) {
	d.used.MemoryMiB += memoryMiB
	d.promised.MemoryMiB += memoryMiB
	d.cfg.Host.promise(d.promised)
}
