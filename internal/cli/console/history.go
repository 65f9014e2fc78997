package console

import (
	"fmt"
	"strings"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// History shows what a sandbox did.
func (c Console) History(r *apiv1.Result) {
	if c.JSON {
		c.json(r)
		return
	}
	fmt.Fprintf(c.Out, "%s ran on %s until %s: %s, code %d\n", r.Id, cell(r.Worker), time.UnixMicro(r.EndedUs).Format(time.DateTime), r.Reason, r.ExitCode)
	c.Unscorable(r)
	c.refusals(r.RefusedDestinations)
	for _, command := range r.Commands {
		fmt.Fprintf(c.Out, "\n#%d %s %s\n", command.Number, time.UnixMicro(command.StartedUs).Format(time.TimeOnly), cell(strings.Join(command.Command, " ")))
		output := strings.ToValidUTF8(string(command.LastOutput), "?")
		if command.OutputDropped {
			output = "(this has given way to later commands)"
		} else if strings.Contains(output, "\x00") {
			output = "(binary)"
		}
		for line := range strings.Lines(output) {
			fmt.Fprintln(c.Out, "  |"+cell(" "+strings.ReplaceAll(strings.TrimRight(line, "\r\n"), "\t", " ")))
		}
		if exit := command.Exit; exit == nil {
			fmt.Fprintln(c.Out, "  it was running when the sandbox ended")
		} else {
			fmt.Fprintf(c.Out, "  %s, code %d, after %.2f s; %.2f s of CPU, %.0f MiB\n",
				exit.Reason, exit.ExitCode, float64(command.EndedUs-command.StartedUs)/1e6, exit.Usage.GetCpuS(), exit.Usage.GetPeakMemoryMib())
			if err := sandbox.CheckScorable(exit); err != nil {
				fmt.Fprintln(c.Out, "  do not score it:", err)
			}
		}
	}
}
