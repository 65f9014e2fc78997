package console

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// Result passes on a program's output as it was written, and notes an unusual end. It fails if a program that succeeded
// is shown without some of its output, since that would pass for the whole. JSON has fields that say so.
func (c Console) Result(result *apiv1.Result) error {
	if c.JSON {
		c.json(result)
		return nil
	}
	_, _ = c.Out.Write(result.Stdout) // a CheckedWriter keeps the error
	if len(result.Stderr) > 0 {
		if _, err := c.Err.Write(result.Stderr); err != nil {
			return fmt.Errorf("writing the program's stderr: %w", err)
		}
	}
	if result.Truncated {
		c.Truncated()
	}
	for _, file := range result.UnreadFiles {
		c.Note("the output file %q could not be read: %s", file.Path, file.Error)
	}
	for _, destination := range result.RefusedDestinations {
		c.Note("it was refused %s, which --allow-network does not cover", destination)
	}
	if result.ColdReason != "" {
		c.Note("it started without --preload: %q", result.ColdReason)
	}
	c.failedServices(result)
	c.Reason(result.Reason)
	c.Unscorable(result)
	if result.ExitCode == 0 && (result.Truncated || len(result.UnreadFiles) > 0) {
		return errors.New("the program exited with 0, but some of its output is missing")
	}
	return nil
}

// Truncated notes that some of a program's output is not kept.
func (c Console) Truncated() {
	c.Note("the output was cut short; raise --max-result-bytes to keep more")
}

// Reason notes why a program ended, unless it did so by itself.
func (c Console) Reason(reason apiv1.Reason) {
	if reason != apiv1.Reason_completed {
		c.Note("ended with the reason %s", reason)
	}
}

// Unscorable warns that an outcome may not be the program's own doing.
func (c Console) Unscorable(outcome sandbox.Outcome) {
	if err := sandbox.CheckScorable(outcome); err != nil {
		c.Note("%v, so its own timers may have fired: run it again before you trust this outcome", err)
	}
}

// A Feed shows pages as they arrive, so its columns have fixed widths.
type Feed struct {
	Console
	begun bool
}

const (
	feedRow      = "%-28s  %4s  %-15s  %8s  %s\n"
	previewBytes = 48
)

// Page shows one page. As JSON it is one line, with the cursor that follows it.
func (f *Feed) Page(page *apiv1.ReadFeedResponse) {
	if f.JSON {
		if len(page.Results)+len(page.Lost)+len(page.ResultLost) > 0 {
			f.json(page)
		}
		return
	}
	if !f.begun {
		f.begun = true
		fmt.Fprintf(f.Out, feedRow, "ID", "EXIT", "REASON", "TOOK", "STDOUT")
	}
	for _, r := range page.Results {
		took := "-"
		if r.StartedUs != 0 {
			took = (time.Duration(r.EndedUs-r.StartedUs) * time.Microsecond).Round(time.Millisecond).String()
		}
		fmt.Fprintf(f.Out, feedRow, r.Id, fmt.Sprint(r.ExitCode), r.Reason, took, preview(r.Stdout))
		f.Unscorable(r)
	}
	for _, id := range page.Lost {
		fmt.Fprintf(f.Out, feedRow, id, "-", "lost", "-", "-")
	}
	for _, id := range page.ResultLost {
		fmt.Fprintf(f.Out, feedRow, id, "-", "result_lost", "-", "-")
	}
}

// preview quotes the start of some output, since it comes from code that nobody trusts.
func preview(output []byte) string {
	if len(output) > previewBytes {
		return fmt.Sprintf("%q... (%d bytes)", output[:previewBytes], len(output))
	}
	return fmt.Sprintf("%q", strings.TrimSuffix(string(output), "\n"))
}
