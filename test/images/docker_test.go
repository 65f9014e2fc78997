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
