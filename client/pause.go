package client

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"sync"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/timing"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// Pause stops a live sandbox's processes and timeouts, and gives its CPU back. Until it is resumed, commands are refused.
func (c *Client) Pause(ctx context.Context, id string) (*apiv1.Sandbox, error) {
	return c.setPaused(ctx, (*scheduler).Pause, id)
}

// Resume undoes [Client.Pause]. Like a create, it is refused while there is no CPU for the sandbox.
func (c *Client) Resume(ctx context.Context, id string) (*apiv1.Sandbox, error) {
	return c.setPaused(ctx, (*scheduler).Resume, id)
}

// PauseRun pauses every sandbox of a run, and each that is created in it, until the run is resumed or killed.
func (c *Client) PauseRun(ctx context.Context, run string) error {
	_, err := c.setRunPaused(ctx, (*scheduler).PauseRun, run, false)
	return err
}

// ResumeRun undoes [Client.PauseRun]. If it is refused, some sandboxes still wait for CPU, and will resume by themselves.
func (c *Client) ResumeRun(ctx context.Context, run string) error {
	_, err := c.setRunPaused(ctx, (*scheduler).ResumeRun, run, false)
	return err
}

// PauseRunPartial is PauseRun without the cells that are out of reach. It returns those, or nil. Call it again once they are back.
func (c *Client) PauseRunPartial(ctx context.Context, run string) (*apiv1.Missing, error) {
	return c.setRunPaused(ctx, (*scheduler).PauseRun, run, true)
}

// ResumeRunPartial is to ResumeRun as [Client.PauseRunPartial] is to PauseRun.
func (c *Client) ResumeRunPartial(ctx context.Context, run string) (*apiv1.Missing, error) {
	return c.setRunPaused(ctx, (*scheduler).ResumeRun, run, true)
}

func (c *Client) setPaused(ctx context.Context, m method[*apiv1.PauseRequest, *apiv1.Sandbox], id string) (sb *apiv1.Sandbox, err error) {
	err = c.pauses.around(pauseSubject{id: id}, func(key string, abandoned []string, beganUs int64) (err error) {
		sb, err = call(ctx, c, m, &apiv1.PauseRequest{Id: id, Key: key, AbandonedKeys: abandoned, BeganUs: beganUs}, manner{wait: timing.FreezeWithin})
		return err
	})
	return sb, err
}

func (c *Client) setRunPaused(ctx context.Context, m method[*apiv1.PauseRunRequest, *apiv1.PauseRunResponse], run string, partial bool) (missing *apiv1.Missing, err error) {
	err = c.pauses.around(pauseSubject{run: run}, func(key string, abandoned []string, beganUs int64) error {
		req := &apiv1.PauseRunRequest{Run: run, Key: key, AbandonedKeys: abandoned, BeganUs: beganUs, Partial: partial}
		resp, err := call(ctx, c, m, req, manner{wait: timing.CancelTimeout})
		missing = resp.GetMissing()
		return err
	})
	return missing, err
}

type pauseSubject struct{ id, run string }

// abandonedPauses has the keys of the pauses, resumes and kills of runs that were given up on. The next call names them, so that none lands after it.
type abandonedPauses struct {
	keys sync.Map // from pauseSubject to []string
}

func (a *abandonedPauses) around(subject pauseSubject, send func(key string, abandoned []string, beganUs int64) error) error {
	known, _ := a.keys.Load(subject)
	abandoned, _ := known.([]string)
	key := rand.Text()
	err := untilNotOvertaken(func(beganUs int64) error { return send(key, abandoned, beganUs) })
	if errors.Is(err, ErrUnavailable) || errors.Is(err, ErrRefused) {
		a.keys.Store(subject, slices.Concat(abandoned[max(0, len(abandoned)+1-sandbox.MaxAbandonedKeys):], []string{key}))
	} else if len(abandoned) > 0 && (err == nil || subject.run == "") { // a sandbox's other errors are for good
		a.keys.Delete(subject)
	}
	return err
}
