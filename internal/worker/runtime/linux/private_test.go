package linux_test

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/runtimetest"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func TestALockOnTheRootHoldsOnlyInItsOwnSandbox(t *testing.T) {
	needRoot(t)
	t.Parallel()
	dir := tinyRoot(t)
	flock, err := exec.Command("env", "LD_TRACE_LOADED_OBJECTS=1", "/usr/bin/flock").Output()
	require.NoError(t, err)
	install := `echo "$2" | grep -o '/[^ ]*' | xargs cp --parents -t "$1" /usr/bin/flock`
	require.NoError(t, exec.Command("sh", "-c", install, "sh", dir, string(flock)).Run())
	h := enclose(t, linux.Config{Roots: map[string]string{"tiny": dir}})
	for root, paths := range map[string][]string{
		"":     {"/", "/etc/hosts", "/etc/ld.so.cache", "/etc/alternatives", "/dev/null", "/usr", "/usr/bin/env"},
		"tiny": {"/", "/top", "/etc", "/etc/deep/file", "/dev/null"},
	} {
		holder := h.Begin(&sandbox.Spec{Root: root, Idle: true})
		for _, path := range paths {
			holder.Output(fmt.Sprintf("exec 9< %s; flock -n 9; sleep 1000 > /dev/zero 2>&1 &", path))
			holder.Output("! flock -n " + path + " sh -c :")
			h.Output(inRoot(root, false, "flock -n "+path+" sh -c :"))
		}
	}
}

func TestASharedRootHasNoExclusiveLocks(t *testing.T) {
	t.Parallel()
	h := enclose(t, linux.Config{Lean: os.Geteuid() == 0})
	require.Contains(t, h.Output(runtimetest.Shell("! flock /usr/bin/env true 2>&1")), "No locks available")
	h.Output(runtimetest.Shell("flock -s /usr/bin/env true && flock own sh -c '! flock -n own true'"))
}

func TestAWritableRootsInodeNumbersFitADouble(t *testing.T) {
	needRoot(t)
	t.Parallel()
	disk, dir := t.TempDir()+"/disk", readableDir(t)
	output, err := exec.Command("sh", "-c", `PATH=$PATH:/sbin; mkfs.ext4 -q -d "$1" "$2" 16M && mount -o loop "$2" "$3"`, "sh", tinyRoot(t), disk, dir).CombinedOutput()
	require.NoError(t, err, "%s", output)
	defer unix.Unmount(dir, unix.MNT_DETACH)
	h := enclose(t, linux.Config{Slots: 1, Roots: map[string]string{"tiny": dir}})
	for number := range strings.FieldsSeq(h.Output(inRoot("tiny", true, "touch /new /top; stat -c %i / /new /top /etc /etc/deep/file"))) {
		require.Less(t, len(number), len("9007199254740992"), "inode %s", number)
	}
}

func TestTheDefaultRootHasTheSettingsThatItsProgramsNeed(t *testing.T) {
	t.Parallel()
	const script = "cat /usr/lib/jvm/*/conf/security/java.security /usr/lib/jvm/*/lib/jvm.cfg /usr/lib/ssl/openssl.cnf 2> /dev/null | wc -c"
	onHost, err := exec.Command("sh", "-c", script).Output()
	require.NoError(t, err)
	h := enclose(t, linux.Config{Slots: 1})
	for _, writable := range []bool{false, true} {
		require.Equal(t, string(onHost), h.Output(inRoot("", writable, script+"; ! [ -e /etc/ssl/private ] && ! [ -e /etc/maven/settings.xml ]")))
	}
}

func TestAViewThatIsUsedAgainShowsTheRootAsItIsNow(t *testing.T) {
	needRoot(t)
	t.Parallel()
	dir := tinyRoot(t)
	time.Sleep(30 * time.Millisecond)
	h := enclose(t, linux.Config{Slots: 1, Spares: 1, Roots: map[string]string{"tiny": dir}})
	for i := range 6 {
		name := []string{"/etc/deep/file", "/etc/deep/added", "/top"}[i/2]
		s := h.Begin(inRoot("tiny", false, "cat "+name+"; true"))
		s.Wait()
		<-s.Gone()
		require.NoError(t, os.WriteFile(dir+name+".new", fmt.Append(nil, i), 0o644))
		require.NoError(t, os.Rename(dir+name+".new", dir+name))
		s = h.Begin(inRoot("tiny", false, "cat "+name))
		require.Equal(t, fmt.Sprint(i), string(s.Wait().Stdout))
		<-s.Gone()
	}
}

