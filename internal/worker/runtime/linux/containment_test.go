package linux_test

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/runtimetest"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func TestCannotReachOtherProcesses(t *testing.T) {
	t.Parallel()
	h, mark := enclose(t, linux.Config{}), marker()
	neighbour := h.Begin(runtimetest.Command("sleep", mark))
	h.Output(python("processes", os.Getpid(), awaitSleepers(t, mark, 1)[0]))
	require.Equal(t, "alive\n", neighbour.Output("echo alive"))

	identify := "for n in pid mnt ipc uts net cgroup; do readlink /proc/self/ns/$n; done"
	if os.Geteuid() == 0 {
		identify += "; id -u"
	}
	// The numbers of namespaces are used again, so both sets must be live at once.
	theirs := strings.Fields(h.Begin(runtimetest.Shell("(" + identify + ") > new; mv new ids; sleep 1000")).Output("until cat ids; do sleep 0.05; done"))
	for own := range strings.FieldsSeq(neighbour.Output(identify)) {
		require.NotContains(t, theirs, own)
	}
}

func TestCannotReachTheHostsFiles(t *testing.T) {
	t.Parallel()
	dir := readableDir(t)
	secret := filepath.Join(dir, "secret")
	require.NoError(t, os.WriteFile(secret, []byte("secret"), 0o666))
	leaky, err := unix.Open(secret, unix.O_RDONLY, 0) // not closed on exec
	require.NoError(t, err)
	defer unix.Close(leaky)

	h := enclose(t, linux.Config{Dir: dir})
	h.Begin(runtimetest.Command("sleep", "1000")).Output("touch /tmp/result /work/result /dev/shm/result")
	h.Output(python("files", secret, dir))

	// A further command is held just as tightly.
	result := h.Begin(runtimetest.Command("sleep", "1000")).Do(&apiv1.ExecRequest{Command: python("files", secret).Command})
	runtimetest.RequireEnding(t, result, apiv1.Reason_completed, 0)
}

func TestCannotGainPrivileges(t *testing.T) {
	t.Parallel()
	h := enclose(t, linux.Config{})
	for _, writable := range []bool{false, true} {
		spec := python("privileges")
		spec.WritableRoot = writable
		h.Output(spec)
	}
	result := h.Begin(runtimetest.Command("sleep", "1000")).Do(&apiv1.ExecRequest{Command: python("privileges").Command})
	runtimetest.RequireEnding(t, result, apiv1.Reason_completed, 0)
}

func TestReachesOnlyItsOwnLoopback(t *testing.T) {
	t.Parallel()
	tcp, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer tcp.Close()
	port := tcp.Addr().(*net.TCPAddr).Port
	abstract, err := net.Listen("unix", fmt.Sprint("@", port))
	require.NoError(t, err)
	defer abstract.Close()

	h := enclose(t, linux.Config{})
	neighbour := h.Begin(runtimetest.Command("python3", "-c", fmt.Sprintf(`
import socket, time
tcp, unix = socket.create_server(("127.0.0.1", %d)), socket.socket(socket.AF_UNIX)
unix.bind("\0%[1]d"), unix.listen(), open("ready", "w"), time.sleep(1000)`, port)))
	neighbour.Output("until [ -e ready ]; do sleep 0.05; done")
	h.Output(python("network", port))
}

// With one slot, each sandbox has the uid and cgroups of the last, and its network if that is allowed.
func TestNothingPassesToTheNextSandbox(t *testing.T) {
	t.Parallel()
	h := enclose(t, linux.Config{Slots: 1})
	for _, socket := range []string{"tcp", "unix", "tcp", "unix"} {
		litter, search := python("litter", socket), python("search")
		litter.MemoryMib, search.MemoryMib = 160, 160
		h.Output(litter)
		h.Output(search)
	}
}

func TestUnusedNetworksAreUsedAgain(t *testing.T) {
	t.Parallel()
	h, cookies := enclose(t, linux.Config{Slots: 1}), map[string]bool{}
	const rounds = 6
	for range rounds {
		cookies[h.Output(runtimetest.Command("python3", "-c", "import socket; print(socket.socket().getsockopt(1, 71, 8))"))] = true
	}
	require.Less(t, len(cookies), rounds/2+1, "SO_NETNS_COOKIE is never repeated for a new namespace")
}

