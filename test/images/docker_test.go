package images

import (
	"os"
	"strings"
	"testing"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/lab/imagetest"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// runtimeProgram returns the command for one of the programs that the runtime's own tests run without an image.
func runtimeProgram(t *testing.T, name string, args ...string) []string {
	var program strings.Builder
	for _, part := range []string{"prelude", name} {
		text, err := os.ReadFile("../../internal/worker/runtime/linux/testdata/" + part + ".py")
		require.NoError(t, err)
		program.Write(text)
	}
	return append([]string{"python3", "-c", program.String()}, args...)
}

func TestWhatPassesUnderDockersDefaultsPasses(t *testing.T) {
	config := workers(1, 8)
	config.PermitNetwork = []string{"localhost:9"}
	l := start(t, config)
	debian, err := imagetest.Debian()
	require.NoError(t, err)
	image := l.push(t, "debian:test", v1.Config{WorkingDir: "/tmp"}, debian)

	for name, args := range map[string][]string{"size": {"512", "1000"}, "transfers": {"/bin/bash"}, "online": {"192.0.2.9"}, "i386": nil} {
		for _, user := range []string{"agent", "root"} {
			t.Run(name+" as "+user, func(t *testing.T) {
				t.Parallel()
				l.output(t, &apiv1.CreateRequest{Image: image, User: user, AllowNetwork: []string{"localhost:9"}, Command: runtimeProgram(t, name, args...)})
			})
		}
	}

	t.Run("root traces no helper", func(t *testing.T) {
		t.Parallel()
		s := l.open(t, &apiv1.CreateRequest{Image: image})
		require.NoError(t, s.WriteFile(t.Context(), s.id, &apiv1.File{Path: "tracing.py", Content: []byte(runtimeProgram(t, "tracing")[2])}))
		s.sh(`python3 tracing.py 1000 >said 2>&1 & until [ -e ready -o -s said ]; do sleep 0.05; done`)
		for _, user := range []string{"root", "agent", "root", "agent"} {
			slow := &apiv1.ExecRequest{Id: s.id, User: user, Command: []string{"true"}, Env: map[string]string{"PATH": strings.Repeat("/no:", 10_000) + "/bin"}}
			_, err := l.Exec(t.Context(), slow, nil, nil)
			require.NoError(t, err)
		}
		require.Empty(t, s.sh(`cat said`))
	})

	t.Run("capabilities and /proc", func(t *testing.T) {
		t.Parallel()
		s := l.open(t, &apiv1.CreateRequest{Image: image})
		const dockers = "CapBnd:\t00000000a80425fb\n"
		require.Equal(t, dockers, s.sh(`grep CapBnd /proc/self/status`))
		s.sh(`cp /bin/echo server; python3 -c '
import os, struct
os.setxattr("server", "security.capability", struct.pack("5I", 0x02000001, 1 << 10 | 1 << 13, 0, 0, 0))'`)
		require.Equal(t, "started\n", s.as("agent", `./server started`))
		require.Equal(t, "named\n", s.sh(`printf named >/proc/$$/comm; cat /proc/$$/comm`))
		s.sh(`mkfifo /dev/log`)
		// Its session's priority is its own, and nothing of the host's can be written.
		s.sh(`test ! -e /proc/1/autogroup || test "$(cat /proc/1/autogroup)" != "$(cat /proc/self/autogroup)"`)
		require.Empty(t, s.sh(`find /proc /sys \( -path '/proc/[0-9]*' -o -path /proc/pressure -o -name ns_last_pid \) -prune -o -type f -writable -print 2>/dev/null || true`))
	})
}

// The list is from moby's daemon/initlayer and daemon/pkg/oci, and runc's libcontainer/rootfs_linux.go.
func TestASandboxHasTheFilesThatDockerAdds(t *testing.T) {
	l := start(t, workers(1, 1))
	layer := imagetest.Layer(imagetest.File("etc/mtab", 0o644, "stale"), ownedBy(7, 8, imagetest.Dir("var/kept", 0o700)), imagetest.Symlink("link", "var"))
	volumes := map[string]struct{}{"/data": {}, "link/new/": {}, "/var/kept": {}, "/bin/sh/no": {}}
	image := l.push(t, "task:v1", v1.Config{Volumes: volumes}, busybox(t), layer)
	const describe = `cd /; stat -c '%A %u:%g %N' .dockerenv data var/* etc/mtab etc/host* etc/resolv.conf dev dev/pts/* $(ls -d dev/* | grep -v core)
hostname -f; [ "$(ls /proc/kcore 2>/dev/null)" = "$(readlink dev/core)" ]`
	const want = `-rwxr-xr-x 0:0 .dockerenv
drwxr-xr-x 0:0 data
drwx------ 7:8 var/kept
drwxr-xr-x 0:0 var/new
lrwxrwxrwx 0:0 'etc/mtab' -> '/proc/mounts'
-rw-r--r-- 0:0 etc/hostname
-rw-r--r-- 0:0 etc/hosts
-rw-r--r-- 0:0 etc/resolv.conf
drwxr-xr-x 0:0 dev
crw-rw-rw- 0:0 dev/pts/ptmx
lrwxrwxrwx 0:0 'dev/fd' -> '/proc/self/fd'
crw-rw-rw- 0:0 dev/full
drwxrwxrwt 0:0 dev/mqueue
crw-rw-rw- 0:0 dev/null
lrwxrwxrwx 0:0 'dev/ptmx' -> 'pts/ptmx'
drwxr-xr-x 0:0 dev/pts
crw-rw-rw- 0:0 dev/random
drwxrwxrwt 0:0 dev/shm
lrwxrwxrwx 0:0 'dev/stderr' -> '/proc/self/fd/2'
lrwxrwxrwx 0:0 'dev/stdin' -> '/proc/self/fd/0'
lrwxrwxrwx 0:0 'dev/stdout' -> '/proc/self/fd/1'
crw-rw-rw- 0:0 dev/tty
crw-rw-rw- 0:0 dev/urandom
crw-rw-rw- 0:0 dev/zero
sandbox
`
	// Root may change them all, and the slot's next sandbox, which may have the same init, sees none of that.
	const spoil = "\nchown 9:9 /dev/null /dev/shm /dev/pts /dev/pts/ptmx; chmod 2700 /dev/null /dev/shm /dev/pts /dev/pts/ptmx"
	for range 4 {
		require.Equal(t, want, l.output(t, shell(image, describe+spoil)))
	}
	s := l.open(t, &apiv1.CreateRequest{Image: image})
	require.Equal(t, want, s.as("7", describe))
	require.Equal(t, "620 7:5\n", s.as("7", `exec 3<>/dev/ptmx; stat -c '%a %u:%g' /dev/pts/0`))
}
