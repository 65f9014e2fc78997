package convert

import (
	"archive/tar"
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/images"
	. "github.com/swarmbox/swarmbox/internal/lab/imagetest"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

type memorySpool struct{ bytes.Buffer }

func (s *memorySpool) ReadAt(p []byte, offset int64) (int, error) {
	return bytes.NewReader(s.Bytes()).ReadAt(p, offset)
}

// A stack is the layers of an image.
type stack struct {
	nodev1.ImageManifest
	files []*memorySpool
}

func (s *stack) add(maxBytes int64, write func(*LayerWriter) error, close func(*LayerWriter) (*nodev1.ImageLayer, error)) error {
	file := &memorySpool{}
	writer := NewLayerWriter(file, maxBytes)
	if err := write(writer); err != nil {
		return err
	}
	layer, err := close(writer)
	s.Layers, s.files = append(s.Layers, layer), append(s.files, file)
	return err
}

func (s *stack) disk() (*images.Disk, error) {
	tree := New()
	err := tree.Compose(&s.ImageManifest, func(i int) ([]byte, images.Blob, error) {
		index, err := images.ReadIndex(s.files[i], s.Layers[i])
		return index.Entries, images.Blob{Chunks: index.Chunks, File: s.files[i]}, err
	})
	if err != nil {
		return nil, err
	}
	return tree.Disk(&memorySpool{})
}

func convert(t testing.TB, maxBytes int64, layers ...[]byte) (*stack, error) {
	s := &stack{}
	for _, layer := range layers {
		if err := s.add(maxBytes, func(l *LayerWriter) error { return l.AddArchive(t.Context(), bytes.NewReader(layer)) }, (*LayerWriter).Close); err != nil {
			return nil, err
		}
	}
	_, err := s.disk()
	return s, err
}

// writeDisk leaves holes for zeros, since a disk is mostly gaps.
func writeDisk(t *testing.T, image *stack, path string) {
	disk, err := image.disk()
	require.NoError(t, err)
	file, err := os.Create(path)
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, file.Truncate(disk.Bytes()))
	var block [blockBytes]byte
	for at := int64(0); at < disk.Bytes() && err == nil; at += blockBytes {
		if _, err = disk.ReadAt(block[:], at); err == nil && block != [blockBytes]byte{} {
			_, err = file.WriteAt(block[:], at)
		}
	}
	require.NoError(t, err)
}

// mount has erofs-utils check the filesystem, and the kernel mount it.
func mount(t *testing.T, layers ...[]byte) string {
	image, err := convert(t, 1<<30, layers...)
	require.NoError(t, err)
	return image.mount(t)
}

func (s *stack) mount(t *testing.T) string {
	file, dir := filepath.Join(t.TempDir(), "image"), t.TempDir()
	writeDisk(t, s, file)
	for _, command := range [][]string{{"fsck.erofs", "--extract", file}, {"mount", "-t", "erofs", "-o", "loop,ro,nosuid", file, dir}} {
		out, err := exec.Command(command[0], command[1:]...).CombinedOutput()
		require.NoError(t, err, "%s", out)
	}
	t.Cleanup(func() { require.NoError(t, syscall.Unmount(dir, syscall.MNT_DETACH)) })
	return dir
}

// list describes all that is in a directory, but for what Finish adds.
func list(t *testing.T, dir string, describe func(path string, info fs.FileInfo) string) map[string]string {
	found := map[string]string{}
	require.NoError(t, filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		name := strings.TrimPrefix(path, dir)
		switch name {
		case "/dev", "/proc", "/sys":
			return filepath.SkipDir
		case "", "/etc", "/mnt", "/tmp", "/etc/hosts", "/etc/hostname", "/etc/resolv.conf", "/etc/mtab", "/.dockerenv":
		default:
			found[name[1:]] = describe(path, info)
		}
		return err
	}))
	return found
}

func content(path string, info fs.FileInfo) string {
	if target, err := os.Readlink(path); err == nil {
		return "-> " + target
	}
	if info.IsDir() {
		return "/"
	}
	text, _ := os.ReadFile(path)
	return string(text)
}

