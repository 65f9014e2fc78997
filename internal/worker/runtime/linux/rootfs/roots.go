// Package rootfs describes the root filesystems of sandboxes that have no image, and /sys, as recipes for the helper.
package rootfs

import (
	"errors"
	"fmt"
	"hash/maphash"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/hostdir"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/kernel"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/wire"
)

// A Root has a recipe for its read-only template, which the spawner builds once, and one that an
// init follows for a writable copy.
type Root struct {
	// lacksSys says that its view has an empty /sys, and so a third as many mounts.
	lacksSys           bool
	Number             int // among the spawner's templates
	Template, Writable Recipe
	Sweep              sweep
	removals           *removals // nil unless it is named
	View               view      // nil without root
}

// A Recipe is a list of steps for build_root in helper/src/rootfs.c.
type Recipe struct {
	Stage string
	steps []step
}

type step struct {
	kind           stepKind
	path, argument string
}

type stepKind int

const (
	stepEnd stepKind = iota
	stepDirectory
	stepSymlink // the argument is its target
	stepText    // a file; the argument is its content
	stepBind    // the argument is a path of the host, shown read-only
	stepDevice  // the same, for a device
	stepTmpfs   // the argument is its options
	stepOverlay // the argument is a directory of the host, shown with a private upper layer
	stepCopy    // the argument is a file of the host
)

// hostPaths is all that the default root shows of the host. Of /etc it has only what finds programs
// and libraries.
var hostPaths = []string{"/usr", "/bin", "/sbin", "/lib", "/lib32", "/lib64", "/etc/alternatives", "/etc/ld.so.cache"}

// packageSettings are what packages keep in /etc, and their programs in /usr cannot run without. None is a place for secrets.
// They are copied, since a mount costs every start.
var packageSettings = []string{
	"/etc/java*", "/etc/ssl/certs/java", "/etc/ssl/certs/ca-certificates.crt", "/etc/crypto-policies/back-ends", "/etc/maven/m2.conf", "/etc/maven/logging", "/etc/ssl/openssl.cnf",
	"/etc/R/ldpaths", "/etc/R/Renviron", "/etc/R/Makeconf", "/etc/php/*/mods-available", "/etc/php/*/cli/conf.d", "/etc/ocamlfind.conf",
}

// ownDirectories are made for each sandbox, and hide any that a named root has.
var ownDirectories = []string{"/dev", "/proc", "/sys", "/tmp", runtime.WorkDir}

func Default(stage string, slots int, d *hostdir.Dock) *Root {
	var users, groups strings.Builder
	for uid := d.UID(0); uid <= d.UID(slots-1); uid++ {
		fmt.Fprintf(&users, "sandbox:x:%d:%[1]d::%s:/bin/sh\n", uid, runtime.WorkDir)
		fmt.Fprintf(&groups, "sandbox:x:%d:\n", uid)
	}
	describe := func(directories stepKind) Recipe {
		r := Recipe{Stage: stage}
		r.add(stepDirectory, "/", "")
		r.add(stepDirectory, "/etc", "")
		r.add(stepText, "/etc/passwd", "root:x:0:0::/:/bin/sh\nnobody:x:65534:65534::/:/bin/false\n"+users.String())
		r.add(stepText, "/etc/group", "root:x:0:\nnogroup:x:65534:\n"+groups.String())
		r.add(stepText, "/etc/hosts", "127.0.0.1 localhost sandbox\n::1 localhost\n")
		for _, path := range hostPaths {
			r.show(path, path, directories)
		}
		r.copySettings()
		r.addOwnDirectories()
		r.addDevices()
		return r
	}
	return &Root{Template: describe(stepBind), Writable: describe(stepOverlay)}
}

// Named binds each entry of dir in turn, so that dir needs no mount points.
func Named(stage, dir string) (*Root, error) {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	template := Recipe{Stage: stage}
	template.add(stepDirectory, "/", "")
	for _, entry := range entries {
		if at := "/" + entry.Name(); !slices.Contains(ownDirectories, at) {
			template.show(dir+at, at, stepBind)
		}
	}
	template.addOwnDirectories()
	template.addDevices()

	writable := Recipe{Stage: stage}
	writable.add(stepOverlay, "/", dir)
	writable.addOwnDirectories()
	writable.add(stepTmpfs, "/dev", "mode=755,size=4k,nr_inodes=64")
	writable.addDevices()
	return &Root{Template: template, Writable: writable, lacksSys: !needsSys(dir), removals: &removals{dir: dir, seed: maphash.MakeSeed()}}, nil
}

// needsSys is false of a root that has only static programs, and no place for /sys. Java and Python read their limits there.
func needsSys(dir string) bool {
	return slices.ContainsFunc([]string{"/sys", "/usr", "/lib", "/lib64"}, func(name string) bool { return kernel.IsDirectory(dir + name) })
}

