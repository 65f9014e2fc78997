package images

import (
	"strings"
	"testing"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/lab/imagetest"
	"github.com/swarmbox/swarmbox/internal/rpc"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func TestWritesInAnImage(t *testing.T) {
	l := start(t, workers(1, 4))
	owned := imagetest.File("srv/owned", 0o664, "old")
	owned.Uid, owned.Gid = 1234, 77
	image := l.push(t, "files:v1", v1.Config{}, busybox(t),
		imagetest.Layer(imagetest.Dir("srv", 0o777), owned, imagetest.File("large", 0o666, strings.Repeat("x", 20<<20))))

	t.Run("a file keeps its owner, and its content if the write fails", func(t *testing.T) {
		s := l.open(t, &apiv1.CreateRequest{Image: image, DiskMib: 16})
		const describe = "ls -A /srv; stat -c '%u %g %a' /srv/owned; head -c 100 /srv/owned"
		require.ErrorIs(t, s.WriteFile(t.Context(), s.id, &apiv1.File{Path: "/srv/owned", Content: make([]byte, 20<<20)}), client.ErrBadRequest)
		require.Equal(t, "owned\n1234 77 664\nold", s.sh(describe))
		require.NoError(t, s.WriteFile(t.Context(), s.id, &apiv1.File{Path: "/srv/owned", Content: []byte("new")}))
		require.Equal(t, "owned\n1234 77 664\nnew", s.sh(describe))
		for _, path := range []string{"/large", "/etc/hosts"} { // the first would not fit the disk
			require.NoError(t, s.WriteFile(t.Context(), s.id, &apiv1.File{Path: path, Content: []byte("new")}))
			require.Equal(t, "new", s.sh("cat "+path))
		}
	})

	t.Run("another user's file is overwritten though its old content would not fit", func(t *testing.T) {
		s := l.open(t, &apiv1.CreateRequest{Image: image, DiskMib: 16, User: "1234"})
		require.NoError(t, s.WriteFile(t.Context(), s.id, &apiv1.File{Path: "/large", Content: []byte("new")}))
		require.Equal(t, "new", s.sh("cat /large"))
	})

	t.Run("permissions that are refused leave the file", func(t *testing.T) {
		conn := rpc.Network{}.DialPublic(strings.TrimPrefix(l.cluster.URLs()[0], "http://"))
		defer conn.Close()
		s := l.open(t, &apiv1.CreateRequest{Image: image, DiskMib: 16, User: "1234:77"})
		s.sh("cd /srv; umask 22; echo old >alone; echo old >linked; ln linked twin")
		for _, path := range []string{"/srv/alone", "/srv/linked"} {
			for _, c := range []struct {
				uid  uint32
				code apiv1.Error_Code
				want string
			}{{0, apiv1.Error_forbidden, "644\nold\n"}, {1234, 0, "600\nnew"}} {
				_, err := apiv1.NewSwarmboxClient(conn).WriteFile(t.Context(), &apiv1.WriteFileRequest{
					Id: s.id, File: &apiv1.File{Path: path, Content: []byte("new")}, Permissions: &apiv1.Permissions{Mode: 0o600, Uid: c.uid, Gid: 77},
				})
				require.Equal(t, c.code, apiv1.ErrorOf(err).GetCode(), "%v", err)
				require.Equal(t, c.want, s.sh("stat -c %a "+path+"; cat "+path))
			}
		}
	})

	t.Run("a write past ulimit -f is the program's own failure", func(t *testing.T) {
		const killedBySIGXFSZ = 153
		require.EqualValues(t, killedBySIGXFSZ, l.run(t, shell(image, "ulimit -f 8; head -c 100000 /dev/zero >/answer")).ExitCode)
	})
}
