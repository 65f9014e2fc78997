package sandbox

// A Holding is the part of a worker's capacity that one of its generations has, during an upgrade.
type Holding struct {
	Resources
	AwaitedCPUMillis int64 // the part of its CPU for which paused sandboxes wait
	ScratchMiB       int64
}
