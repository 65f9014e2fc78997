package runtimetest

import (
	"io"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// ContractOfPrograms is the part of the contract that needs real programs: bash and Python. It looks at them only from inside,
// so it holds whichever kernel they call.
func ContractOfPrograms(t *testing.T, open func(t *testing.T) runtime.Runtime) {
	for name, test := range map[string]func(*testing.T, *Sandbox){
		"signals": testSignals, "terminal": testTerminal, "kill scope": testKillScope, "leftovers": testLeftovers,
		"failed command": testFailedCommand, "ports": testPorts, "helpers": testHelpersAreOutOfReach, "freezes": testFreezes,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, Enclose(t, open(t), time.Hour).Begin(&sandbox.Spec{Idle: true}))
		})
	}
}

// Bash returns the request of a command.
func Bash(script string) *apiv1.ExecRequest {
	return &apiv1.ExecRequest{Command: []string{"bash", "-c", script}}
}

// hideTwo starts a child in the command's own process group, and a daemon in a session of its own. Both have begun once it has printed.
const hideTwo = `rm -f own daemon; mkfifo own daemon
	bash -c 'echo $$ >own; exec sleep 1000' & (setsid bash -c 'echo $$ >daemon; exec sleep 1000' &)
	echo "own=$(<own) daemon=$(<daemon)" >pids; echo hidden; `

func (s *Sandbox) survivors() string {
	return strings.TrimSpace(s.Output(`. ./pids; alive() { grep -qs '^State:.[^Z]' /proc/$1/status; }; alive $own && echo own; alive $daemon && echo daemon; true`))
}

func testSignals(t *testing.T, s *Sandbox) {
	d := s.Converse(Bash("trap 'echo caught' USR1; echo ready $$.; while :; do read -t 0.05 <> <(:); done"))
	d.Hear("ready")
	d.Signal(int(syscall.SIGUSR1))
	d.Hear("caught")
	d.Signal(int(syscall.SIGTERM))
	d.RequireEnding(apiv1.Reason_completed, 128+15)

	d = s.Converse(&apiv1.ExecRequest{Command: []string{"sleep", "1000"}}) // one that comes before the exec is not lost
	d.Signal(int(syscall.SIGINT))
	d.RequireEnding(apiv1.Reason_completed, 128+2)

	d = s.Converse(Bash(hideTwo + "wait"))
	d.Hear("hidden")
	d.Signal(sandbox.SIGKILL)
	d.RequireEnding(apiv1.Reason_killed, runtime.KilledExitCode)
	awaitSurvivors(t, s, "")
}

// awaitSurvivors allows for deaths that a busy host has made later than the exit.
func awaitSurvivors(t *testing.T, s *Sandbox, want string) {
	for began := time.Now(); s.survivors() != want; {
		require.Less(t, time.Since(began), Patience, "want %q alive, got %q", want, s.survivors())
	}
}

func testKillScope(t *testing.T, s *Sandbox) {
	for scope, survivors := range []string{"daemon", "own\ndaemon", ""} { // the session, the process, its descendants
		req := Bash(hideTwo + "wait")
		req.KillScope = apiv1.ExecRequest_KillScope(scope)
		d := s.Converse(req)
		d.Hear("hidden")
		d.Cancel()
		d.RequireEnding(apiv1.Reason_killed, runtime.KilledExitCode)
		awaitSurvivors(t, s, survivors)
	}
}

func testTerminal(t *testing.T, s *Sandbox) {
	d := s.Converse(&apiv1.ExecRequest{Command: []string{"bash", "--norc"}, Terminal: &apiv1.Terminal{Rows: 30}})
	d.Say("stty size; tty; echo to stderr | tr a-z A-Z >&2\n")
	d.Hear("30 80\r\n/dev/pts/0\r\nTO STDERR\r\n")
	d.Resize(&apiv1.Terminal{Rows: 50, Columns: 132})
	d.Say("until [ \"$(stty size)\" = '50 132' ]; do sleep 0.05; done; echo $((6 * 7)) resized\n")
	d.Hear("42 resized")
	d.Say("sh -c 'echo $((7 * 7)) asleep; exec sleep 1000'\n")
	d.Hear("49 asleep")
	d.Say("\x03")
	d.Say("exit 3\n")
	d.RequireEnding(apiv1.Reason_completed, 3)

	result := s.Do(&apiv1.ExecRequest{Command: []string{"head", "-c", "1000000", "/dev/zero"}, Terminal: &apiv1.Terminal{}})
	require.Len(t, result.Stdout, 1_000_000, "none is lost to an exit that follows at once")
}

func testLeftovers(t *testing.T, s *Sandbox) {
	s.Output("mkfifo go done; (read line <go; head -c 1000000 /dev/zero && echo printed >done) &")
	require.Equal(t, "printed\n", s.Output("echo >go; cat done"), "what a command has left can still print")
	require.Equal(t, "out\n", s.Output("echo out >/dev/stdout"))
}

func testFailedCommand(t *testing.T, s *Sandbox) {
	result := s.Do(&apiv1.ExecRequest{Command: []string{"missing"}})
	RequireEnding(t, result, apiv1.Reason_failed_to_start, 127)
	require.Contains(t, string(result.Stderr), "missing: no such file or directory")
	RequireEnding(t, s.Do(&apiv1.ExecRequest{Command: []string{"/etc/passwd"}}), apiv1.Reason_failed_to_start, 126)
	RequireCode(t, apiv1.Error_forbidden, s.WriteFile(t.Context(), &apiv1.File{Path: "/usr/new"}))
}

func testPorts(t *testing.T, s *Sandbox) {
	_, err := s.Dial(t.Context(), 80)
	RequireCode(t, apiv1.Error_not_found, err)
	d := s.Converse(Bash(`exec python3 -Suc 'import socket; s = socket.create_server(("127.0.0.1", 80)); print("ready"); s.accept()[0].send(b"hello")'`))
	d.Hear("ready")
	conn, err := s.Dial(t.Context(), 80)
	require.NoError(t, err)
	defer conn.Close()
	said, err := io.ReadAll(conn)
	require.NoError(t, err)
	require.Equal(t, "hello", string(said))
}

// A program that could end a helper would have no verdict.
func testHelpersAreOutOfReach(t *testing.T, s *Sandbox) {
	d := s.Converse(Bash("echo ready; while :; do kill -STOP -1 1 $PPID; kill -KILL -1 1 $PPID; done 2>/dev/null"))
	d.Hear("ready")
	for range 5 {
		require.NoError(t, s.WriteFile(t.Context(), &apiv1.File{Path: "f", Content: make([]byte, 1<<20)}))
		_, err := s.ReadFile(t.Context(), "f")
		require.NoError(t, err)
	}
	d.Cancel()
	d.RequireEnding(apiv1.Reason_killed, runtime.KilledExitCode)
	s.Output("true")
}

// A freeze can come at any point of a process's birth, or of its use of memory.
func testFreezes(t *testing.T, s *Sandbox) {
	d := s.Converse(Bash("echo ready; until [ -e stop ]; do /bin/true || exit; done"))
	d.Hear("ready")
	for range 100 {
		require.NoError(t, s.Pause(t.Context()))
		s.Resume()
		time.Sleep(5 * time.Millisecond)
	}
	require.NoError(t, s.WriteFile(t.Context(), &apiv1.File{Path: "stop"}))
	d.RequireEnding(apiv1.Reason_completed, 0)
}