func TestLayersAreLaidOverEachOther(t *testing.T) {
	file := func(name, text string) Entry { return File(name, 0o644, text) }
	dir := mount(t,
		Layer(file("deleted", "1"), file("tree/deleted/file", "1"), file("opaque/old", "1"), file("opaque/both/old", "1"),
			file("to-dir", "1"), file("to-file/old", "1"), file("linked", "1"), HardLink("link", "linked"),
			file("usr/lib/old", "1"), Symlink("lib", "usr/lib"), Symlink("absolute", "/lib"), file("again/old", "1")),
		Layer(file(".wh.deleted", ""), file("tree/.wh.deleted", ""), file(".wh.never-there", ""),
			file("opaque/both/new", "2"), file("opaque/.wh..wh..opq", ""), file("opaque/new", "2"),
			Dir("to-dir", 0o755), file("to-file", "2"), file("linked", "2"), file("./absolute/new", "2"), HardLink("/lib/across", "/link"),
			file("same-layer", "2"), file(".wh.same-layer", ""), file(".wh.again", ""), file("again/new", "2")))
	require.Equal(t, map[string]string{
		"tree": "/", "opaque": "/", "opaque/new": "2", "opaque/both": "/", "opaque/both/new": "2", "to-dir": "/", "to-file": "2",
		"linked": "2", "link": "1", "usr": "/", "usr/lib": "/", "usr/lib/old": "1", "usr/lib/new": "2", "usr/lib/across": "1",
		"lib": "-> usr/lib", "absolute": "-> /lib", "same-layer": "2", "again": "/", "again/new": "2",
	}, list(t, dir, content))
}

// Debian has hard links, set-user-ID programs, other owners, long links and directories of many blocks.
func TestDebianIsAsTarWouldUnpackIt(t *testing.T) {
	debian, err := Debian()
	require.NoError(t, err)
	unpacked := t.TempDir()
	untar := exec.Command("tar", "-xz", "--numeric-owner", "--exclude=./dev/*", "-C", unpacked)
	untar.Stdin = bytes.NewReader(debian)
	require.NoError(t, untar.Run())
	describe := func(path string, info fs.FileInfo) string {
		stat := info.Sys().(*syscall.Stat_t)
		return fmt.Sprint(info.Mode(), stat.Uid, stat.Gid, stat.Nlink, info.ModTime().UnixNano(), content(path, info))
	}
	want, got := list(t, unpacked, describe), list(t, mount(t, debian), describe)
	require.Len(t, got, len(want))
	for name := range want {
		require.True(t, want[name] == got[name], name)
	}
}

func TestEveryNameOfALargeDirectoryIsFound(t *testing.T) {
	var entries []Entry
	for i := range 3000 { // some sort before "."
		name := fmt.Sprintf("%c%d%s", "!+.A_z\xc3"[i%7:][0], i, strings.Repeat("x", i%240))
		entries = append(entries, File("many/"+name, 0o644, strings.Repeat("y", i*3)))
	}
	dir := mount(t, Layer(entries...))
	for _, entry := range entries {
		text, err := os.ReadFile(filepath.Join(dir, entry.Name))
		require.NoError(t, err)
		require.True(t, entry.Content == string(text), entry.Name)
	}
}

func TestEveryCompressionGivesTheSameBytes(t *testing.T) {
	file := File("a/b", 0o4755, "text")
	file.ModTime = time.Unix(1e9, 0)
	zipped := Layer(file, File("c", 0, ""))
	reader, err := gzip.NewReader(bytes.NewReader(zipped))
	require.NoError(t, err)
	plain, err := io.ReadAll(reader)
	require.NoError(t, err)
	want, err := convert(t, 1<<20, zipped)
	require.NoError(t, err)
	encoder, _ := zstd.NewWriter(nil)
	for _, layer := range [][]byte{plain, encoder.EncodeAll(plain, nil), encoder.EncodeAll(plain, []byte("\x50\x2a\x4d\x18\x01\x00\x00\x00x"))} {
		got, err := convert(t, 1<<20, nil, layer)
		require.NoError(t, err)
		require.Equal(t, want.files[0].Bytes(), got.files[1].Bytes())
	}
}

func withAttribute(entry Entry, name, value string) Entry {
	entry.PAXRecords = map[string]string{paxAttribute + name: value}
	return entry
}

