package images

import (
	"bytes"
	"crypto/md5"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/rpc"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// onWrite calls a function before each write.
type onWrite func()

func (do onWrite) Write(p []byte) (int, error) {
	do()
	return len(p), nil
}

func TestFilesOfAnySizeGoBothWays(t *testing.T) {
	l := start(t, workers(1, 2))
	s := l.open(t, &apiv1.CreateRequest{Image: l.busybox(t, "busybox", "note"), MemoryMib: 64, DiskMib: 256})
	content := make([]byte, 101<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content) // it cannot fail
	section := func(size int) *io.SectionReader { return io.NewSectionReader(bytes.NewReader(content), 0, int64(size)) }

	const piece = 1<<20 - 4<<10
	for _, size := range []int{len(content), 0, piece, piece + 1, piece + 4<<20} {
		require.NoError(t, l.Upload(t.Context(), s.id, "/new/file", true, section(size)))
		want := md5.Sum(content[:size])
		require.Equal(t, fmt.Sprintf("%x  -\n", want), s.sh("md5sum </new/file"))
		got := md5.New()
		executable, err := l.Download(t.Context(), s.id, "/new/file", got)
		require.NoError(t, err)
		require.True(t, executable)
		require.Equal(t, want[:], got.Sum(nil), size)
	}

	_, err := l.Download(t.Context(), s.id, "/new/file", onWrite(func() { s.sh("echo more >>/new/file") }))
	require.NoError(t, err)
	_, err = l.Download(t.Context(), s.id, "/new/file", onWrite(func() { s.sh("cp /new/file /other; mv /other /new/file") }))
	require.ErrorIs(t, err, client.ErrConflict)
	require.Error(t, l.Upload(t.Context(), s.id, "/note", false, io.NewSectionReader(section(2*piece), 0, 3*piece)))
	require.ErrorIs(t, l.Upload(t.Context(), s.id, "/note", false, io.NewSectionReader(section(len(content)), 0, 1<<40)), client.ErrBadRequest)

	conn := rpc.Network{}.DialPublic(l.cluster.URLs()[0][len("http://"):])
	defer conn.Close()
	api, staged := apiv1.NewSwarmboxClient(conn), &apiv1.StagedFile{Name: "name", Size: 6}
	stage := func(offset uint64, text string) apiv1.Error_Code {
		_, err := api.StageFile(t.Context(), &apiv1.StageFileRequest{Id: s.id, File: staged, Offset: offset, Content: []byte(text)})
		return apiv1.ErrorOf(err).GetCode()
	}
	write := func(number uint64) apiv1.Error_Code {
		req := &apiv1.WriteFileRequest{Id: s.id, File: &apiv1.File{Path: "/note"}, Staged: staged, Call: &apiv1.CallID{Session: "s", Number: number}}
		_, err := api.WriteFile(t.Context(), req)
		return apiv1.ErrorOf(err).GetCode()
	}
	require.Zero(t, stage(4, "ef"))
	require.Zero(t, stage(0, "ab"))
	require.Zero(t, stage(0, "abc"))
	require.Equal(t, apiv1.Error_bad_request, stage(5, "fg"))
	require.Equal(t, apiv1.Error_conflict, write(1), "it lacks a byte")
	require.Equal(t, "note", s.sh("cat /note"), "no write that failed has touched it")
	require.Zero(t, stage(3, "d"))
	require.Zero(t, write(2))
	require.Zero(t, write(2), "a retry needs no content")
	require.Equal(t, apiv1.Error_conflict, write(3))
	require.Equal(t, "abcdef", s.sh("cat /note"))
}
