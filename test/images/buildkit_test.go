package images

import (
	"flag"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/lab/imagetest"
)

var recordBuildKit = flag.Bool("record-buildkit", false, "write testdata/buildkit/*.tree again, with buildctl and the buildkitd at BUILDKIT_HOST")

// describeTree leaves out the base's programs, and what either engine makes for a container.
const describeTree = `cd /; find . -mindepth 1 \( -path ./bin -o -path ./dev -o -path ./proc -o -path ./sys -o -path ./tmp -o -path ./mnt -o -path ./etc \) -prune -o -print | sort | ` +
	`while read -r f; do printf %s "$(stat -c '%A %u:%g %N' "$f")"; [ -L "$f" -o ! -f "$f" ] || printf ' %s [%s]' $(stat -c %h "$f") "$(head -c 300 "$f" | tr -c ' -~' .)"; echo; done`

func sharedContext(t *testing.T, dockerfile string) string {
	archive := imagetest.Layer(imagetest.Dir("top", 0o750), imagetest.File("top/f", 0o4711, "member"), imagetest.HardLink("top/twin", "top/f"),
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
