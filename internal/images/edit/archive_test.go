package edit

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/ulikunitz/xz"
	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/images/convert"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func archiveOf(t testing.TB, headers ...*tar.Header) []byte {
	var archive bytes.Buffer
	writer := tar.NewWriter(&archive)
	for _, header := range headers {
		require.NoError(t, writer.WriteHeader(header))
	}
	require.NoError(t, writer.Close())
	return archive.Bytes()
}

// add carries out an ADD of one file, with little effort to spare.
func add(t *testing.T, file []byte, pieces io.Reader) error {
	target, err := NewTarget(t.Context(), convert.New(), convert.NewLayerWriter(io.Discard, 1<<20))
	require.NoError(t, err)
	target.effort.left = 1 << 18
	sum := sha256.Sum256(file)
	source := &apiv1.ContextFile{Path: []byte("/f"), Mode: unix.S_IFREG, Size: int64(len(file)), Sha256: sum[:]}
	return target.Apply(&nodev1.ImageEdit{Destination: "/to/", Unpack: true, Files: []*nodev1.CopiedFile{{Source: source, To: []byte("f"), Named: true}}}, nil, pieces)
}

type failingOnce struct{ err error }

func (f *failingOnce) Read([]byte) (_ int, err error) {
	err, f.err = f.err, io.EOF
	return 0, err
}

func TestAnArchiveThatCouldNotBeReadIsNotTakenForAPlainFile(t *testing.T) {
	archive, outage := archiveOf(t, &tar.Header{Name: "a"}), errors.New("the store is down")
	require.ErrorIs(t, add(t, archive, io.MultiReader(&failingOnce{outage}, bytes.NewReader(archive))), outage)
}

func TestACostlyArchiveIsRefused(t *testing.T) {
	comment := &tar.Header{Typeflag: tar.TypeXGlobalHeader, PAXRecords: map[string]string{"comment": strings.Repeat("a", 1<<19)}}
	for want, archive := range map[error][]byte{
		unix.ENAMETOOLONG: archiveOf(t, &tar.Header{Name: strings.Repeat("a/", 400_000) + "b"}),
		ErrTooMuchWork:    archiveOf(t, slices.Repeat([]*tar.Header{comment}, 20)...),
	} {
		require.ErrorIs(t, add(t, archive, bytes.NewReader(archive)), want)
	}
}

func TestAnArchiveWithAnUnknownFilterIsNotTakenForAPlainFile(t *testing.T) {
	// One empty file, through tar and xz --x86 --lzma2.
	archive, err := base64.StdEncoding.DecodeString("/Td6WFoAAATm1rRGAgEEACEBFgANhjUf4Cf/AE1dADCAM1AYaImDAdzibjQK49LdrelZv/GB/um807oGkhDOoyhtxY" +
		"X1PkEHHvOEehJ+rkvaRNGElSibCREb4KAusVbFPYZUJR8ZttN3PJYAAAAAAPVk3alswcuUAAFpgFAAAAB/NUWWscRn+wIAAAAABFla")
	require.NoError(t, err)
	require.ErrorContains(t, add(t, archive, bytes.NewReader(archive)), "not served")
}

// A collector unpacks what strangers wrote, so nothing may panic.
func FuzzArchive(f *testing.F) {
	plain := archiveOf(f,
		&tar.Header{Name: "d/f"}, &tar.Header{Name: "s", Typeflag: tar.TypeSymlink, Linkname: "/d/.."}, &tar.Header{Name: "s/h", Typeflag: tar.TypeLink, Linkname: "d/f"},
		&tar.Header{Name: "s", Typeflag: tar.TypeDir}, &tar.Header{Name: "d", Typeflag: tar.TypeChar},
	)
	var gzipped, xzipped bytes.Buffer
	xzWriter, err := xz.NewWriter(&xzipped)
	require.NoError(f, err)
	for _, writer := range []io.WriteCloser{gzip.NewWriter(&gzipped), xzWriter} {
		_, _ = writer.Write(plain)
		require.NoError(f, writer.Close())
	}
	f.Add(plain)
	f.Add(gzipped.Bytes())
	f.Add(xzipped.Bytes())
	f.Fuzz(func(t *testing.T, file []byte) {
		require.NotErrorIs(t, add(t, file, bytes.NewReader(file)), ErrChanged)
	})
}
