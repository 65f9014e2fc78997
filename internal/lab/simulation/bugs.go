package simulation

import (
	"math"
	"time"

	"github.com/swarmbox/swarmbox/internal/wal"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// The production code has no switches for these. They are planted around it: in its messages, its disks and the stand-ins.

// A Bug is a rule that can be broken on purpose, to show that the simulation would notice.
type Bug string

// The bugs that can be planted.
const (
	NoSeal       Bug = "copying a map does not seal it"
	NoOverlay    Bug = "settling ignores logged winners"
	NoEpochCheck Bug = "the ledger logs candidates of any epoch"
	Majority     Bug = "two witnesses decide"
	OneDisk      Bug = "one disk is trusted"
	NoVoteSync   Bug = "a vote is not fsynced"
	EarlyExpiry  Bug = "a key is freed while its sandbox is kept"
	NoHandOver   Bug = "the last witness takes its map with it"
	NoAdoption   Bug = "orphans are not reported"
	LateFence    Bug = "the fence is 4 s late"
	NoSpoolSync  Bug = "an exit is not fsynced"
	AckTooSoon   Bug = "a collector acknowledges before it commits"
	EagerSweep   Bug = "a collector deletes segments that are kept"
	SilentSkip   Bug = "an expired cursor is moved on"
	AnyAddress   Bug = "a collector serves whoever reaches its address"
	AckIgnored   Bug = "a commit acknowledges what it ignored"
	SameLife     Bug = "an accepted loss begins no new life"
	EndlessClaim Bug = "a candidate is never given up"
	FreedAtOnce  Bug = "a key is freed as soon as its sandbox has expired"
	NoImport     Bug = "keys move without their sandboxes"
	HastyKill    Bug = "killing a run does not wait for the workers"
	NoPauseOrder Bug = "each attempt of a pause counts as a new call"
)

// plantInRequest may change a request as it reaches a process.
func (p *process) plantInRequest(from *process, request any) {
	switch req := request.(type) {
	case *nodev1.CopyRequest:
		if p.Plant == NoSeal {
			req.Epoch = 0
		}
	case *nodev1.ClaimRequest:
		if p.Plant == Majority && from == p { // see call.SendMsg
			req.Boot = p.serves.(*worker).info.Boot
		}
	case *nodev1.DecideRequest:
		if p.Plant == NoHandOver && req.Term == math.MaxInt32 {
			req.Candidates = nil
		}
		if p.Plant == NoEpochCheck {
			panel := p.serves.(*replica).cell.latest.Panel()
			req.Life, req.Epoch, req.Fast, req.Term = panel.Life, panel.Epoch, panel.Fast, panel.Term
		}
	case *nodev1.AdoptRequest:
		if p.Plant == NoAdoption {
			req.Winners = nil
		}
	}
}

// plantInResponse may change a response as it reaches a process.
func (p *process) plantInResponse(request, response any) {
	switch resp := response.(type) {
	case *nodev1.CopyChunk:
		if req, ok := request.(*nodev1.BindingsRequest); ok && !req.Published && p.Plant == NoOverlay {
			resp.Bindings = nil
		}
		if req, ok := request.(*nodev1.CopyRequest); ok && req.Only != nil && p.Plant == NoImport {
			resp.Bindings = nil
		}
		resp.Live = resp.Live || p.Plant == OneDisk
	case *nodev1.AuditResponse:
		_, isWitness := p.serves.(*worker)
		for i, fate := range resp.Fates {
			if fate == nodev1.AuditResponse_KEPT && isWitness && p.Plant == EarlyExpiry {
				resp.Fates[i] = nodev1.AuditResponse_EXPIRED
			}
			if fate == nodev1.AuditResponse_JUST_EXPIRED && p.Plant == FreedAtOnce {
				resp.Fates[i], resp.KeptForMs[i] = nodev1.AuditResponse_EXPIRED, -1
			}
		}
	}
}

// plantInDisk makes the fsyncs of votes or of exits return before they are done, if that bug is planted.
func (w *worker) plantInDisk(disk wal.FS, bug Bug) wal.FS {
	if w.Plant != bug {
		return disk
	}
	return hastyDisk{disk, w}
}

type hastyDisk struct {
	wal.FS
	worker *worker
}

func (d hastyDisk) Create(path string) (wal.File, error) {
	file, err := d.FS.Create(path)
	return hastyFile{file, d.worker}, err
}

type hastyFile struct {
	wal.File
	worker *worker
}

func (f hastyFile) Sync() error {
	f.worker.env.AfterFunc(time.Second, func() { _ = f.File.Sync() })
	return nil
}
