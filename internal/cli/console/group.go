package console

import (
	"fmt"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// Stopped prints what a service had printed.
func (c Console) Stopped(status *apiv1.ServiceStatus) {
	if c.JSON {
		c.json(status)
		return
	}
	_, _ = c.Out.Write(status.Stdout) // a CheckedWriter keeps the error
	_, _ = c.Err.Write(status.Stderr)
	if status.Truncated {
		c.Note("the output was cut short")
	}
}

func (c Console) services(services []*apiv1.ServiceStatus) {
	if len(services) == 0 {
		return
	}
	table(c, services, "SERVICE PHASE EXIT", func(s *apiv1.ServiceStatus) []any {
		if s.Exit == nil {
			return []any{s.Name, s.Phase, ""}
		}
		return []any{s.Name, s.Phase, fmt.Sprint(s.Exit.ExitCode, " ", s.Exit.Reason)}
	})
}

// failedServices notes those that ended badly before their group did, since that may be why the main one failed.
func (c Console) failedServices(result *apiv1.Result) {
	for _, s := range result.Services[min(1, len(result.Services)):] {
		if s.Exit.GetExitCode() != 0 && s.Exit.Reason != apiv1.Reason_killed && result.Reason != apiv1.Reason_failed_to_start {
			c.Note("service %s ended with the code %d (%s); --json has its output", s.Name, s.Exit.ExitCode, s.Exit.Reason)
		}
	}
}
