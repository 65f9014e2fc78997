package images

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/cli/cluster"
	"github.com/swarmbox/swarmbox/internal/diskspace"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// startOnSmallDisk starts one worker, which has a filesystem of its own and reserves its scratch disks there.
func startOnSmallDisk(t *testing.T, sizeMiB int, flags ...string) lab {
	config := workers(1, 4)
	config.Schedulers = 1 // a refusal after a failover is not final
	config.Flags = map[cluster.Role][]string{cluster.Worker: append(flags, "--scratch-mib=0")}
	return start(t, withWorkerDisks(t, config, sizeMiB))
}

// startOnDemand starts one worker that never fetches the rest of an image, since that needs 8 GiB of free disk.
func startOnDemand(t *testing.T, slots int) lab {
	return start(t, withWorkerDisks(t, workers(1, slots), 6<<10))
}

func withWorkerDisks(t *testing.T, config cluster.Config, sizeMiB int) cluster.Config {
	config.Prepare = func(node *cluster.Node, _ *exec.Cmd) error {
		if node.Role != cluster.Worker {
			return nil
		}
		return mountSmallDisk(t, node.Dir, sizeMiB)
	}
	return config
}

func mountSmallDisk(t *testing.T, dir string, sizeMiB int) error {
	t.Cleanup(func() { require.NoError(t, unix.Unmount(dir, unix.MNT_DETACH)) })
	const script = `mkdir -p "$0"; truncate -s "$1"M "$0.disk"; /sbin/mkfs.ext4 -q -m 0 -b 4096 -O ^has_journal "$0.disk"; mount -o loop,nobarrier "$0.disk" "$0"`
	return exec.Command("sh", "-ec", script, dir, fmt.Sprint(sizeMiB)).Run()
}

func (l lab) worker() *cluster.Node { return l.cluster.Role(cluster.Worker)[0] }

func (l lab) freeMiB() int {
	return int((&diskspace.Account{Dir: l.worker().Dir}).Measure().FreeBytes >> 20)
}

// removedLayersOpen counts the descriptors of the worker's evicted layers, in every process.
func (l lab) removedLayersOpen() (count int) {
	links, _ := filepath.Glob("/proc/[0-9]*/fd/*")
	for _, link := range links {
		if target, _ := os.Readlink(link); strings.HasPrefix(target, l.worker().Dir) && strings.HasSuffix(target, ".layer (deleted)") {
			count++
		}
	}
	return count
}

// writer is a job whose snapshot has so many MiB that do not compress, and their sum.
func writer(image string, mib, diskMiB uint32) *apiv1.CreateRequest {
	req := shell(image, fmt.Sprintf("head -c %dm /dev/urandom >/work; md5sum /work >/sum", mib))
	req.DiskMib, req.SnapshotAtExit = diskMiB, true
	return req
}

func (l lab) requireSnapshotWhole(t *testing.T, id string) {
	t.Helper()
	result, err := l.WaitResult(t.Context(), id)
	require.NoError(t, err)
	require.Zero(t, result.ExitCode, "%s", result.Stderr)
	require.Equal(t, apiv1.Snapshot_stored, l.finalState(t, result.GetSnapshot()))
	check := shell(result.GetSnapshot(), "md5sum -c /sum")
	check.DiskMib = 16
	l.output(t, check)
}

func (l lab) finalState(t *testing.T, name string) (state apiv1.Snapshot_State) {
	t.Helper()
	within(t, name, func() bool {
		snapshot, err := l.GetSnapshot(t.Context(), name)
		require.NoError(t, err)
		state = snapshot.State
		return state != apiv1.Snapshot_pending
	})
	return state
}

func TestASmallDiskUnderChurnLosesNothingWhileTheStoreIsDownAndRecovers(t *testing.T) {
	l := startOnSmallDisk(t, 256)
	image := l.busybox(t, "busybox", "note")
	pulled, err := l.PrepareImage(t.Context(), image, nil)
	require.NoError(t, err)
	image += "@" + pulled.Digest // without collectors, a tag is refused once it has gone unused for 30 s
	plain := shell(image, "cat /note")
	plain.DiskMib = 16
	l.output(t, plain.CloneVT())
	neighbour := l.open(t, &apiv1.CreateRequest{Image: image, DiskMib: 16})
	finish := func(sb *apiv1.Sandbox, err error) string {
		require.NoError(t, err)
		ended, err := l.Wait(t.Context(), sb.Id)
		require.NoError(t, err)
		require.Equal(t, apiv1.State_exited, ended.State)
		return sb.Id
	}

	stallCollectors := func(*testing.T) (resume func()) {
		collectors := l.cluster.Role(cluster.Collector)
		cluster.Each(collectors, (*cluster.Node).Pause)
		return func() { cluster.Each(collectors, (*cluster.Node).Resume) }
	}
	// The later rounds need the room of the earlier ones' layers.
	for round, fault := range []func(*testing.T) func(){l.takeStoreAway, stallCollectors, l.takeStoreAway} {
		bringBack := fault(t)
		var accepted []string
		var lastRefusal string
		within(t, "a refusal for the backlog", func() bool {
			req := writer(image, 24, 32)
			req.Key = fmt.Sprint(round, "-", len(accepted))
			sb, err := l.WithPatience(patience, -1).Create(t.Context(), req)
			if errors.Is(err, client.ErrUnavailable) && strings.Contains(err.Error(), "a later one was refused") {
				t.Log(err) // a stalled host has left an attempt unanswered, and the key finds out what became of it
				return false
			}
			if err != nil {
				require.ErrorIs(t, err, client.ErrRefused)
				if err.Error() != lastRefusal {
					lastRefusal = err.Error()
					t.Logf("%s, round %d: %d accepted, %d MiB free: %v", time.Now().Format(time.TimeOnly), round, len(accepted), l.freeMiB(), err)
				}
				return strings.Contains(lastRefusal, "pending snapshot")
			}
			accepted, lastRefusal = append(accepted, finish(sb, nil)), ""
			t.Logf("%s, round %d: %s has exited", time.Now().Format(time.TimeOnly), round, sb.Id)
			return false
		})
		require.NotEmpty(t, accepted)
		finish(l.Create(t.Context(), plain.CloneVT()))
		bringBack()
		for _, id := range accepted {
			l.requireSnapshotWhole(t, id)
		}
	}

	require.Equal(t, "note", neighbour.sh("cat /note"))
	neighbour.kill()
	plain.DiskMib = 100
	l.output(t, plain)
	within(t, "evicted layers to be closed", func() bool { return l.removedLayersOpen() == 0 })
	within(t, "all but the cache to be freed", func() bool { return l.freeMiB()+l.cachedMiB(t) > 200 })
}

