package build

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// shortDisks evicts each sandbox that requests less than its command writes.
type shortDisks struct {
	records
	writesMiB, largestMiB uint32
	takenMiB              uint32
	snapshotErr           error

	byKey, byID map[string]*apiv1.Sandbox
	requestsMiB []uint32
}

func newShortDisks(writesMiB, largestMiB uint32) *shortDisks {
	return &shortDisks{writesMiB: writesMiB, largestMiB: largestMiB, byKey: map[string]*apiv1.Sandbox{}, byID: map[string]*apiv1.Sandbox{}}
}

func (*shortDisks) DefaultNetwork() []string { return nil }

func (c *shortDisks) Create(_ context.Context, req *apiv1.CreateRequest) (*apiv1.Sandbox, error) {
	if found := c.byKey[req.Key]; found != nil {
		return found, nil
	}
	if req.DiskRequestMib > c.largestMiB {
		return nil, sandbox.BadRequest("no worker's disk could hold it")
	}
	if req.DiskRequestMib > c.largestMiB-c.takenMiB {
		return nil, sandbox.Refused("no worker has room")
	}
	c.requestsMiB = append(c.requestsMiB, req.DiskRequestMib)
	ended := &apiv1.Sandbox{Id: fmt.Sprint(sandbox.ID{Seq: uint64(len(c.requestsMiB))}), State: apiv1.State_exited}
	if req.DiskRequestMib < c.writesMiB {
		ended.State, ended.Eviction = apiv1.State_lost, &apiv1.Eviction{ShortOf: apiv1.Supply_disk}
	}
	c.byKey[req.Key], c.byID[ended.Id] = ended, ended
	return &apiv1.Sandbox{Id: ended.Id, State: apiv1.State_running}, nil
}

func (c *shortDisks) Wait(_ context.Context, req *apiv1.WaitRequest) (*apiv1.Sandbox, error) {
	return c.byID[req.Id], nil
}

func (*shortDisks) Kill(context.Context, *apiv1.SandboxRequest) (*apiv1.Sandbox, error) {
	return nil, nil
}

func (*shortDisks) SetTimeout(context.Context, *apiv1.SetTimeoutRequest) (*apiv1.Details, error) {
	return nil, nil
}

func (c *shortDisks) RunCommand(_ context.Context, req *apiv1.ExecRequest, emit func(*apiv1.ExecEvent) error) error {
	if c.byID[req.Id].Eviction != nil {
		return sandbox.Lost("it was evicted")
	}
	return emit(&apiv1.ExecEvent{Exit: &apiv1.ExecEvent_Exit{Reason: apiv1.Reason_completed}})
}

func (c *shortDisks) CreateSnapshot(context.Context, *apiv1.CreateSnapshotRequest) (*apiv1.Snapshot, error) {
	return nil, c.snapshotErr
}

func (c *shortDisks) FindImage(_ context.Context, _, name string, _ *apiv1.RegistryAuth, _ time.Time) (*nodev1.Image, *apiv1.Image, error) {
	for text, ended := range c.byID {
		if id, _ := sandbox.ParseID(text); name == sandbox.SnapshotName(id, stepKey) && ended.Eviction != nil {
			return nil, nil, sandbox.NotFound("no such snapshot")
		}
	}
	return anyImage, nil, nil
}

func oneRun() *apiv1.BuildRequest { return &apiv1.BuildRequest{Dockerfile: []byte("FROM a\nRUN b")} }

func TestAnEvictedRunReservesAsMuchDiskAsAWorkerCan(t *testing.T) {
	for largestMiB, wantMiB := range map[uint32]uint32{1 << 20: defaultDiskMiB, 5000: 4096} {
		cluster := newShortDisks(3000, largestMiB)
		require.NotEmpty(t, lastEvent(t, cluster, oneRun()).Image)
		cluster.images.Clear()
		require.NotEmpty(t, lastEvent(t, cluster, oneRun()).Image, "a build that comes later")
		require.Equal(t, []uint32{diskRequestMiB, wantMiB}, cluster.requestsMiB)
	}
	err := Run(t.Context(), newShortDisks(3000, 1500), oneRun(), func(*apiv1.BuildEvent) error { return nil })
	require.Equal(t, apiv1.Error_lost, codeOf(err))
}

func TestAnEvictedRunMakesDoWithTheRoomThatIsFree(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newShortDisks(3000, 20_000)
		cluster.takenMiB = 15_000
		require.NotEmpty(t, lastEvent(t, cluster, oneRun()).Image)
		require.Equal(t, []uint32{diskRequestMiB, 4096}, cluster.requestsMiB)
	})
}

func TestNoLineIsBlamedForWhatTheClusterCannotDo(t *testing.T) {
	noWorker, noFreezer, tooManyFiles := newShortDisks(0, 0), newShortDisks(0, 1<<20), newShortDisks(0, 1<<20)
	noFreezer.snapshotErr, tooManyFiles.snapshotErr = sandbox.CannotFreeze(), sandbox.BadRequest("too many files")
	for _, cluster := range []Cluster{noWorker, noFreezer} {
		err := Run(t.Context(), cluster, oneRun(), func(*apiv1.BuildEvent) error { return nil })
		require.Equal(t, apiv1.Error_bad_request, codeOf(err))
	}
	require.EqualValues(t, 2, lastEvent(t, tooManyFiles, oneRun()).Failure.GetLine())
}