func TestFileNamesCannotEscape(t *testing.T) {
	t.Parallel()
	secret := filepath.Join(readableDir(t), "secret")
	require.NoError(t, os.WriteFile(secret, []byte("secret"), 0o666))
	links := `ln -s ` + secret + ` host; ln -s ../etc/passwd up; ln -s /etc dir; ln -s /proc/self/environ init;
		ln -s /proc/self/fd/5 fd; ln -s /dev/zero zero; mkfifo fifo; echo mine > real; ln -s real inside`
	h := enclose(t, linux.Config{})

	spec := runtimetest.Shell(links)
	spec.OutputFiles = []string{"host", "up", "dir/passwd", "init", "fd", "zero", "fifo", "inside"}
	result := h.Run(spec)
	require.Len(t, result.Files, 1)
	require.Equal(t, "mine\n", string(result.Files[0].Content))

	s := h.Begin(runtimetest.Command("sleep", "1000"))
	s.Output(links)
	for _, path := range []string{"host", "fd", "zero", "fifo", "../../.." + secret, "/proc/1/root" + secret, "/proc/self/exe", "/proc/1/environ"} {
		_, err := s.ReadFile(t.Context(), path)
		require.Error(t, err, path)
	}
	for _, path := range []string{"host", "fd", "up", "dir/new", "fifo", "/proc/1/root" + secret} {
		require.Error(t, s.WriteFile(t.Context(), &apiv1.File{Path: path, Content: []byte("changed")}), path)
	}
	for fd := range 20 { // while it starts, a command still has its init's descriptors
		result := s.Do(&apiv1.ExecRequest{Command: []string{"true"}, Cwd: fmt.Sprint("/proc/self/fd/", fd)})
		require.Equal(t, apiv1.Reason_failed_to_start, result.Reason)
	}
	content, err := os.ReadFile(secret)
	require.NoError(t, err)
	require.Equal(t, "secret", string(content))

	spec = runtimetest.Command("true")
	spec.Files = []*apiv1.File{{Path: "../tmp/x"}}
	_, err = h.Try(spec)
	runtimetest.RequireCode(t, apiv1.Error_bad_request, err)
}

func TestEveryDescendantDiesWithItsSandbox(t *testing.T) {
	t.Parallel()
	h := enclose(t, linux.Config{})
	for _, ending := range []apiv1.Reason{apiv1.Reason_completed, apiv1.Reason_killed} {
		mark := marker()
		s := h.Begin(runtimetest.Shell(hideDescendants(mark) + "until [ -e end ]; do sleep 0.05; done"))
		s.Output("sleep " + mark + " >/dev/null &")
		awaitSleepers(t, mark, hiddenDescendants+1)
		if ending == apiv1.Reason_killed {
			s.Kill()
		} else {
			_ = s.WriteFile(t.Context(), &apiv1.File{Path: "end"}) // it may end before this is answered
		}
		require.Equal(t, ending, s.Wait().Reason)
		require.Empty(t, sleepers(mark))
	}
}

const hiddenDescendants = 3

func hideDescendants(mark string) string {
	return fmt.Sprintf(`trap '' TERM HUP INT; sleep %s & setsid sleep %[1]s & (setsid sh -c 'sleep %[1]s &' &); `, mark)
}

func TestLeanSandboxesShareNothingThatTheyCanName(t *testing.T) {
	needRoot(t)
	t.Parallel()
	enclose(t, linux.Config{Lean: true}).Output(python("lean"))
}

func TestOrdinaryProgramsWork(t *testing.T) {
	t.Parallel()
	h := enclose(t, linux.Config{})
	require.Equal(t, "out", h.Output(python("ordinary")))
	for script, exitCode := range map[string]int32{
		"kill -TERM $$; sleep 1000": 143, "kill -KILL $$": 137, "kill -SEGV $$": 139, "kill -TERM 0": 143,
		"trap 'exit 7' USR1; kill -USR1 $$": 7, "exit 255": 255, "yes | head -1 | awk 1": 0,
		"bash -c 'cat <(echo) && whoami && ls -l /'": 0,
	} {
		runtimetest.RequireEnding(t, h.Run(runtimetest.Shell(script)), apiv1.Reason_completed, exitCode)
	}

	spec := runtimetest.Command("./run")
	spec.Files = []*apiv1.File{{Path: "run", Content: []byte("#!/bin/sh\necho $A $HOME $SWARMBOX_ID"), Executable: true}}
	spec.Env = map[string]string{"A": "a", "HOME": "/tmp", "SWARMBOX_ID": "forged"}
	s := h.Begin(spec)
	require.Equal(t, "a /tmp "+s.ID.String()+"\n", string(s.Wait().Stdout))
}

func TestFailsToStartAndSaysWhy(t *testing.T) {
	t.Parallel()
	h := enclose(t, linux.Config{Slots: 1})
	tooBig, noRoot := runtimetest.Command("true"), runtimetest.Command("true")
	tooBig.MemoryMib, tooBig.Files = 8, []*apiv1.File{{Path: "big", Content: make([]byte, 5<<20)}}
	noRoot.Root = "missing"
	for message, spec := range map[string]*apiv1.CreateRequest{
		"missing: no such file or directory": runtimetest.Command("missing"),
		"/etc/passwd: permission denied":     runtimetest.Command("/etc/passwd"),
		"big: no space left on device":       tooBig,
		"no root named":                      noRoot,
	} {
		s, err := h.Try(spec)
		if err != nil {
			require.ErrorContains(t, err, message)
			continue
		}
		result := s.Wait() // a start that is slow says why in its result
		runtimetest.RequireEnding(t, result, apiv1.Reason_failed_to_start, 127)
		require.Contains(t, string(result.Stderr), message)
	}
	h.Output(runtimetest.Command("true"))
}
