package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

const (
	// longPoll is how long one call waits for news. It is short so that a hung scheduler is noticed.
	longPoll     = 5 * time.Second
	maxBatchGets = 10000
)

// Get reads a sandbox's state.
func (c *Client) Get(ctx context.Context, id string) (*apiv1.Sandbox, error) {
	return call(ctx, c, (*scheduler).Get, &apiv1.SandboxRequest{Id: id}, manner{})
}

// GetBatch reads any number of states. Answers are in the order of the IDs.
func (c *Client) GetBatch(ctx context.Context, ids []string) ([]Answer, error) {
	answers := make([]Answer, 0, len(ids))
	for batch := range slices.Chunk(ids, maxBatchGets) {
		resp, err := call(ctx, c, (*scheduler).GetBatch, &apiv1.GetBatchRequest{Ids: batch}, manner{})
		if err == nil && len(resp.Answers) != len(batch) {
			err = errorOf(fmt.Errorf("%d IDs got %d answers", len(batch), len(resp.Answers)))
		}
		if err != nil {
			return nil, err
		}
		for _, answer := range resp.Answers {
			if answer.Error != nil {
				answers = append(answers, Answer{Err: errorOf(answer.Error)})
			} else {
				answers = append(answers, Answer{Sandbox: answer.Sandbox})
			}
		}
	}
	return answers, nil
}

// Kill ends a sandbox as exited, with the reason killed. One that has ended is left as it is.
func (c *Client) Kill(ctx context.Context, id string) (*apiv1.Sandbox, error) {
	return call(ctx, c, (*scheduler).Kill, &apiv1.SandboxRequest{Id: id}, manner{})
}

// Wait returns when the sandbox has exited or is lost.
func (c *Client) Wait(ctx context.Context, id string) (*apiv1.Sandbox, error) {
	for {
		sb, err := call(ctx, c, (*scheduler).Wait, &apiv1.WaitRequest{Id: id, WaitS: longPoll.Seconds()}, manner{wait: longPoll})
		if err != nil || sb.State == apiv1.State_exited || sb.State == apiv1.State_lost {
			return sb, err
		}
	}
}

// Result returns a stored result, and ErrNotFound until it is stored.
func (c *Client) Result(ctx context.Context, id string) (*apiv1.Result, error) {
	return c.result(ctx, id, 0)
}

// WaitResult waits for a sandbox to exit and for its result to be stored. It returns ErrLost if
// the platform loses either first. While the store is down, it waits until ctx ends, unless RetryFor is negative.
// A result whose own object the store is failing is waited for only for RetryFor.
func (c *Client) WaitResult(ctx context.Context, id string) (*apiv1.Result, error) {
	for {
		sb, err := c.Wait(ctx, id)
		if errors.Is(err, ErrNotFound) {
			return nil, &Error{Kind: ErrLost, Message: "the cluster does not know sandbox " + id}
		}
		if err != nil {
			return nil, err
		}
		if sb.Notice != nil {
			return nil, &Error{Kind: ErrLost, Message: sb.Notice.Describe()}
		}
		if sb.Eviction != nil {
			return nil, &Error{Kind: ErrLost, Message: "it was evicted, since it used more " + sb.Eviction.ShortOf.String() + " than it requested while its host was short"}
		}
		if !sb.ResultStored && (sb.State == apiv1.State_lost || sb.ResultLost) {
			return nil, &Error{Kind: ErrLost, Message: "the worker " + sb.Worker + " went away with no result stored"}
		}
		result, err := c.result(ctx, id, longPoll)
		// If more than the store is out of reach, the next Wait fails.
		e, failed := errors.AsType[*Error](err)
		storeIsDown := failed && e.Kind == ErrUnavailable && !e.ObjectFailing && c.config.RetryFor > 0
		if !storeIsDown && !errors.Is(err, ErrNotFound) {
			return result, err
		}
	}
}

func (c *Client) result(ctx context.Context, id string, wait time.Duration) (*apiv1.Result, error) {
	req := &apiv1.WaitRequest{Id: id, WaitS: wait.Seconds()}
	return call(ctx, c, bulk(apiv1.SwarmboxClient.GetResult), req, manner{wait: wait})
}

// ReadFile reads a file of a live sandbox, of up to 100 MiB. Download has no limit.
func (c *Client) ReadFile(ctx context.Context, id, path string) (*apiv1.File, error) {
	return c.ReadFileAs(ctx, id, "", path)
}

// ReadFileAs is ReadFile for one of an image's users. The empty name is the sandbox's own.
func (c *Client) ReadFileAs(ctx context.Context, id, user, path string) (*apiv1.File, error) {
	return Service{ID: id, User: user, client: c}.ReadFile(ctx, path)
}

// ReadFile is the client's, in this service.
func (s Service) ReadFile(ctx context.Context, path string) (*apiv1.File, error) {
	if err := s.client.settle(ctx, s.ID); err != nil {
		return nil, err
	}
	return call(ctx, s.client, bulk(apiv1.SwarmboxClient.ReadFile), &apiv1.ReadFileRequest{Id: s.ID, Service: s.Name, User: s.User, Path: path}, manner{})
}

// WriteFile writes a file in a live sandbox, making its parent directories. If it fails with ErrUnavailable the file
// may have been written, but never after this client's next call on the sandbox.
func (c *Client) WriteFile(ctx context.Context, id string, file *apiv1.File) error {
	return c.WriteFileAs(ctx, id, "", file)
}

// WriteFileAs is WriteFile for one of an image's users. The empty name is the sandbox's own.
func (c *Client) WriteFileAs(ctx context.Context, id, user string, file *apiv1.File) error {
	return Service{ID: id, User: user, client: c}.WriteFile(ctx, file)
}

// WriteFile is the client's, in this service.
func (s Service) WriteFile(ctx context.Context, file *apiv1.File) error {
	if size := int64(len(file.GetContent())); size > pieceBytes {
		return s.Upload(ctx, file.Path, file.Executable, io.NewSectionReader(bytes.NewReader(file.Content), 0, size))
	}
	return s.write(ctx, file, nil)
}

func (s Service) write(ctx context.Context, file *apiv1.File, staged *apiv1.StagedFile) error {
	wait := timeToSend(file.SizeVT())
	if staged != nil {
		wait = time.Duration(sandbox.WriteTimes(staged.Size)) * time.Minute
	}
	return s.client.change(ctx, s.ID, func(callID *apiv1.CallID) error {
		req := &apiv1.WriteFileRequest{Id: s.ID, Service: s.Name, User: s.User, File: file, Staged: staged, Call: callID}
		_, err := call(ctx, s.client, bulk(apiv1.SwarmboxClient.WriteFile), req, manner{wait: wait, inTurn: true})
		return err
	})
}
