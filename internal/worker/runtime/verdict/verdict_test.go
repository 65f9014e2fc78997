package verdict

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

const ms, s = time.Millisecond, time.Second

var (
	passed    = Ending{Reason: apiv1.Reason_completed}
	failed    = Ending{Reason: apiv1.Reason_completed, ExitCode: 1}
	timedOut  = Ending{Reason: apiv1.Reason_timeout, ExitCode: runtime.KilledExitCode}
	killed    = Ending{Reason: apiv1.Reason_killed, ExitCode: runtime.KilledExitCode}
	overCPU   = Ending{Reason: apiv1.Reason_cpu_limit, ExitCode: runtime.KilledExitCode}
	unstarted = Ending{Reason: apiv1.Reason_failed_to_start, ExitCode: 127}
)

func (e Ending) using(cpu time.Duration) Ending { e.CPUTime = cpu; return e }

func (e Ending) outOfMemory() Ending { e.Reason = apiv1.Reason_out_of_memory; return e }

func TestJudge(t *testing.T) {
	frozen, starved := sandbox.Frozen, sandbox.Starved
	for name, test := range map[string]struct {
		ending   Ending
		evidence Evidence
		want     Outcome
	}{
		"a success on a sound host": {passed, Evidence{}, Outcome{Ending: passed}},
		"a failure on a sound host": {failed, Evidence{}, Outcome{Ending: failed}},
		"a timeout on a sound host": {timedOut, Evidence{}, Outcome{Ending: timedOut}},

		"a success in its grace":           {passed, Evidence{Timeout: Timeout{Overdue: true}}, Outcome{Ending: timedOut}},
		"a success in a grace it was owed": {passed, Evidence{Timeout: Timeout{Overdue: true, GraceWasOwed: true}}, Outcome{Ending: passed}},
		"a kill in its grace":              {killed, Evidence{Timeout: Timeout{Overdue: true}}, Outcome{Ending: killed}},
		"a doubtful grace":                 {passed, Evidence{Timeout: Timeout{Overdue: true, CutShort: true}}, Outcome{Ending: timedOut, Lost: ErrStalled}},
		"a timeout cut short":              {timedOut, Evidence{Timeout: Timeout{CutShort: true}}, Outcome{Ending: timedOut, Lost: ErrStalled}},
		"a timeout after swap":             {timedOut, Evidence{Timeout: Timeout{WaitedForSwap: true, CutShort: true}}, Outcome{Ending: timedOut, Lost: ErrSwapped}},
		"an idle sandbox's, after swap":    {timedOut, Evidence{Subject: IdleSandbox, Timeout: Timeout{WaitedForSwap: true}}, Outcome{Ending: timedOut}},
		"a timeout on a slow disk":         {timedOut, Evidence{DiskWasSlow: true}, Outcome{Ending: timedOut, Lost: ErrSlowDisk}},
		"a failure on a slow disk":         {failed, Evidence{DiskWasSlow: true}, Outcome{Ending: failed}},
		"an idle sandbox on a slow disk":   {timedOut, Evidence{Subject: IdleSandbox, DiskWasSlow: true}, Outcome{Ending: timedOut}},

		"a guest that dies":                   {failed, Evidence{Guest: Guest{Unreported: true}}, Outcome{Ending: failed, Lost: ErrGuestDied}},
		"a guest that dies at its own limit":  {failed, Evidence{Guest: Guest{Unreported: true, MetOwnLimit: true}}, Outcome{Ending: failed.outOfMemory()}},
		"a guest that crashes":                {failed, Evidence{Guest: Guest{Unreported: true, Crashed: true}}, Outcome{Ending: failed.outOfMemory()}},
		"a starved guest that crashes":        {failed, Evidence{Guest: Guest{Unreported: true, Crashed: true}, Starved: true}, Outcome{Ending: failed, Unscorable: starved, Lost: ErrGuestDied}},
		"a guest that crashes on a slow disk": {failed, Evidence{Guest: Guest{Unreported: true, Crashed: true}, DiskWasSlow: true}, Outcome{Ending: failed, Lost: ErrGuestDied}},
		"a guest that crashes after a freeze": {failed, Evidence{Guest: Guest{Unreported: true, Crashed: true}, Freezes: Freezes{Held: time.Second}}, Outcome{Ending: failed, Frozen: time.Second, Unscorable: frozen, Lost: ErrGuestDied}},
		"a guest's success":                   {passed, Evidence{Unseen: true}, Outcome{Ending: passed}},
		"a starved guest's success":           {passed, Evidence{Unseen: true, Starved: true}, Outcome{Ending: passed, Unscorable: starved}},

		"at its CPU limit":           {passed.using(s), Evidence{CPU: CPUBudget{Limit: s}}, Outcome{Ending: passed.using(s)}},
		"over it, and not killed":    {passed.using(2 * s), Evidence{CPU: CPUBudget{Limit: s}}, Outcome{Ending: overCPU.using(2 * s)}},
		"killed for it":              {killed, Evidence{CPU: CPUBudget{Limit: s, KilledAt: 2 * s}}, Outcome{Ending: overCPU.using(2 * s)}},
		"over it, killed by a user":  {killed.using(2 * s), Evidence{CPU: CPUBudget{Limit: s}}, Outcome{Ending: killed.using(2 * s)}},
		"over it by spinning":        {passed.using(2 * s), Evidence{CPU: CPUBudget{Limit: s}, Spun: s}, Outcome{Ending: overCPU.using(2 * s), Lost: ErrSpun}},
		"over it, with a brief spin": {passed.using(2 * s), Evidence{CPU: CPUBudget{Limit: s}, Spun: ms}, Outcome{Ending: overCPU.using(2 * s)}},
		"over it before its exec":    {unstarted.using(2 * s), Evidence{CPU: CPUBudget{Limit: s}}, Outcome{Ending: unstarted.using(2 * s)}},
		"over it, and cut short": {
			timedOut.using(2 * s), Evidence{Subject: Command, CPU: CPUBudget{Limit: s}, Timeout: Timeout{CutShort: true}}, Outcome{Ending: overCPU.using(2 * s)},
		},

		"a failure after a kill for memory": {failed, Evidence{Memory: Memory{Kills: 1}}, Outcome{Ending: failed.outOfMemory()}},
		"a success after one":               {passed, Evidence{Memory: Memory{Kills: 1}}, Outcome{Ending: passed}},
		"a timeout after one":               {timedOut, Evidence{Memory: Memory{Kills: 1}}, Outcome{Ending: timedOut}},
		"a kill by the guard":               {killed, Evidence{Memory: Memory{KilledByGuard: true}}, Outcome{Ending: killed.outOfMemory()}},

		"a failure on an exhausted host": {failed, Evidence{HostExhausted: true}, Outcome{Ending: failed, Lost: ErrExhausted}},
		"a success on one":               {passed, Evidence{HostExhausted: true}, Outcome{Ending: passed}},
		"a grader on one":                {passed, Evidence{HostExhausted: true, OutputIsVerdict: true}, Outcome{Ending: passed, Lost: ErrExhausted}},
		"a kill on one":                  {killed, Evidence{HostExhausted: true}, Outcome{Ending: killed}},

		"a starved failure":              {failed, Evidence{Starved: true}, Outcome{Ending: failed, Unscorable: starved}},
		"a starved success":              {passed, Evidence{Starved: true}, Outcome{Ending: passed}},
		"a starved runner that gives up": {passed, Evidence{Starved: true, GaveUp: true}, Outcome{Ending: passed, Unscorable: starved}},
		"a starved grader":               {passed, Evidence{Starved: true, OutputIsVerdict: true}, Outcome{Ending: passed, Unscorable: starved}},
		"a starved death at its limit":   {Ending{Reason: passed.Reason, ExitCode: 137}, Evidence{Starved: true, GaveUp: true, OutputIsVerdict: true, Memory: Memory{Kills: 1}}, Outcome{Ending: killed.outOfMemory()}},
		"or behind a slow image": {
			Ending{Reason: passed.Reason, ExitCode: 137}, Evidence{Starved: true, Timeout: Timeout{WaitedForIO: true}, Memory: Memory{Kills: 1}}, Outcome{Ending: killed.outOfMemory(), Unscorable: starved},
		},
		"or perhaps by its own timer": {
			Ending{Reason: passed.Reason, ExitCode: 137}, Evidence{Starved: true, GaveUp: true, Alarmed: true, Memory: Memory{Kills: 1}}, Outcome{Ending: killed.outOfMemory(), Unscorable: starved},
		},
		"a starved runner that lost a test so": {failed, Evidence{Starved: true, Memory: Memory{Kills: 1}}, Outcome{Ending: failed.outOfMemory(), Unscorable: starved}},
		"a starved guest's death at its limit": {
			failed, Evidence{Starved: true, Unseen: true, Guest: Guest{Unreported: true, MetOwnLimit: true}}, Outcome{Ending: failed.outOfMemory()},
		},
		"a starved timeout": {timedOut, Evidence{Starved: true, GaveUp: true}, Outcome{Ending: timedOut}},

		"a failure after the host's tick":   {failed, Evidence{Freezes: Freezes{Host: 450 * ms}}, Outcome{Ending: failed, Frozen: 450 * ms}},
		"a failure after the host's freeze": {failed, Evidence{Starved: true, Freezes: Freezes{Host: 451 * ms}}, Outcome{Ending: failed, Frozen: 451 * ms, Unscorable: frozen}},
		"a failure after a brief hold":      {failed, Evidence{Freezes: Freezes{Held: 100 * ms}}, Outcome{Ending: failed, Frozen: 100 * ms}},
		"a failure after a hold":            {failed, Evidence{Freezes: Freezes{Held: 101 * ms}}, Outcome{Ending: failed, Frozen: 101 * ms, Unscorable: frozen}},
		"a failure after many brief stops":  {failed, Evidence{Freezes: Freezes{LongestStop: ms, AllStops: s}}, Outcome{Ending: failed, Frozen: ms, Unscorable: frozen}},
		"a stop before the command":         {failed, Evidence{Freezes: Freezes{LongestStop: s}}, Outcome{Ending: failed}},
		"a timeout after a stop":            {timedOut, Evidence{Freezes: Freezes{LongestStop: 300 * ms, AllStops: 300 * ms}}, Outcome{Ending: timedOut, Frozen: 300 * ms, Lost: ErrStopped}},
		"a timeout after all was stopped":   {timedOut, Evidence{Freezes: Freezes{Host: s, LongestStop: 2 * s, AllStops: 2 * s}}, Outcome{Ending: timedOut, Frozen: 2 * s}},
		"a timeout after brief pauses":      {timedOut, Evidence{Freezes: Freezes{BriefWorkerPauses: s, Lived: 9 * s}}, Outcome{Ending: timedOut, Frozen: s}},
		"a long timeout after those":        {timedOut, Evidence{Freezes: Freezes{BriefWorkerPauses: s, Lived: 10 * s}}, Outcome{Ending: timedOut}},
		"output that waited":                {passed, Evidence{Freezes: Freezes{StreamsWaited: s}}, Outcome{Ending: passed, Frozen: s}},
		"an interrupted failure":            {failed, Evidence{Freezes: Freezes{Interrupted: true}}, Outcome{Ending: failed, Unscorable: frozen}},
		"an interrupted success":            {passed, Evidence{GaveUp: true, Freezes: Freezes{Interrupted: true}}, Outcome{Ending: passed}},
		"a success without its server":      {passed, Evidence{Freezes: Freezes{InterruptionWasFatal: true}}, Outcome{Ending: passed, Unscorable: frozen}},
	} {
		t.Run(name, func(t *testing.T) { require.Equal(t, test.want, Judge(test.ending, test.evidence)) })
	}
}

func TestATimeoutWouldBeScoredOnlyOnASoundHost(t *testing.T) {
	require.True(t, Evidence{Freezes: Freezes{Held: sandbox.MaxFrozen}}.WouldScoreTimeout())
	for _, e := range []Evidence{{DiskWasSlow: true}, {Freezes: Freezes{AllStops: 300 * ms}}, {Freezes: Freezes{WorkerPause: s}}} {
		require.False(t, e.WouldScoreTimeout(), "%+v", e)
	}
}