func TestAttributesThatAProgramCanSeeAreKept(t *testing.T) {
	const mayBind = "\x01\x00\x00\x02\x00\x04\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00"
	want := map[string]string{"security.capability": mayBind}
	many, high := File("many", 0o755, "x"), File("high", 0o644, "")
	many.PAXRecords, high.Uid = map[string]string{paxAttribute + "trusted.overlay.opaque": "y"}, 70_000
	for i := range 60 {
		want[fmt.Sprint("user.a", i)] = strings.Repeat("v", 1+i)
	}
	for name, value := range want {
		many.PAXRecords[paxAttribute+name] = value
	}
	dir := mount(t, Layer(many, high, withAttribute(Dir("d", 0o755), "user.old", "1")),
		Layer(File("high", 0o644, "now root's"), withAttribute(Dir("d", 0o755), "user.new", "2")))
	attributes := func(name string) map[string]string {
		found, buffer := map[string]string{}, make([]byte, 4096)
		n, err := syscall.Listxattr(dir+name, buffer)
		require.NoError(t, err)
		for key := range strings.FieldsFuncSeq(string(buffer[:n]), func(r rune) bool { return r == 0 }) {
			n, err := syscall.Getxattr(dir+name, key, buffer)
			require.NoError(t, err)
			found[key] = string(buffer[:n])
		}
		return found
	}
	require.Equal(t, want, attributes("/many"))
	require.Equal(t, map[string]string{"user.new": "2"}, attributes("/d"))
	require.Empty(t, attributes("/high"))
}

func TestOwnersAbove65535BecomeNobody(t *testing.T) {
	listFor := func(id string) string { // the owner, that user, the group, the mask and others
		const none = "\xff\xff\xff\xff"
		return "\x02\x00\x00\x00\x01\x00\x06\x00" + none + "\x02\x00\x04\x00" + id + "\x04\x00\x04\x00" + none + "\x10\x00\x04\x00" + none + "\x20\x00\x04\x00" + none
	}
	file := withAttribute(File("f", 0o644, ""), accessList, listFor("\x00\x00\x01\x00"))
	file.Uid, file.Gid = 1<<32, 65535
	name := mount(t, Layer(file)) + "/f"
	var status syscall.Stat_t
	require.NoError(t, syscall.Stat(name, &status))
	require.Equal(t, [2]uint32{65534, 65535}, [2]uint32{status.Uid, status.Gid})
	list := make([]byte, 100)
	size, err := syscall.Getxattr(name, accessList, list)
	require.NoError(t, err)
	require.Equal(t, listFor("\xfe\xff\x00\x00"), string(list[:size]))
}

func TestAnExactLayerHasRenamesHolesAndAnyName(t *testing.T) {
	file := func(name, text string) Entry { return File(name, 0o644, text) }
	image, err := convert(t, 1<<20, Layer(file("a/in/1", "1"), file("a/2", "2"), file("b/3", "3")))
	require.NoError(t, err)
	const sparseBytes, dataAt = 200<<20 + 5, 100 << 20
	require.NoError(t, image.add(1<<20, func(l *LayerWriter) error {
		add := func(name string, size, at int64) error {
			return l.AddExact(&tar.Header{Name: name, Typeflag: tar.TypeReg, Mode: 0o644, Size: size}, []Extent{{at, 4}}, strings.NewReader("data"))
		}
		return errors.Join(l.Move("b", "/a"), l.Remove("b/in"), l.Move("a", "/b"), l.Move("out", "/a/in"),
			add(".wh.out", 4, 0), add("etc/hosts", 4, 0), add("sparse", sparseBytes, dataAt))
	}, (*LayerWriter).CloseUnique))
	dir := image.mount(t)
	got := list(t, dir, content)
	require.Len(t, got["sparse"], sparseBytes)
	require.Equal(t, []int{dataAt, sparseBytes - 4}, []int{strings.Index(got["sparse"], "data"), strings.Count(got["sparse"], "\x00")})
	delete(got, "sparse")
	require.Equal(t, map[string]string{"a": "/", "a/3": "3", "b": "/", "b/2": "2", "out": "/", "out/1": "1", ".wh.out": "data"}, got)
	hosts, _ := os.ReadFile(dir + "/etc/hosts")
	require.Equal(t, "data", string(hosts))
}

