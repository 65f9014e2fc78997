package core

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"strings"
	"time"

	"go.etcd.io/raft/v3"
)

// A replica that cannot go on without giving data up describes that loss in a file. The operator consents
// by renaming the file. Its first line names the loss, so a consent is of no use for any other.
const (
	lossFoundFile  = "loss-found"
	acceptLossFile = "accept-loss"
	lossNamePrefix = "loss: "
	// maxLossLineBytes is as much of a file as is read.
	maxLossLineBytes = 256
	consentEvery     = 250 * time.Millisecond
)

// A Loss is what an operator is asked to accept. The zero Loss is none.
type Loss struct {
	// Name is one word. It is the same on every replica and after a restart, and no other loss has it.
	Name string
	// Cost says in words what would be given up.
	Cost string
}

func (l Loss) Error() string {
	return fmt.Sprintf("%s. To accept that, rename the file %q in a replica's directory to %q", l.Cost, lossFoundFile, acceptLossFile)
}

type consent struct {
	machines Loss // the latest that AskConsent was given
	// over says that the files are of no more use, unless there is a loss. Before that is known they are kept.
	over     bool
	accepted string // the loss that the operator's file names

	looking, removed bool
	lookedAt         time.Duration
	complaint        string // the latest that was logged
}

// AskConsent says which loss the Machine has found, if any. It reports whether this replica's operator has accepted it.
func (r *Replica) AskConsent(loss Loss) (given bool) {
	c := &r.consent
	c.machines, c.over = loss, loss.Name == ""
	return loss.Name != "" && loss.Name == c.accepted
}

// pendingLoss returns the log's own loss, or else the Machine's.
func (r *Replica) pendingLoss() (loss Loss) {
	if r.Lead == raft.None {
		if _, err := r.findSource(); errors.As(err, &loss) {
			return loss
		}
	}
	return r.consent.machines
}

// lookForConsent keeps the two files up to date, and reads the operator's.
func (r *Replica) lookForConsent() {
	c := &r.consent
	if c.looking || c.lookedAt > 0 && r.now()-c.lookedAt < consentEvery {
		return
	}
	loss := r.pendingLoss()
	c.over = c.over || loss != c.machines // the log's own loss is over once there is a leader
	remove := loss.Name == "" && c.over && r.Lead != raft.None && r.requests.caughtUp
	if loss.Name == "" && c.removed {
		return
	}
	c.looking = true
	var accepted string
	var err error
	r.host.Disk(func() {
		if remove {
			err = r.files().removeConsent()
		} else {
			accepted, err = r.files().askConsent(loss)
		}
	}, r.thenAdvance(func() {
		c.looking, c.lookedAt, c.accepted, c.removed = false, r.now(), accepted, remove && err == nil
		complaint := fmt.Sprint(loss.Name, accepted, err)
		switch {
		case complaint == c.complaint || loss.Name == "":
		case loss.Name == accepted:
			r.cfg.Logger.Warn("the operator has accepted a loss", "loss", loss.Name)
		default:
			r.cfg.Logger.Error("ledger replica needs an operator's consent", "loss", loss.Name, "dir", r.cfg.Dir, "reason", loss.Error(), "problem", err)
		}
		c.complaint = complaint
	}))
}

// askConsent returns the loss that the operator has accepted. Unless that is this one, it describes this one.
func (f files) askConsent(loss Loss) (accepted string, err error) {
	accepted, err = f.readLossName(acceptLossFile)
	if loss.Name == "" || accepted == loss.Name {
		return accepted, nil
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
		err = nil
	case err == nil:
		err = fmt.Errorf("%s is ignored, because its first line is not %q", acceptLossFile, lossNamePrefix+loss.Name)
	}
	if described, _ := f.readLossName(lossFoundFile); described != loss.Name {
		err = errors.Join(err, f.describeLoss(loss))
	}
	return accepted, err
}

// readLossName returns nothing for a file that names no loss.
func (f files) readLossName(file string) (string, error) {
	in, err := f.fs.Open(filepath.Join(f.dir, file))
	if err != nil {
		return "", err
	}
	defer in.Close()
	start := make([]byte, maxLossLineBytes)
	n, err := in.ReadAt(start, 0)
	if err != nil && !errors.Is(err, io.EOF) {
		return "", err
	}
	line, _, _ := strings.Cut(string(start[:n]), "\n")
	if name, ok := strings.CutPrefix(line, lossNamePrefix); ok {
		return strings.TrimSpace(name), nil
	}
	return "", nil
}

// describeLoss does not sync the file, since the next start writes it again.
func (f files) describeLoss(loss Loss) error {
	path := filepath.Join(f.dir, lossFoundFile)
	out, err := f.fs.Create(path)
	if err != nil {
		return err
	}
	_, err = out.WriteAt(fmt.Appendf(nil, "%s%s\n\n%s.\n", lossNamePrefix, loss.Name, loss.Error()), 0)
	err = errors.Join(err, out.Close())
	if err != nil {
		_ = f.fs.Remove(path) // nobody should consent to half a description
	}
	return err
}

func (f files) removeConsent() error {
	for _, file := range []string{acceptLossFile, lossFoundFile} {
		if err := f.fs.Remove(filepath.Join(f.dir, file)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
