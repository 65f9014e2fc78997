package scheduler

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/images/names"
	"github.com/swarmbox/swarmbox/internal/rpc"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// No ledger keeps snapshots. One is pending while its worker says so, and stored once the store has its record. It is lost if the store
// has no record after its worker has let go of it, so the worker or the ledger must be asked before the store.
// A collector leaves a tombstone before it says lost, and only the store is believed that a snapshot is stored, so no state is taken back.

const (
	// holderPatience is how long a silent worker keeps a stored snapshot from being found.
	holderPatience         = 500 * time.Millisecond
	snapshotCollectors     = 3
	stepReadingTheSnapshot = "reading its sandbox's files"
)

// CreateSnapshot implements the API.
func (s *Scheduler) CreateSnapshot(ctx context.Context, req *apiv1.CreateSnapshotRequest) (*apiv1.Snapshot, error) {
	id, err := s.parseID(req.Id)
	if err := cmp.Or(sandbox.CheckSnapshot(req), err); err != nil {
		return nil, err
	}
	req.Key = cmp.Or(req.Key, cryptorand.Text())
	name := sandbox.SnapshotName(id, req.Key)
	found, err := ask(ctx, s, fileTimeout, nodev1.WorkerClient.CreateSnapshot, req)
	if err == nil && req.End && !found.HasEndedSandbox { // its key was first used without that, or its worker is of an older release
		if _, err = ask(ctx, s, callTimeout, nodev1.WorkerClient.Kill, &apiv1.SandboxRequest{Id: req.Id}); isOver(err) {
			err = nil
		}
	} else if isOver(err) {
		found, err = s.findRetried(ctx, req, id, err)
	}
	if err == nil {
		found, err = s.confirm(ctx, name, found)
	}
	if err != nil {
		return nil, err
	}
	s.noteSnapshot(name, found, nil)
	return describeSnapshot(name, found)
}

// findRetried is for a request whose sandbox has ended. It returns ended unless an earlier attempt has taken the snapshot, or may have.
func (s *Scheduler) findRetried(ctx context.Context, req *apiv1.CreateSnapshotRequest, id sandbox.ID, ended error) (*nodev1.FoundSnapshot, error) {
	name := sandbox.SnapshotName(id, req.Key)
	found, err := s.pollSnapshot(ctx, name, maxWaitS, isForkable)
	_, holder := s.view.Owner(id)
	switch {
	case found.GetError() != nil && req.End && (found.HasEndedSandbox || holder == ""): // so a loss does not pass for the sandbox's own end
		return nil, found.Error
	case found.GetError() != nil || apiv1.ErrorOf(err).GetCode() == apiv1.Error_not_found:
		return nil, ended
	case err == nil && !isForkable(found):
		return nil, sandbox.Unavailable("%s is still being taken", name)
	case err == nil && req.End && found.Fork == nil && holder != "": // the store has answered before its worker
		held, _ := s.askHolder(ctx, id, &nodev1.FindSnapshotRequest{Name: name}) // or else it is given with no fork
		found.Fork = held.GetFork()
	}
	return found, err
}

// isOver is true of the errors of a call on a sandbox that has ended.
func isOver(err error) bool {
	code := apiv1.ErrorOf(err).GetCode()
	return code == apiv1.Error_conflict || code == apiv1.Error_lost || code == apiv1.Error_expired
}

// GetSnapshot implements the API.
func (s *Scheduler) GetSnapshot(ctx context.Context, req *apiv1.GetSnapshotRequest) (*apiv1.Snapshot, error) {
	found, err := s.pollSnapshot(ctx, req.Image, req.WaitS, isSettled)
	if err == nil {
		found, err = s.confirm(ctx, req.Image, found)
	}
	if err != nil {
		return nil, err
	}
	s.noteSnapshot(req.Image, found, nil)
	found.Fork = nil
	return describeSnapshot(req.Image, found)
}

// confirm checks a worker's word against the store, if that may have told someone of a later state.
func (s *Scheduler) confirm(ctx context.Context, name string, held *nodev1.FoundSnapshot) (*nodev1.FoundSnapshot, error) {
	if !held.MayBeStored || whyUnusable(name, held) != nil {
		return held, nil
	}
	id, _ := sandbox.ParseSnapshot(name) // it has been found
	stored, err := s.askStore(ctx, id.Cell, &nodev1.FindSnapshotRequest{Name: name, Abandoned: held.State == apiv1.Snapshot_stored, Vouched: vouched(held)})
	if err != nil || !isTaken(stored) {
		return held, err
	}
	stored.Fork = held.Fork
	return stored, nil
}

// vouched returns nil unless a worker has said when it stored the snapshot.
func vouched(held *nodev1.FoundSnapshot) *nodev1.FoundSnapshot {
	if held.Stamp == 0 {
		return nil
	}
	return &nodev1.FoundSnapshot{Image: held.Image, Stamp: held.Stamp}
}

