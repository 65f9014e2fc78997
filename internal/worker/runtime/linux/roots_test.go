package linux_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/runtimetest"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// tinyRoot has a static shell, two files and a FIFO, and no mount points.
func tinyRoot(t *testing.T) string {
	dir := readableDir(t)
	busybox, err := os.ReadFile("/bin/busybox")
	require.NoError(t, err, "install busybox-static")
	for name, content := range map[string][]byte{"bin/busybox": busybox, "top": []byte("top\n"), "etc/deep/file": []byte("deep\n")} {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(dir, name)), 0o755))
		require.NoError(t, os.WriteFile(filepath.Join(dir, name), content, 0o755))
	}
	for _, name := range []string{"sh", "cat", "ls", "sleep", "touch"} { // without /proc, the shell cannot find its own applets
		require.NoError(t, os.Symlink("busybox", dir+"/bin/"+name))
	}
	require.NoError(t, unix.Mkfifo(dir+"/fifo", 0))
	require.NoError(t, os.Chmod(dir+"/fifo", 0o666))
	return dir
}

func inRoot(root string, writable bool, script string) *apiv1.CreateRequest {
	spec := runtimetest.Shell(script)
	spec.Root, spec.WritableRoot = root, writable
	return spec
}

func TestNamedRoot(t *testing.T) {
	t.Parallel()
	dir := tinyRoot(t)
	config := linux.Config{Roots: map[string]string{"tiny": dir, "empty": t.TempDir()}}
	require.Equal(t, []string{"empty", "tiny"}, open(t, config).Roots())
	h := enclose(t, config)
	fifo, err := os.OpenFile(dir+"/fifo", os.O_RDWR, 0)
	require.NoError(t, err)
	defer fifo.Close()

	require.Equal(t, "/bin /dev /etc /fifo /proc /sys /tmp /top /work\ntop\n", h.Output(inRoot("tiny", false,
		"echo /*; cat /top; echo hello > /fifo && ! touch /new && ! touch /top && ! touch /etc/new && touch /tmp/new new")))
	heard := make([]byte, 5)
	_, err = fifo.Read(heard)
	require.NoError(t, err)
	require.Equal(t, "hello", string(heard))
	entries, _ := os.ReadDir(dir)
	require.Len(t, entries, 4, "the directory was modified")

	_, err = h.Try(inRoot("empty", false, "true"))
	require.ErrorContains(t, err, "sh: ")
	_, err = linux.Open(linux.Config{Dir: t.TempDir(), Slots: 1, Roots: map[string]string{"gone": dir + "/missing"}})
	require.ErrorContains(t, err, "root gone")
}

func TestANamedRootHasSysUnlessItsProgramsAreAllStatic(t *testing.T) {
	needRoot(t)
	t.Parallel()
	static, dynamic := tinyRoot(t), tinyRoot(t)
	require.NoError(t, os.Mkdir(dynamic+"/lib", 0o755))
	h := enclose(t, linux.Config{Slots: 2, Roots: map[string]string{"static": static, "dynamic": dynamic}})
	require.Equal(t, "/sys/*\n", h.Output(inRoot("static", false, "echo /sys/*")))
	require.Contains(t, h.Output(inRoot("dynamic", false, "echo /sys/fs/cgroup/* /sys/fs/cgroup/*/*")), "cgroup.procs")
}

func TestWritableRoot(t *testing.T) {
	t.Parallel()
	dir := tinyRoot(t)
	h := enclose(t, linux.Config{Slots: 1, Roots: map[string]string{"tiny": dir}})
	require.Equal(t, "top\nmore\nchanged\n", h.Output(inRoot("tiny", true,
		"echo more >> /top && echo changed > /etc/deep/file && mkdir /new && rm /fifo && cat /top /etc/deep/file /dev/null")))
	for _, writable := range []bool{true, false} {
		require.Equal(t, "top\ndeep\n", h.Output(inRoot("tiny", writable, "cat /top /etc/deep/file && ! [ -e /new ]")))
	}
	entries, _ := os.ReadDir(dir)
	require.Len(t, entries, 4, "the directory was modified")

	script := "touch /new /etc/new /usr/new && echo >> /etc/hosts && ! [ -e /etc/shadow ]"
	if os.Geteuid() == 0 { // an ordinary user cannot be given root's files, even as copies
		script += " && touch /usr/lib/new && rm /usr/bin/yes"
	}
	h.Output(inRoot("", true, script))
	h.Output(inRoot("", true, "! [ -e /usr/new ] && [ -e /usr/bin/yes ]"))
	require.NoFileExists(t, "/usr/new")
}

func TestDevicesOfARootAreDead(t *testing.T) {
	needRoot(t)
	t.Parallel()
	dir := tinyRoot(t)
	for _, name := range []string{"/zero", "/etc/zero"} {
		require.NoError(t, unix.Mknod(dir+name, unix.S_IFCHR|0o444, int(unix.Mkdev(1, 5))))
	}
	h := enclose(t, linux.Config{Roots: map[string]string{"tiny": dir}})
	for _, writable := range []bool{true, false} {
		h.Output(inRoot("tiny", writable, "head -c1 /dev/zero && ! head -c1 /zero && ! head -c1 /etc/zero"))
	}
}