func TestAViewThatIsUsedAgainHasWhatTheHostHasPutBack(t *testing.T) {
	needRoot(t)
	t.Parallel()
	dir := tinyRoot(t)
	require.NoError(t, unix.Mkfifo(dir+"/etc/deep/fifo", 0o644))
	h := enclose(t, linux.Config{Slots: 1, Spares: 1, Roots: map[string]string{"tiny": dir}})
	run := func(script string) string {
		time.Sleep(30 * time.Millisecond) // files' times move in ticks of up to 10 ms
		s := h.Begin(inRoot("tiny", false, script))
		defer func() { <-s.Gone() }()
		return string(s.Wait().GetStdout())
	}
	for _, name := range []string{"/etc/deep/fifo", "/fifo"} {
		for i := range 3 {
			require.NoError(t, os.Remove(dir+name))
			require.NoError(t, unix.Mkfifo(dir+name, 0o644))
			fifo, err := os.OpenFile(dir+name, os.O_RDWR, 0)
			require.NoError(t, err)
			defer fifo.Close()
			fmt.Fprintln(fifo, i)
			require.Equal(t, fmt.Sprintln(i), run("timeout 5 head -n1 "+name), name)
		}
	}
	want := run("cat /top")
	require.NoError(t, os.Rename(dir+"/top", dir+"/away"))
	run(":")
	run(":")
	require.NoError(t, os.Rename(dir+"/away", dir+"/top"))
	require.Equal(t, want, run("cat /top"))
}

func TestAPrivateRootHasTheHostsInodeNumbers(t *testing.T) {
	t.Parallel()
	const script = "stat -c %i /usr/bin /usr/bin/env /usr/lib"
	onHost, err := exec.Command("sh", "-c", script).Output()
	require.NoError(t, err)
	require.Equal(t, string(onHost), enclose(t, linux.Config{}).Output(runtimetest.Shell(script)))
}

func TestANamedRootKeepsItsMountsAndItsWaysToTheHost(t *testing.T) {
	needRoot(t)
	t.Parallel()
	dir := tinyRoot(t)
	for _, at := range []string{"/data", "/etc/a,b:c"} {
		require.NoError(t, os.Mkdir(dir+at, 0o755))
		require.NoError(t, unix.Mount("data", dir+at, "tmpfs", 0, "mode=755"))
		defer unix.Unmount(dir+at, unix.MNT_DETACH)
		require.NoError(t, os.WriteFile(dir+at+"/file", []byte("mounted\n"), 0o644))
	}
	require.NoError(t, unix.Mkfifo(dir+"/data/fifo", 0o666))
	require.NoError(t, os.Chmod(dir+"/data/fifo", 0o666))
	fifo, err := os.OpenFile(dir+"/data/fifo", os.O_RDWR, 0)
	require.NoError(t, err)
	defer fifo.Close()
	_, err = fifo.WriteString("from the host\n")
	require.NoError(t, err)
	socket, err := net.Listen("unix", dir+"/etc/s")
	require.NoError(t, err)
	defer socket.Close()

	h := enclose(t, linux.Config{Roots: map[string]string{"tiny": dir}})
	require.Equal(t, "mounted\nmounted\nfrom the host\n1\n", h.Output(inRoot("tiny", false,
		"cat /data/file /etc/a,b:c/file; head -n1 /data/fifo; grep -c ' /etc/s ' /proc/self/mounts; ! touch /data/new")))
}

func TestASandboxsOwnChangesToItsRootLoseNothing(t *testing.T) {
	t.Parallel()
	h := enclose(t, linux.Config{Roots: map[string]string{"tiny": tinyRoot(t)}})
	h.Output(inRoot("tiny", true, "sleep 0.03; echo own >> /top; mkdir /new; ls / /new; exec 9< /top; rm /top /etc/deep/file; ls /etc/deep; cat <&9"))
}

