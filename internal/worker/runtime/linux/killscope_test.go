package linux_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/runtimetest"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func TestATimeoutOrACancellationKillsByTheCommandsScope(t *testing.T) {
	needRoot(t)
	t.Parallel()
	h := enclose(t, linux.Config{})
	for name, s := range map[string]*runtimetest.Sandbox{
		"plain": h.Begin(&sandbox.Spec{Idle: true}),
		"lean":  enclose(t, linux.Config{Lean: true}).Begin(&sandbox.Spec{Idle: true}),
	} {
		t.Run(name, func(t *testing.T) { requireKillScopes(t, s, nil) })
	}
	t.Run("a command that leads a session", func(t *testing.T) { requireKillScopes(t, h.Begin(&sandbox.Spec{Idle: true}), &apiv1.Terminal{}) })
}

func requireKillScopes(t *testing.T, s *runtimetest.Sandbox, terminal *apiv1.Terminal) {
	for scope, spared := range map[apiv1.ExecRequest_KillScope]struct{ jobs, daemons int }{
		apiv1.ExecRequest_session: {0, 2}, apiv1.ExecRequest_process: {2, 2}, apiv1.ExecRequest_descendants: {0, 0},
	} {
		for _, end := range []string{"timeout", "cancel", "hang-up", "signal 9"} {
			job, daemon, first := marker(), marker(), marker()
			req := shell(fmt.Sprintf(`trap '' HUP; sleep %s & python3 -Sc 'import os; os.setpgrp(); os.execlp("sleep", "sleep", "%[1]s")' &
				setsid sleep %s & (setsid sh -c 'sleep %[2]s &' &); exec sleep %s`, job, daemon, first))
			req.KillScope, req.Terminal = scope, terminal
			ctx, hangUp := context.WithCancel(t.Context())
			command, err := s.Process.Exec(ctx, req)
			require.NoError(t, err)
			d, want := runtimetest.Follow(t, command), spared
			awaitSleepers(t, job, 2)
			awaitSleepers(t, daemon, 2)
			awaitSleepers(t, first, 1)
			switch end {
			case "timeout":
				linux.ExpireTimeout(command)
				d.RequireEnding(apiv1.Reason_timeout, runtime.KilledExitCode)
			case "cancel":
				command.Cancel()
				d.RequireEnding(apiv1.Reason_killed, runtime.KilledExitCode)
			case "hang-up":
				hangUp()
				awaitSleepers(t, first, 0)
				awaitSleepers(t, job, want.jobs)
				awaitSleepers(t, daemon, want.daemons)
			case "signal 9":
				command.Signal(sandbox.SIGKILL)
				d.RequireEnding(apiv1.Reason_killed, runtime.KilledExitCode)
				want.jobs, want.daemons = 0, 0
			}
			hangUp()
			s.Output("true")
			require.Equal(t, []int{0, want.jobs, want.daemons}, []int{len(sleepers(first)), len(sleepers(job)), len(sleepers(daemon))}, "%v, by %s", scope, end)
		}
	}
}

func TestADaemonThatOutlivesItsCommandCanStillPrint(t *testing.T) {
	t.Parallel()
	s := liveSandbox(t)
	d := s.Converse(shell("setsid sh -c 'echo ready; " + untilGo + "head -c 1000000 /dev/zero && touch survived' & sleep 1000"))
	d.Hear("ready")
	d.Cancel()
	d.RequireEnding(apiv1.Reason_killed, runtime.KilledExitCode)
	s.Output("touch go; until [ -e survived ]; do sleep 0.05; done")
}

func TestTheLimitOfCPUTimeKillsDaemonsToo(t *testing.T) {
	needRoot(t)
	t.Parallel()
	s, daemon := liveSandbox(t), marker()
	req := shell("setsid sleep " + daemon + " & " + untilGo + "while :; do :; done")
	req.CpuTimeS, req.KillScope = 1, apiv1.ExecRequest_process
	d := s.Converse(req)
	awaitSleepers(t, daemon, 1)
	s.Output("touch go")
	d.RequireEnding(apiv1.Reason_cpu_limit, runtime.KilledExitCode)
	require.Empty(t, sleepers(daemon))
}