func TestASnapshotAtExitTakesTheRoomOfItsScratchDisk(t *testing.T) {
	l := startOnSmallDisk(t, 320)
	sb, err := l.Create(t.Context(), writer(l.busybox(t, "busybox", "note"), 140, 160))
	require.NoError(t, err)
	l.requireSnapshotWhole(t, sb.Id)
}

func TestPendingSnapshotsLeaveRoomForANeighboursReads(t *testing.T) {
	l := startOnSmallDisk(t, 512, "--image-cache-mib=16")
	large, sum := randomLayer("large", 8)
	image := l.push(t, "large:v1", v1.Config{}, busybox(t), large)
	reader, parent := l.open(t, &apiv1.CreateRequest{Image: image, DiskMib: 16}), l.open(t, &apiv1.CreateRequest{Image: image, DiskMib: 16})
	const read = "dd if=/large bs=1M iflag=direct 2>/dev/null | sha256sum"
	require.Equal(t, sum, reader.sh(read))
	parent.sh("head -c 6m /dev/urandom >/work")
	defer l.takeStoreAway(t)()
	for range 3 {
		parent.snapshot("")
	}
	_, err := l.WithPatience(patience, -1).Snapshot(t.Context(), parent.id, "", 0)
	require.ErrorIs(t, err, client.ErrRefused)
	require.Equal(t, sum, reader.sh(read))
}

func TestFilesThatMakeNoImageAreTheProgramsFault(t *testing.T) {
	l := start(t, workers(1, 2))
	req := shell(l.busybox(t, "busybox", "note"), fmt.Sprint("truncate -s ", 16<<40-1<<20, " /a"))
	req.SnapshotAtExit = true
	_, err := l.Create(t.Context(), shell(l.run(t, req).GetSnapshot(), "true"))
	require.ErrorIs(t, err, client.ErrBadRequest)
}

func TestAHungDiskDoesNotHoldUpTheKillOfARunThatItHasRefused(t *testing.T) {
	l := startOnSmallDisk(t, 256)
	job := func(run string, diskMiB uint32) *apiv1.CreateRequest {
		req := shell(l.busybox(t, "busybox", "note"), "true")
		req.Run, req.DiskMib = run, diskMiB
		return req
	}
	l.output(t, job("earlier", 16))
	dir, err := os.Open(l.worker().Dir)
	require.NoError(t, err)
	defer dir.Close()
	const freeze, thaw = 0xc0045877, 0xc0045878 // FIFREEZE and FITHAW
	require.NoError(t, unix.IoctlSetInt(int(dir.Fd()), freeze, 0))
	_, createErr := l.WithPatience(-1, -1).Create(t.Context(), job("doomed", 32))
	killErr := l.KillRun(t.Context(), "doomed")
	require.NoError(t, unix.IoctlSetInt(int(dir.Fd()), thaw, 0))
	require.Error(t, createErr)
	require.NoError(t, killErr)
	l.output(t, job("later", 32))
}

func TestARequestGetsTheRoomOfOtherWorkersUnusedLayers(t *testing.T) {
	disk := t.TempDir() + "/disk"
	require.NoError(t, mountSmallDisk(t, disk, 512))
	config := workers(3, 1)
	config.Flags = map[cluster.Role][]string{cluster.Worker: {"--scratch-mib=0"}}
	config.Prepare = func(node *cluster.Node, _ *exec.Cmd) error {
		if node.Role != cluster.Worker {
			return nil
		}
		const script = `mkdir -p "$0/images" "$1"; fallocate -l 110M "$0/images/old.layer"; rmdir "$1"; ln -s "$0" "$1"`
		return exec.Command("sh", "-ec", script, disk+"/"+node.Name, node.Dir).Run()
	}
	l := start(t, config)
	req := shell(l.busybox(t, "busybox", "note"), "true")
	req.DiskMib = 300
	l.output(t, req)
}