// The worker is kept from reading, so that the kernel's queue overflows and drops the reader's last open.
func TestAFloodOfOpensHidesNoChangeAndLosesNothingElse(t *testing.T) {
	needRoot(t)
	if !inOwnProcess(t) {
		return
	}
	dir := tinyRoot(t)
	require.NoError(t, os.Mkdir(dir+"/many", 0o755))
	for i := range 1000 {
		require.NoError(t, os.WriteFile(fmt.Sprint(dir, "/many/", i), nil, 0o644))
	}
	h := enclose(t, linux.Config{Slots: 1, Roots: map[string]string{"tiny": dir}})
	fifo, err := os.OpenFile(dir+"/fifo", os.O_RDWR, 0)
	require.NoError(t, err)
	defer fifo.Close()
	for _, changes := range []bool{false, true} {
		time.Sleep(30 * time.Millisecond)
		s := h.Begin(inRoot("tiny", false, "read go < /fifo; for i in $(seq 20); do (for f in /many/*; do : < $f; done); done; : < /etc/deep/file; sleep 1"))
		time.Sleep(30 * time.Millisecond)
		if changes {
			require.NoError(t, os.Rename(dir+"/top", dir+"/etc/deep/file"))
		}
		restore := leaveDescriptors(t, 0)
		_, err = fifo.WriteString("go\n")
		time.Sleep(time.Second)
		restore()
		require.NoError(t, err)
		require.Equal(t, changes, s.Wait() == nil)
	}
}

func TestAFailureIsLostIfAFileHasLeftItsNamedRoot(t *testing.T) {
	t.Parallel()
	dir := tinyRoot(t)
	h := enclose(t, linux.Config{Roots: map[string]string{"tiny": dir}})
	const wait = "touch ready; until [ -e go ]; do sleep 0.05; done; "
	reader, bystander := h.Begin(inRoot("tiny", false, wait+"cat /etc/deep/file")), h.Begin(inRoot("tiny", false, wait+"cat /top"))
	awaitFile(t, reader, "ready")
	time.Sleep(30 * time.Millisecond) // files' times move in ticks of up to 10 ms
	require.NoError(t, os.Remove(dir+"/etc/deep/file"))
	for _, s := range []*runtimetest.Sandbox{reader, bystander} {
		_ = s.WriteFile(t.Context(), &apiv1.File{Path: "go"}) // it may end before the answer
	}
	require.Nil(t, reader.Wait(), "it was blamed")
	runtimetest.RequireEnding(t, bystander.Wait(), apiv1.Reason_completed, 0)
	runtimetest.RequireEnding(t, h.Begin(inRoot("tiny", false, "cat /etc/deep/file")).Wait(), apiv1.Reason_completed, 1)
}

func TestOnlyAChangeThatASandboxMeetsLosesIt(t *testing.T) {
	needRoot(t)
	t.Parallel()
	replace := func(path string) error {
		_ = os.WriteFile(path+".new", []byte("new\n"), 0o644)
		return os.Rename(path+".new", path)
	}
	overwrite := func(path string) error { return os.WriteFile(path, []byte("new\n"), 0o644) }
	for name, c := range map[string]struct {
		before, after string
		change        func(path string) error
	}{
		"replaced between two reads": {"cat /etc/deep/file", "cat /etc/deep/file", replace},
		"replaced before its read":   {":", "cat /etc/deep/file", replace},
		"removed":                    {"cat /etc/deep/file", "cat /etc/deep/file", os.Remove},
		"written while it is open":   {"exec 9< /etc/deep/file", "cat <&9", overwrite},
		"its directory is listed":    {":", "ls /etc/deep", os.Remove},
	} {
		for _, kind := range []string{"read-only", "writable", "lean"} {
			if kind == "lean" && name == "removed" { // with no overlay to remember the name, the second read only looks it up
				continue
			}
			t.Run(name+", "+kind, func(t *testing.T) {
				t.Parallel()
				dir, writable := tinyRoot(t), kind == "writable"
				h := enclose(t, linux.Config{Lean: kind == "lean", Roots: map[string]string{"tiny": dir}})
				const wait = "; touch ready; until [ -e go ]; do sleep 0.05; done; "
				reader, bystander := h.Begin(inRoot("tiny", writable, c.before+wait+c.after)), h.Begin(inRoot("tiny", writable, ":"+wait+"cat /top"))
				awaitFile(t, reader, "ready")
				time.Sleep(30 * time.Millisecond) // files' times move in ticks of up to 10 ms
				require.NoError(t, c.change(dir+"/etc/deep/file"))
				for _, s := range []*runtimetest.Sandbox{reader, bystander} {
					_ = s.WriteFile(t.Context(), &apiv1.File{Path: "go"}) // it may end before the answer
				}
				require.Nil(t, reader.Wait(), "it has a result")
				runtimetest.RequireEnding(t, bystander.Wait(), apiv1.Reason_completed, 0)
				h.Output(inRoot("tiny", writable, "ls /etc/deep; cat /etc/deep/file; true"))
			})
		}
	}
}