func (r *Recipe) add(kind stepKind, at, argument string) {
	r.steps = append(r.steps, step{kind, path.Join("root", at), argument})
}

// show adds a path of the host, if it exists.
func (r *Recipe) show(source, at string, directories stepKind) {
	if target, err := os.Readlink(source); err == nil {
		r.add(stepSymlink, at, target)
	} else if info, err := os.Stat(source); err == nil && info.IsDir() {
		r.add(directories, at, source)
	} else if err == nil {
		r.add(stepBind, at, source)
	}
}

// copySettings takes only what every user of the host may read.
func (r *Recipe) copySettings() {
	visit := func(name string, _ fs.DirEntry, _ error) error {
		const readable, listable = 0o004, 0o005
		switch info, err := os.Stat(name); {
		case err != nil:
		case info.IsDir() && info.Mode()&listable != listable:
			return fs.SkipDir
		case info.Mode().IsRegular() && info.Mode()&readable != 0:
			r.addDirectories(path.Dir(name))
			r.add(stepCopy, name, name)
		}
		return nil
	}
	for _, pattern := range packageSettings {
		names, _ := filepath.Glob(pattern) // the patterns are sound
		for _, name := range names {
			_ = filepath.WalkDir(name, visit) // which never fails
		}
	}
}

// addDirectories adds a directory and those above it.
func (r *Recipe) addDirectories(at string) {
	if at != "/" {
		r.addDirectories(path.Dir(at))
	}
	if !slices.ContainsFunc(r.steps, func(s step) bool { return s.at() == at }) {
		r.add(stepDirectory, at, "")
	}
}

func (r *Recipe) addOwnDirectories() {
	for _, dir := range ownDirectories {
		r.add(stepDirectory, dir, "")
	}
	if os.Geteuid() != 0 {
		// In a user namespace the kernel mounts a /proc only if one is there already. The
		// sandbox's own covers this, and it cannot unmount that.
		r.add(stepBind, "/proc", "/proc")
	}
}

func (r *Recipe) addDevices() {
	for _, device := range []string{"/dev/null", "/dev/zero", "/dev/full", "/dev/random", "/dev/urandom"} {
		r.add(stepDevice, device, device)
	}
	r.add(stepDirectory, "/dev/shm", "")
	r.add(stepDirectory, "/dev/pts", "")
	r.add(stepSymlink, "/dev/ptmx", "pts/ptmx")
	r.add(stepSymlink, "/dev/fd", "/proc/self/fd")
	for fd, name := range []string{"stdin", "stdout", "stderr"} {
		r.add(stepSymlink, "/dev/"+name, fmt.Sprint("/proc/self/fd/", fd))
	}
}

// Overlays has the host's directory for each path at which the recipe mounts an overlay.
func (r Recipe) Overlays() map[string]string {
	found := map[string]string{}
	for _, s := range r.steps {
		if s.kind == stepOverlay {
			found[s.at()] = s.argument
		}
	}
	return found
}

// at is the step's path as a sandbox sees it.
func (s step) at() string { return path.Join("/", strings.TrimPrefix(s.path, "root")) }

func WriteRecipe(q *wire.Request, r Recipe) {
	q.Text(r.Stage)
	for _, s := range r.steps {
		q.Number(int64(s.kind))
		q.Text(s.path)
		q.Text(s.argument)
	}
	q.Number(int64(stepEnd))
}

// Describe returns the default root, whose name is empty, and those whose directories are named.
func Describe(workerDir string, dirs map[string]string, slots int, lean bool, d *hostdir.Dock) (map[string]*Root, error) {
	stage := filepath.Join(workerDir, hostdir.StageName)
	roots := map[string]*Root{"": Default(stage, slots, d)}
	// Without root an overlay can show no device. Lean sandboxes save the memory that its superblock takes.
	private := os.Geteuid() == 0 && !lean
	if private {
		if err := roots[""].MakeDefaultPrivate(workerDir); err != nil {
			return nil, err
		}
	}
	for i, name := range slices.Sorted(maps.Keys(dirs)) {
		if name == "" {
			return nil, errors.New("a root must have a name")
		}
		dir, err := filepath.Abs(dirs[name])
		if err != nil {
			return nil, err
		}
		named, err := Named(stage, dir)
		if err == nil && private {
			err = named.MakeNamedPrivate(workerDir, dir)
		}
		if err != nil {
			return nil, fmt.Errorf("root %s: %w", name, err)
		}
		named.Number, roots[name] = i+1, named
	}
	if lean {
		for _, r := range roots {
			if err := r.WatchTemplate(); err != nil {
				return nil, err
			}
		}
	}
	return roots, nil
}
