package linux_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/runtimetest"
)

func TestReservedDiskCannotBeTakenByAnotherWorkerOrAnythingElse(t *testing.T) {
	testReservedDisk(t, 100)
}

func TestAFullDiskLeavesASandboxARequestThatIsBelowItsLimit(t *testing.T) {
	testReservedDisk(t, sandbox.MaxDiskMiB)
}

func testReservedDisk(t *testing.T, limitMiB uint32) {
	needRoot(t)
	t.Parallel()
	disk := smallDisk(t)
	one, other := open(t, linux.Config{Dir: disk + "/one", Slots: 1}), open(t, linux.Config{Dir: disk + "/other", Slots: 1, Cluster: "other"})
	if err := one.CheckImages(); err != nil {
		t.Skip("this host cannot run images:", err)
	}
	pinned, h := mountBusybox(t, one), runtimetest.Enclose(t, one, runtimetest.Patience*10)
	specOf := func(diskMiB, requestMiB uint32) *sandbox.Spec {
		spec := &sandbox.Spec{Idle: true, Image: "busybox", MemoryMib: 16, DiskMib: diskMiB, DiskRequestMib: requestMiB}
		require.NoError(t, sandbox.Normalize(spec))
		spec.PinnedImage = pinned
		return spec
	}
	spec := specOf(limitMiB, 100)
	release, err := one.ReserveDisk(spec)
	require.NoError(t, err)
	_, err = other.ReserveDisk(specOf(100, 0))
	require.Error(t, err)
	releaseSmall, err := other.ReserveDisk(specOf(1000, 20))
	require.NoError(t, err, "only its request need fit")
	defer releaseSmall()

	s, err := h.TryNormalized(spec)
	require.NoError(t, err)
	free := fill(t, disk)
	s.Output("for n in 1 2 3; do dd if=/dev/zero of=old bs=1M count=40 oflag=direct; rm old; done; for n in $(seq 100); do mkdir /d$n; echo >/d$n/f; done")
	s.Output("dd if=/dev/zero of=log bs=1M count=80 oflag=direct && cmp -n 83886080 log /dev/zero")
	free()
	s.Kill()
	require.NotNil(t, s.Wait())
	release()

	require.Eventually(t, func() bool {
		release, err := other.ReserveDisk(specOf(100, 0))
		if err == nil {
			release()
		}
		return err == nil
	}, runtimetest.Patience, pollInterval, "the room is given back")
}

func TestAScratchDiskHasAnInodeForEachBlock(t *testing.T) {
	inodes := newDiskRig(t).begin("sleep 1000").Output("stat -f -c %d /")
	require.Greater(t, number(t, strings.TrimSpace(inodes)), 0.99*100*256)
}