// confirmWithin goes by a worker's word that a snapshot is stored if the store is slow or down, since that worker can run forks without it.
// The store's answer still counts for later forks when it comes.
func (s *Scheduler) confirmWithin(patience time.Duration, name string, held *nodev1.FoundSnapshot) *nodev1.FoundSnapshot {
	if held.GetState() != apiv1.Snapshot_stored {
		return held
	}
	answer := make(chan *nodev1.FoundSnapshot, 1)
	go func() {
		found, _ := s.confirm(context.Background(), name, held)
		if found.Error != nil {
			s.noteSnapshot(name, found, nil)
		}
		answer <- found
	}()
	select {
	case found := <-answer:
		return found
	case <-time.After(patience):
		return held
	}
}

func (s *Scheduler) prepareSnapshot(ctx context.Context, req *apiv1.PrepareImageRequest) (*apiv1.Image, error) {
	found, err := s.pollSnapshot(ctx, req.Image, req.WaitS, isTaken)
	if err != nil {
		return nil, err
	}
	found = s.confirmWithin(callTimeout, req.Image, found)
	s.noteSnapshot(req.Image, found, nil)
	if err := whyUnusable(req.Image, found); err != nil {
		return nil, err
	}
	if !isTaken(found) {
		return &apiv1.Image{Name: req.Image, Step: stepReadingTheSnapshot}, nil
	}
	return &apiv1.Image{Name: req.Image, Ready: true, Digest: found.Image.Digest, Config: found.Image.Config}, nil
}

func isTaken(found *nodev1.FoundSnapshot) bool { return found.Image != nil || found.Error != nil }

func isForkable(found *nodev1.FoundSnapshot) bool { return isTaken(found) || found.Draft != nil }

// imageOrDraft is nil until the snapshot's files have been read.
func imageOrDraft(found *nodev1.FoundSnapshot) *nodev1.Image {
	return cmp.Or(found.GetImage(), found.GetDraft())
}

func isSettled(found *nodev1.FoundSnapshot) bool { return found.State != apiv1.Snapshot_pending }

// whyUnusable returns nil unless the snapshot is lost or has expired.
func whyUnusable(name string, found *nodev1.FoundSnapshot) *apiv1.Error {
	if expires := imageOrDraft(found).GetExpiresUs(); expires != 0 && time.Now().UnixMicro() > expires {
		return sandbox.Expired("%s has passed its retention", name)
	}
	return found.GetError()
}

func describeSnapshot(name string, found *nodev1.FoundSnapshot) (*apiv1.Snapshot, error) {
	if err := whyUnusable(name, found); err.GetCode() == apiv1.Error_expired {
		return nil, err
	}
	id, _ := sandbox.ParseSnapshot(name) // it has been found
	return &apiv1.Snapshot{
		Image: name, Sandbox: id.String(), State: found.State, Error: found.Error, Fork: found.Fork,
		Digest: imageOrDraft(found).GetDigest(), ExpiresUs: imageOrDraft(found).GetExpiresUs(),
	}, nil
}

// pollSnapshot looks for a snapshot until it is as the caller wants, or the time is up.
func (s *Scheduler) pollSnapshot(ctx context.Context, name string, waitS float64, wanted func(*nodev1.FoundSnapshot) bool) (*nodev1.FoundSnapshot, error) {
	if !(waitS >= 0 && waitS <= maxWaitS) {
		return nil, sandbox.BadRequest("wait_s must be between 0 and %d", maxWaitS)
	}
	for began := time.Now(); ; {
		found, err := s.findOwnSnapshot(ctx, name)
		final := err == nil && wanted(found) || err != nil && !apiv1.ErrorOf(err).Retryable
		left := sandbox.Seconds(waitS) - time.Since(began)
		if final || left <= 0 || !ctxtime.Sleep(ctx, min(max(time.Since(began)/8, minPoll), maxPoll, left)) {
			return found, err
		}
	}
}

// findSnapshot asks afresh.
func (s *Scheduler) findSnapshot(ctx context.Context, name string) (*nodev1.FoundSnapshot, error) {
	id, err := sandbox.ParseSnapshot(name)
	if err == nil {
		_, err = s.parseID(id.String())
	}
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	req, early := &nodev1.FindSnapshotRequest{Name: name}, make(chan *nodev1.FoundSnapshot, 1)
	defer time.AfterFunc(holderPatience, func() {
		if stored, _ := s.askStore(ctx, id.Cell, req); stored != nil && isTaken(stored) {
			early <- stored
			cancel()
		}
	}).Stop()
	found, err := s.askHolderThenStore(ctx, id, req)
	if len(early) > 0 {
		return <-early, nil
	}
	return found, err
}

