package images

import (
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/client"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func TestAWritableRootWithLargeInodeNumbersIsRefused(t *testing.T) {
	config, root := workers(1, 2), t.TempDir()
	require.NoError(t, unix.Mount("root", root, "tmpfs", 0, "mode=755"))
	t.Cleanup(func() { _ = unix.Unmount(root, unix.MNT_DETACH) })
	program, err := os.ReadFile("/bin/busybox")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(root+"/echo", program, 0o755))
	config.Roots = []string{"memory=" + root}
	l := start(t, config)

	req := &apiv1.CreateRequest{Root: "memory", Command: []string{"/echo", "read-only"}}
	require.Equal(t, "read-only\n", l.output(t, req))
	req.WritableRoot = true
	_, err = l.Create(t.Context(), req)
	require.ErrorIs(t, err, client.ErrBadRequest)
	require.ErrorContains(t, err, "a root on ext4")

	var usr unix.Statfs_t
	require.NoError(t, unix.Statfs("/usr", &usr))
	if usr.Type == unix.EXT4_SUPER_MAGIC {
		number := l.output(t, &apiv1.CreateRequest{WritableRoot: true, Command: []string{"stat", "-c", "%i", "/usr/bin/stat"}})
		_, err = strconv.ParseUint(strings.TrimSpace(number), 10, 53)
		require.NoError(t, err)
	}
}
