package client

import (
	"context"
	"io"
	"time"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// Logs reads what a sandbox's own program prints, while it runs and after. Each byte is copied once, whichever schedulers fail.
type Logs struct {
	// These count the bytes that have been copied. They are where the next call goes on from, and also offsets in the result.
	StdoutOffset, StderrOffset uint32
	// Ended says that the program has, and Truncated that its output has reached max_result_bytes.
	Ended, Truncated bool
	// OnTruncated, if set, is called once all that is kept has been copied, if later output is not.
	OnTruncated func()

	of Service
}

// Logs returns a reader of a sandbox's output, without asking whether there is such a sandbox.
func (c *Client) Logs(id string) *Logs { return c.Service(id, "").Logs() }

// Logs is the client's, of this service.
func (s Service) Logs() *Logs { return &Logs{of: s} }

// Copy copies what has been printed so far.
func (l *Logs) Copy(ctx context.Context, stdout, stderr io.Writer) (err error) {
	for more := true; more && err == nil; {
		more, err = l.copyNext(ctx, 0, stdout, stderr)
	}
	return err
}

// Follow copies output as it is printed, until the program has ended. It returns ErrLost if the platform loses the sandbox or its result.
func (l *Logs) Follow(ctx context.Context, stdout, stderr io.Writer) (err error) {
	for !l.Ended && err == nil {
		_, err = l.copyNext(ctx, longPoll, stdout, stderr)
	}
	return err
}

func (l *Logs) copyNext(ctx context.Context, wait time.Duration, stdout, stderr io.Writer) (more bool, _ error) {
	req := &apiv1.ReadLogsRequest{Id: l.of.ID, Service: l.of.Name, StdoutOffset: l.StdoutOffset, StderrOffset: l.StderrOffset, WaitS: wait.Seconds()}
	logs, err := call(ctx, l.of.client, bulk(apiv1.SwarmboxClient.ReadLogs), req, manner{wait: wait})
	if err == nil {
		err = copyCounting(stdout, logs.Stdout, &l.StdoutOffset)
	}
	if err == nil {
		err = copyCounting(stderr, logs.Stderr, &l.StderrOffset)
	}
	if err != nil || logs.More {
		return true, err
	}
	if logs.Truncated && !l.Truncated && l.OnTruncated != nil {
		l.OnTruncated()
	}
	l.Ended, l.Truncated = logs.Ended, logs.Truncated
	return false, nil
}

// Stats reads what a live sandbox uses. Its CPU is measured for so long, or with 0 is the mean since its start.
func (c *Client) Stats(ctx context.Context, id string, window time.Duration) (*apiv1.Stats, error) {
	return c.Service(id, "").Stats(ctx, window)
}

// Stats is the client's, of this service.
func (s Service) Stats(ctx context.Context, window time.Duration) (*apiv1.Stats, error) {
	req := &apiv1.GetStatsRequest{Id: s.ID, Service: s.Name, WindowS: window.Seconds()}
	return call(ctx, s.client, (*scheduler).GetStats, req, manner{wait: window})
}