func (s *Scheduler) askHolderThenStore(ctx context.Context, id sandbox.ID, req *nodev1.FindSnapshotRequest) (*nodev1.FoundSnapshot, error) {
	held, holderErr := s.askHolder(ctx, id, req)
	if holderErr == nil && (held.State == apiv1.Snapshot_pending || held.Image.GetFile() != nil || whyUnusable(req.Name, held) != nil) {
		return held, nil
	}
	if apiv1.ErrorOf(holderErr).GetCode() == apiv1.Error_not_found {
		return nil, holderErr
	}
	stored, err := s.askStore(ctx, id.Cell, req)
	if err != nil || isTaken(stored) {
		return stored, err
	}
	if holderErr != nil {
		return nil, sandbox.Unavailable("%s is not stored, and its worker cannot be reached: %s", req.Name, apiv1.ErrorOf(holderErr).Message)
	}
	switch status := s.statuses(ctx, []string{id.String()}, readPatience)[0]; {
	case held.State == apiv1.Snapshot_stored:
	case status.Error.GetRetryable():
		return nil, status.Error
	case status.Error == nil && status.Sandbox.State < apiv1.State_exited: // a sandbox may yet get that ID, and must find no tombstone
		return nil, sandbox.Unavailable("%s is unknown to its worker, and its sandbox is not known to have ended", req.Name)
	case status.Error.GetCode() == apiv1.Error_expired:
		why := sandbox.Expired("%s is gone: it has passed its retention, or was lost long ago", req.Name)
		return &nodev1.FoundSnapshot{State: apiv1.Snapshot_lost, Error: why}, nil
	}
	switch why := apiv1.ErrorOf(s.checkTenant(ctx, id)); {
	case why.GetRetryable():
		return nil, why
	case why.GetCode() == apiv1.Error_not_found: // a stranger's made-up names leave no tombstones
		return &nodev1.FoundSnapshot{State: apiv1.Snapshot_pending}, nil
	}
	return s.askStore(ctx, id.Cell, &nodev1.FindSnapshotRequest{Name: req.Name, Abandoned: true, Vouched: vouched(held)})
}

// askHolder asks the incarnation that took a snapshot. One that has ended knows nothing.
func (s *Scheduler) askHolder(ctx context.Context, id sandbox.ID, req *nodev1.FindSnapshotRequest) (*nodev1.FoundSnapshot, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	name, address := s.view.Owner(id)
	if address == "" {
		status := s.statuses(ctx, []string{id.String()}, readPatience)[0]
		if status.Error.GetRetryable() {
			return nil, status.Error
		}
		if name, address = status.Sandbox.GetWorker(), status.Address; address == "" {
			return &nodev1.FoundSnapshot{}, nil
		}
	}
	return nodev1.NewWorkerClient(s.peers.Conn(rpc.Target{Address: address, Cell: id.Cell, Worker: name})).FindSnapshot(ctx, req)
}

// askStore calls a snapshot with a damaged first image lost only once every live collector that might mend it has said that it cannot.
func (s *Scheduler) askStore(ctx context.Context, cell uint32, req *nodev1.FindSnapshotRequest) (*nodev1.FoundSnapshot, error) {
	found, err := s.askCollectors(ctx, cell, req)
	if !found.GetNeedsMender() {
		return found, err
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	for _, cell := range slices.Compact([]uint32{cell, found.Image.GetPuller().GetCell()}) {
		for _, address := range s.view.Collectors(cell) {
			other, err := nodev1.NewCollectorClient(s.peers.Conn(rpc.Target{Address: address, Cell: cell})).FindSnapshot(ctx, req)
			if apiv1.ErrorOf(err).GetCode() == apiv1.Error_not_found { // it has another store
				break
			}
			if err != nil || isTaken(other) && !other.NeedsMender {
				return other, err
			}
		}
	}
	return s.askCollectors(ctx, cell, &nodev1.FindSnapshotRequest{Name: req.Name, NoOtherMender: true})
}

// collectorsFor returns a few of a cell's collectors. While it has none or is silent, those of other cells follow, which may share its store.
func (s *Scheduler) collectorsFor(cell uint32) []*nodev1.Peer {
	own := s.images.Collectors(func(c uint32) bool { return c == cell })
	var others []*nodev1.Peer
	if len(own) == 0 || s.isAbsent(cell) {
		others = s.images.Collectors(func(c uint32) bool { return c != cell && !s.isAbsent(c) })
	}
	few := func(all []*nodev1.Peer) []*nodev1.Peer {
		rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
		return all[:min(snapshotCollectors, len(all))]
	}
	return append(few(own), few(others)...)
}

func (s *Scheduler) askCollectors(ctx context.Context, cell uint32, req *nodev1.FindSnapshotRequest) (*nodev1.FoundSnapshot, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	found, err := names.Hedge(ctx, s.images, s.collectorsFor(cell), readPatience, nodev1.CollectorClient.FindSnapshot, req)
	if err != nil {
		return nil, sandbox.Unavailable("%s cannot be looked up now: %s", req.Name, apiv1.ErrorOf(err).Message)
	}
	return found, nil
}
