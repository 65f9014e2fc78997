package images

import (
	"bytes"
	"flag"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/lab/imagetest"
)

var recordBuildKit = flag.Bool("record-buildkit", false, "write testdata/buildkit/*.tree again, with buildctl and the buildkitd at BUILDKIT_HOST")

// describeTree leaves out the base's programs, and what either engine makes for a container.
const describeTree = `cd /; find . -mindepth 1 \( -path ./bin -o -path ./dev -o -path ./proc -o -path ./sys -o -path ./tmp -o -path ./mnt -o -path ./etc -o -path ./.dockerenv \) -prune -o -print | sort | ` +
	`while read -r f; do printf %s "$(stat -c '%A %u:%g %N' "$f")"; [ -L "$f" -o ! -f "$f" ] || printf ' %s [%s]' $(stat -c %h "$f") "$(head -c 300 "$f" | tr -c ' -~' .)"; echo; done`

func sharedContext(t *testing.T, dockerfile string) string {
	twin := imagetest.HardLink("top/twin", "top/f")
	twin.Mode = 0o4711
	archive := imagetest.Layer(imagetest.Dir("top", 0o750), imagetest.File("top/f", 0o4711, "member"), twin,
		imagetest.Symlink("top/link", "/nowhere"), imagetest.File("implied/g", 0o600, "g"))
	dir := newContext(t, dockerfile,
		".dockerignore", "Dockerfile\n.dockerignore\n**/*.log\nhidden\n!hidden/deep/kept\n", "hidden/secret", "s", "hidden/deep/kept", "k",
		"a.txt", "a", "b.txt", "b", ".dot", "dot", "odd/with space", "space", "odd/arr[0].txt", "bracket", "odd/$id", "dollar",
		"docs/x.md", "x", "docs/y.txt", "y", "docs/sub/z.md", "z", "docs/sub/w.txt", "w", "docs/noise.log", "noise",
		"private/key", "key", "private/run", "run", "links/file", "-> ../a.txt", "links/dir", "-> ../docs", "loose", "-> /none", "packed/a.tgz", string(archive))
	modes := map[string]fs.FileMode{"private": 0o700, "key": 0o600, "run": 0o755, "sub": 0o775}
	require.NoError(t, filepath.WalkDir(dir, func(name string, entry fs.DirEntry, err error) error {
		mode, isSet := modes[filepath.Base(name)]
		switch {
		case err != nil || entry.Type() == fs.ModeSymlink:
			return err
		case !isSet && entry.IsDir():
			mode = 0o755
		case !isSet:
			mode = 0o644
		}
		return os.Chmod(name, mode) // whatever the umask
	}))
	return dir
}

// pushStrictBase pushes a base that BuildKit can run too. It needs true digests in the config, and modes on hard links.
func pushStrictBase(t *testing.T, l lab) string {
	program, err := os.ReadFile("/bin/busybox")
	require.NoError(t, err)
	entries := []imagetest.Entry{
		imagetest.File("bin/busybox", 0o755, string(program)), imagetest.File("etc/group", 0o644, "staff:x:9:ann\n"),
		imagetest.File("etc/passwd", 0o644, "root:x:0:0::/root:/bin/sh\nann:x:7:8::/home/ann:/bin/sh\n"),
	}
	for command := range strings.FieldsSeq("sh awk cat chmod chown cp env find head id ln ls mkdir mkfifo sort stat touch tr") {
		entries = append(entries, imagetest.Symlink("bin/"+command, "busybox"))
	}
	packed := imagetest.Layer(entries...)
	layer, err := tarball.LayerFromOpener(func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(packed)), nil })
	require.NoError(t, err)
	image, err := mutate.AppendLayers(imagetest.Image(v1.Config{}), layer)
	require.NoError(t, err)
	name, err := l.registry.Push(t.Context(), "base:strict", image)
	require.NoError(t, err)
	return name
}

func treeFromBuildKit(t *testing.T, base, dockerfile string) []byte {
	dir := sharedContext(t, dockerfile+"USER 0\nSHELL [\"/bin/sh\", \"-c\"]\nRUN mkdir -p /tmp; ("+describeTree+") >/tmp/tree\n")
	out := t.TempDir()
	said, err := exec.CommandContext(t.Context(), "buildctl", "build", "--frontend=dockerfile.v0", "--local=context="+dir, "--local=dockerfile="+dir,
		"--opt=build-arg:BASE="+base, "--opt=build-arg:GIVEN=given", "--output=type=local,dest="+out).CombinedOutput()
	require.NoError(t, err, "%s", said)
	tree, err := os.ReadFile(filepath.Join(out, "tmp/tree"))
	require.NoError(t, err)
	return tree
}

func TestBuildsGiveTheTreesThatBuildKitGave(t *testing.T) {
	w := startWorkshop(t, workers(1, 8))
	w.base = pushStrictBase(t, w.lab)
	names, _ := filepath.Glob("testdata/buildkit/*.Dockerfile")
	require.NotEmpty(t, names)
	for _, name := range names {
		stem := strings.TrimSuffix(name, ".Dockerfile")
		t.Run(filepath.Base(stem), func(t *testing.T) {
			text, err := os.ReadFile(name)
			require.NoError(t, err)
			dockerfile := "ARG GLOBAL=global\n" + onBase + string(text)
			if *recordBuildKit {
				require.NoError(t, os.WriteFile(stem+".tree", treeFromBuildKit(t, w.base, dockerfile), 0o644))
			}
			want, err := os.ReadFile(stem + ".tree")
			require.NoError(t, err)
			image, _ := w.build(t, sharedContext(t, dockerfile), nil)
			describe := shell(image, describeTree)
			describe.User, describe.TimeoutS = "0", patience.Seconds()
			require.Equal(t, string(want), w.output(t, describe))
		})
	}
}
