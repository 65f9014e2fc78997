// Package demo does the main job in small: it starts sandboxes with keys, reads their results from
// the feed, and checks that each came once and is right. It shows the system, and is no benchmark:
// it sends a create only when an earlier one has been answered.
package demo

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"strconv"
	"time"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/sync/errgroup"

	"github.com/swarmbox/swarmbox/client"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

const (
	run = "demo"
	// Each sandbox encodes this many random bytes as base64, which makes a result of 20 KB.
	inputBytes = 15000
	// These are small, so that a small machine can fill its slots.
	memoryMiB, cpuRequestMillis = 16, 10
	// One key in this many is sent again, as a trainer would after a timeout.
	resendEvery = 10
	// stallLimit is the longest that a result may take to be stored.
	stallLimit = time.Minute
	// The demo keeps a small machine full, so one create can be refused many times. It gives up sooner if results stop coming.
	retryRefusedFor = 10 * time.Minute
)

// A job is one sandbox. Its sender and the reader write to different fields.
type job struct {
	input []byte

	id           string
	sent, accept time.Time

	resultID               string
	started, ended, readAt time.Time
}

// Run starts count sandboxes, and writes its progress and a summary to out.
func Run(ctx context.Context, c *client.Client, count int, out io.Writer) error {
	jobs := make([]job, count)
	for i := range jobs {
		jobs[i].input = make([]byte, inputBytes)
		_, _ = rand.Read(jobs[i].input)
	}
	bar := progressbar.NewOptions(count, progressbar.OptionSetWriter(out), progressbar.OptionShowCount(),
		progressbar.OptionSetDescription("results verified"), progressbar.OptionThrottle(100*time.Millisecond))

	began := time.Now()
	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(func() error { return sendAll(groupCtx, c.WithPatience(0, retryRefusedFor), jobs) })
	group.Go(func() error { return readAll(groupCtx, c, jobs, bar) })
	err := group.Wait()
	took := time.Since(began)
	fmt.Fprintln(out)
	if err == nil {
		err = checkNothingElseRan(ctx, c, jobs)
	}
	if err == nil {
		summarize(out, jobs, took)
	}
	return err
}

func sendAll(ctx context.Context, c *client.Client, jobs []job) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(2 * runtime.GOMAXPROCS(0))
	for i := 0; i < len(jobs) && ctx.Err() == nil; i++ {
		group.Go(func() error { return jobs[i].send(ctx, c, i) })
	}
	return group.Wait()
}

func (j *job) send(ctx context.Context, c *client.Client, index int) error {
	req := &apiv1.CreateRequest{Run: run, Key: strconv.Itoa(index), Command: []string{"base64", "-w0"}, Stdin: j.input, MemoryMib: memoryMiB, CpuRequestMillis: cpuRequestMillis}
	j.sent = time.Now()
	first, err := c.Create(ctx, req)
	if err != nil {
		return err
	}
	j.id, j.accept = first.Id, time.Now()
	if index%resendEvery != 0 {
		return nil
	}
	second, err := c.Create(ctx, req)
	if err == nil && second.Id != first.Id {
		return fmt.Errorf("key %s gave both %s and %s", req.Key, first.Id, second.Id)
	}
	return err
}

func readAll(ctx context.Context, c *client.Client, jobs []job, bar *progressbar.ProgressBar) error {
	left, lastNews := len(jobs), time.Now()
	for page, err := range c.Follow(ctx, client.Feed{Run: run}) {
		if err != nil {
			return err
		}
		if lost := slices.Concat(page.Lost, page.ResultLost); len(lost) > 0 {
			return fmt.Errorf("%d sandboxes were lost, among them %s", len(lost), lost[0])
		}
		for _, result := range page.Results {
			if err := verify(jobs, result); err != nil {
				return fmt.Errorf("the result of %s %w", result.Id, err)
			}
			left, lastNews = left-1, time.Now()
		}
		_ = bar.Add(len(page.Results))
		if left == 0 || time.Since(lastNews) > stallLimit {
			break
		}
	}
	if left > 0 {
		return fmt.Errorf("%d results never came", left)
	}
	return nil
}

func verify(jobs []job, result *apiv1.Result) error {
	index, err := strconv.Atoi(result.Key)
	if err != nil || index < 0 || index >= len(jobs) {
		return fmt.Errorf("has the key %q, which was never sent", result.Key)
	}
	j := &jobs[index]
	switch {
	case j.resultID != "":
		return fmt.Errorf("is the second for the key %s", result.Key)
	case result.Reason != apiv1.Reason_completed || result.ExitCode != 0:
		return fmt.Errorf("says %s, with exit code %d: %q", result.Reason, result.ExitCode, result.Stderr)
	case !bytes.Equal(result.Stdout, base64.StdEncoding.AppendEncode(nil, j.input)):
		return errors.New("has the wrong bytes")
	}
	j.resultID, j.readAt = result.Id, time.Now()
	j.started, j.ended = time.UnixMicro(result.StartedUs), time.UnixMicro(result.EndedUs)
	return nil
}

func checkNothingElseRan(ctx context.Context, c *client.Client, jobs []job) error {
	for i, j := range jobs {
		if j.resultID != j.id {
			return fmt.Errorf("key %d was given %s, but its result came from %s", i, j.id, j.resultID)
		}
	}
	listed := 0
	for _, err := range c.List(ctx, &apiv1.ListRequest{Run: run}) {
		if err != nil {
			return err
		}
		listed++
	}
	if listed != len(jobs) {
		return fmt.Errorf("%d keys were sent, but the run has %d sandboxes", len(jobs), listed)
	}
	return nil
}

func summarize(out io.Writer, jobs []job, took time.Duration) {
	fmt.Fprintf(out, "\n%d real sandboxes in %.1f s, from the first create to the last result: %.0f a second.\n",
		len(jobs), took.Seconds(), float64(len(jobs))/took.Seconds())
	fmt.Fprintf(out, "Every 20 KB result was right, and came once. Keys sent twice got the same sandbox.\n\n")
	fmt.Fprintf(out, "%-20s %9s %9s %9s\n", "milliseconds", "median", "p99", "max")
	row := func(name string, latency func(job) time.Duration) {
		ms := make([]float64, len(jobs))
		for i, j := range jobs {
			ms[i] = latency(j).Seconds() * 1000
		}
		slices.Sort(ms)
		fmt.Fprintf(out, "%-20s %9.1f %9.1f %9.1f\n", name, ms[len(ms)/2], ms[len(ms)*99/100], ms[len(ms)-1])
	}
	row("create to accepted", func(j job) time.Duration { return j.accept.Sub(j.sent) })
	row("create to running", func(j job) time.Duration { return j.started.Sub(j.sent) })
	row("exit to result read", func(j job) time.Duration { return j.readAt.Sub(j.ended) })
}
