package supplies

import "golang.org/x/sys/unix"

// Every memory cgroup has a table with a place for each superblock that the host has ever had at
// once. Each 64 more make the kernel enlarge all of those tables, under a lock that every mount
// needs. So the first burst after a boot would be slow, and all the slower for its spare cgroups.

// HoldSuperblocks makes as many superblocks as the spare slots will have when they are all in use,
// so that the tables grow now. They are held until the first start, so that a host's workers add up
// whenever each began. It is only a saving, so it stops at the first failure.
func (g *Gauge) HoldSuperblocks(spareInits int) (release func()) {
	const perSandbox = 3                                                         // its scratch space, its /proc and the message queues of its ipc namespace
	count := perSandbox*min(g.SpareSlots, g.MaxLive) - (perSandbox-1)*spareInits // a spare init has all but its scratch space
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit)
	return makeSuperblocks(min(count, int(limit.Cur)-g.MaxLive-ReservedFiles))
}

func makeSuperblocks(count int) (release func()) {
	var held []int
	for range count {
		fd, err := unix.Fsopen("ramfs", unix.FSOPEN_CLOEXEC)
		if err != nil {
			break
		}
		held = append(held, fd)
		if unix.FsconfigCreate(fd) != nil {
			break
		}
	}
	return func() {
		for _, fd := range held {
			unix.Close(fd)
		}
	}
}