func BenchmarkCompose30000Files(b *testing.B) {
	var entries []Entry
	for i := range 30_000 {
		entries = append(entries, File(fmt.Sprintf("usr/lib/python3/package%d/part%d/module_%d.py", i/300, i/10, i), 0o644, fmt.Sprint(i)))
	}
	for _, depth := range []int{1, 100} {
		image, err := convert(b, 1<<30, append([][]byte{Layer(entries...)}, slices.Repeat([][]byte{Layer(entries[:3]...)}, depth)...)...)
		require.NoError(b, err)
		b.Run(fmt.Sprint(depth), func(b *testing.B) {
			for b.Loop() {
				_, _ = image.disk()
			}
		})
	}
}

func TestLimits(t *testing.T) {
	var links, small []Entry
	for i := range 300 {
		links = append(links, Dir(fmt.Sprintf("l%d/d", i), 0o755), Symlink(fmt.Sprint("l", i+1), fmt.Sprintf("l%d/d", i)))
		small = append(small, File(fmt.Sprint(i), 0o644, "x"))
	}
	deep := []Entry{Dir(strings.Repeat("d/", 200), 0o755), Symlink("l", strings.Repeat("d/", 200)), Dir("l/"+strings.Repeat("d/", 200), 0o755)}
	for want, entries := range map[string][]Entry{
		"directories deep":     deep,
		"too many levels":      links,
		"too large":            small, // each takes a block
		"longer than 255":      {File(strings.Repeat("n", 256), 0o644, "")},
		"not a directory":      {File("f", 0o644, ""), File("f/g", 0o644, "")},
		"must be a directory":  {Symlink(".", "/")},
		"empty or too long":    {Symlink("l", strings.Repeat("n/", 2048))},
		"not a file":           {Dir("d", 0o755), HardLink("l", "d")},
		"leads out":            {HardLink("l", "a/../../b")},
		"take over 4000":       {withAttribute(File("f", 0o644, ""), "user.large", strings.Repeat("v", 4000))},
		"are not supported":    {{Header: tar.Header{Name: "x", Typeflag: 'Z'}}},
		"/etc: not a director": {File("etc", 0o644, "")},
	} {
		_, err := convert(t, 1<<20, Layer(entries...))
		require.ErrorContains(t, err, want)
	}
}

func TestLayersThatAreMadeToBeSlowAreRefused(t *testing.T) {
	slow := Layer(append([]Entry{Symlink("l", strings.Repeat("./", 2000))}, slices.Repeat([]Entry{File(strings.Repeat("l/", 39)+".wh.x", 0, "")}, 1000)...)...)
	_, err := convert(t, 1<<20, slow)
	require.ErrorContains(t, err, "too many links")
}

func TestATreeTakesNoMoreMemoryThanItCounts(t *testing.T) {
	liveBytes := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	tree, before := New(), liveBytes()
	for i := range 200 {
		_, err := tree.directory(fmt.Sprint(i, strings.Repeat("/a", 250)), true)
		require.NoError(t, err)
	}
	require.Less(t, liveBytes()-before, tree.treeBytes)
	runtime.KeepAlive(tree)
}

func FuzzConvert(f *testing.F) {
	zipped, _ := gzip.NewReader(bytes.NewReader(Layer(File("a/b", 0o644, "x"), Symlink("c", "a"), HardLink("c/d", "a/b"), File("a/.wh.b", 0, ""))))
	seed, _ := io.ReadAll(zipped)
	f.Add(seed, seed)
	f.Fuzz(func(t *testing.T, lower, upper []byte) { _, _ = convert(t, 1<<20, lower, upper) })
}

func TestOnlyFilesThatStillHaveANameCountTowardsTheLimit(t *testing.T) {
	generations := func(dirOf func(generation int) string) error {
		s := &stack{}
		for generation := range 10 {
			require.NoError(t, s.add(1<<30, func(l *LayerWriter) error {
				dir := dirOf(generation)
				err := errors.Join(l.Remove(dir), l.AddExact(&tar.Header{Name: dir + "/first", Typeflag: tar.TypeSymlink, Linkname: strings.Repeat("x", 4000)}, nil, nil))
				for i := 0; i < 16_000 && err == nil; i++ {
					err = l.AddExact(&tar.Header{Name: fmt.Sprint(dir, "/", i), Typeflag: tar.TypeLink, Linkname: dir + "/first"}, nil, nil)
				}
				return err
			}, (*LayerWriter).CloseUnique))
		}
		_, err := s.disk()
		return err
	}
	require.NoError(t, generations(func(int) string { return "tree" }))
	require.ErrorContains(t, generations(func(generation int) string { return fmt.Sprint("tree", generation) }), "too many files")
}
