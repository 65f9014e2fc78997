package imagetest

import (
	"archive/tar"
	"bytes"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/static"
	"github.com/google/go-containerregistry/pkg/v1/types"
	"github.com/klauspost/compress/gzip"
)

// An Entry is one member of a layer.
type Entry struct {
	tar.Header
	Content string
}

// File returns a regular file that root owns.
func File(name string, mode int64, content string) Entry {
	return Entry{tar.Header{Typeflag: tar.TypeReg, Name: name, Mode: mode, Size: int64(len(content))}, content}
}

// Dir returns a directory that root owns.
func Dir(name string, mode int64) Entry {
	return Entry{Header: tar.Header{Typeflag: tar.TypeDir, Name: name, Mode: mode}}
}

// Symlink returns a symbolic link.
func Symlink(name, target string) Entry {
	return Entry{Header: tar.Header{Typeflag: tar.TypeSymlink, Name: name, Linkname: target, Mode: 0o777}}
}

// HardLink returns another name for a file.
func HardLink(name, target string) Entry {
	return Entry{Header: tar.Header{Typeflag: tar.TypeLink, Name: name, Linkname: target}}
}

// Layer returns a gzipped tar archive. It panics on an entry that no archive could hold.
func Layer(entries ...Entry) []byte {
	var layer bytes.Buffer
	must(writeLayer(&layer, slices.Values(entries)))
	return layer.Bytes()
}

func writeLayer(to io.Writer, entries iter.Seq[Entry]) error {
	zipped, _ := gzip.NewWriterLevel(to, gzip.BestSpeed)
	archive := tar.NewWriter(zipped)
	for entry := range entries {
		if err := archive.WriteHeader(&entry.Header); err != nil {
			return err
		}
		if _, err := io.WriteString(archive, entry.Content); err != nil {
			return err
		}
	}
	return errors.Join(archive.Close(), zipped.Close())
}

// Image returns an image of some layers, lowest first. They may be any bytes at all.
func Image(config v1.Config, layers ...[]byte) v1.Image {
	image, err := mutate.ConfigFile(mutate.MediaType(empty.Image, types.OCIManifestSchema1),
		&v1.ConfigFile{OS: "linux", Architecture: runtime.GOARCH, Config: config, RootFS: v1.RootFS{Type: "layers"}})
	must(err)
	for _, layer := range layers {
		image, err = mutate.AppendLayers(image, static.NewLayer(layer, types.OCILayer))
		must(err)
	}
	return mutate.ConfigMediaType(image, types.OCIConfigJSON)
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}

// Busybox returns a layer with this machine's static busybox, and a hard link to it for each of its commands.
var Busybox = sync.OnceValues(func() ([]byte, error) {
	program, err := os.ReadFile("/bin/busybox")
	if err != nil {
		return nil, fmt.Errorf("install busybox-static: %w", err)
	}
	commands, err := exec.Command("/bin/busybox", "--list").Output()
	entries := []Entry{File("bin/busybox", 0o755, string(program))}
	for command := range strings.FieldsSeq(string(commands)) {
		if command != "busybox" {
			entries = append(entries, HardLink("bin/"+command, "bin/busybox"))
		}
	}
	return Layer(entries...), err
})

// Debian returns a layer with a small Debian, which scripts/debian-image describes. The first time, that
// takes about a minute, and root.
var Debian = sync.OnceValues(func() ([]byte, error) {
	top, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}").Output()
	if err != nil {
		return nil, fmt.Errorf("find the repository: %w", err)
	}
	dir := strings.TrimSpace(string(top))
	if out, err := exec.Command("make", "-C", dir, "debian-image").CombinedOutput(); err != nil {
		return nil, fmt.Errorf("make debian-image: %w\n%s", err, out)
	}
	return os.ReadFile(filepath.Join(dir, ".tools", "debian.tar.gz"))
})
