package linux

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/images/server"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
)

// A container is a sandbox that has an image. This is the worker's side of helper/src/container.c.

// containerEnv is what Docker sets too. HOME is that of the user, which only the sandbox can tell.
var containerEnv = map[string]string{"PATH": defaultEnv["PATH"], "HOSTNAME": "sandbox"}

// containers is what a worker's containers share.
type containers struct {
	unable     error    // why it cannot have any
	lacksDisks error    // why it cannot have scratch disks
	images     sync.Map // of *mountedImage, by SHA-256
	scratch    scratchPool
	bases      basePool
	forecast   forecast
	server     server.Server
}

func (c *containers) close() error {
	c.bases.close()
	c.server.Close()
	return c.scratch.close()
}

func (r *linuxRuntime) openContainers(config Config) {
	c := &r.containers
	c.scratch.dir, c.scratch.maxLive = config.Dir, config.Slots
	c.scratch.maxFree, c.scratch.inUse = min(config.Slots+spareDisks, int(r.spareFiles.unusedDisks())), map[*container]uint32{}
	c.bases.limit, c.bases.idle = c.scratch.maxFree, map[*slot]*base{}
	c.lacksDisks = r.checkForDisks()
	hostStarts, err := mapShared[atomic.Int64](filepath.Join(r.hostDir, "starts-in-images"))
	c.forecast.hostStarts, c.forecast.began = hostStarts, make(chan struct{}, 1)
	passes, gateErr := mapShared[sharedGate](filepath.Join(r.hostDir, "spares-gate"))
	c.scratch.sparesGate = &gate{shared: passes}
	c.unable = cmp.Or(c.lacksDisks, r.checkForImages(), err, gateErr)
	r.undo = append(r.undo, c.close)
}

func (r *linuxRuntime) checkForDisks() error {
	switch {
	case r.rootless:
		return errors.New("it is not root")
	case unix.Access(loopControl, unix.W_OK) != nil:
		return errors.New("it has no " + loopControl)
	case unix.Access(mkfsPath(), unix.X_OK) != nil:
		return errors.New("it has no mkfs.ext4, which is in e2fsprogs")
	}
	return checkForFilesystems("ext4", "overlay")
}

func (r *linuxRuntime) checkForImages() error {
	switch {
	case r.lean:
		return errors.New("its sandboxes are lean")
	case unix.Access(server.Device, unix.W_OK) != nil:
		return errors.New("it has no " + server.Device)
	}
	return checkForFilesystems("erofs", "fuse")
}

func checkForFilesystems(kinds ...string) error {
	for _, kind := range kinds {
		fd, err := unix.Fsopen(kind, unix.FSOPEN_CLOEXEC)
		if err != nil {
			return fmt.Errorf("its kernel has no %s: %w", kind, err)
		}
		unix.Close(fd)
	}
	return nil
}

func (r *linuxRuntime) CheckImages() error { return r.containers.unable }

type mountedImage struct {
	*volume
	disk *server.File
}

func (r *linuxRuntime) MountImage(source *server.Source) (*server.Mount, error) {
	c, sum := &r.containers, string(source.Image.Sha256)
	c.scratch.beginSpares()
	// This shows that a container can be given all that it needs, before one is accepted.
	if c.scratch.countInUse() == 0 {
		disk, err := c.scratch.take(sandbox.DefaultDiskMiB, 0)
		if err != nil {
			return nil, err
		}
		c.scratch.keep(disk)
	}
	file, err := c.server.Open(source)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	volume, err := openVolume(file.File, "erofs", "ro")
	if err != nil {
		file.Forget()
		return nil, err
	}
	volume.fetches = file.Waits
	file.IsOn(volume.device)
	mounted := &mountedImage{volume, file}
	c.images.Store(sum, mounted)
	return &server.Mount{Root: volume.root, Waits: file.Waits, Failure: file.Failure, Unmount: func() {
		c.images.CompareAndDelete(sum, mounted)
		mounted.close()
		file.Forget()
	}}, nil
}

type container struct {
	pool              *scratchPool
	image             *mountedImage // nil for a writable root's: see upper.go
	disk              *scratchDisk
	bases             *basePool
	base              *base // once it has a slot
	user              string
	workingDir        string
	imageWaitedBefore time.Duration
	overlay           *os.File // its root, from when that is mounted until its result is known
}

// newContainer returns nil for a spec with no image. The container must be closed.
func (c *containers) newContainer(spec *sandbox.Spec) (*container, error) {
	image := sandbox.PinnedImage(spec)
	if image == nil {
		return nil, nil
	}
	mounted, ok := c.images.Load(string(image.File.GetSha256()))
	if !ok {
		return nil, errors.New("its image is not mounted")
	}
	disk, err := c.scratch.takeFor(spec)
	if err != nil {
		return nil, err
	}
	made := &container{pool: &c.scratch, bases: &c.bases, image: mounted.(*mountedImage), disk: disk, user: spec.User, workingDir: image.Config.GetWorkingDir()}
	made.imageWaitedBefore = made.imageWaited()
	c.scratch.beginUse(made, sandbox.DiskRequestMiB(spec))
	return made, nil
}

func (c *container) volumes() []*volume {
	switch {
	case c == nil:
		return nil
	case c.image == nil:
		return []*volume{c.disk.volume}
	}
	return []*volume{c.disk.volume, c.image.volume}
}

// storage has a sandbox's disks, or is nil if it has none.
func (p *process) storage() *container { return cmp.Or(p.container, p.upper) }

// errDiskRefused is for a container whose root could not be made. The kernel mounts no overlay on a scratch
// disk to which a write has failed.
var errDiskRefused = errors.New("make the sandbox's root")

// checkDisk fails if a write to the scratch disk has. The program was told that it had succeeded, since it
// reached the page cache, and would read zeros later. On a volatile overlay, fsync only reports such errors.
func (c *container) checkDisk() error {
	if c == nil {
		return nil
	}
	if c.image == nil {
		return c.disk.checkMetadata()
	}
	if err := c.image.disk.Failure(); err != nil {
		return fmt.Errorf("a read of its image has failed: %w", err)
	}
	return c.checkWrites()
}

func (c *container) checkWrites() error {
	if c.overlay == nil {
		return nil
	}
	if err := cmp.Or(c.overlay.Sync(), c.disk.checkMetadata()); err != nil {
		return fmt.Errorf("a write to its scratch disk failed, perhaps because the worker's disk was full: %w", err)
	}
	return nil
}

// releaseOverlay lets the kernel take the overlay apart when the init ends.
func (c *container) releaseOverlay() {
	if c != nil {
		c.overlay.Close()
	}
}

// close is called once no process of the sandbox is left. Only a disk that is known to be sound is used again.
func (c *container) close(sound bool) {
	if c != nil {
		c.releaseOverlay()
		c.bases.give(c.base, sound)
		c.pool.endUse(c)
		c.pool.give(c.disk, sound)
	}
}

// uidOf returns the host's uid for a sandbox, or for its root if it has an image.
func (p *process) uidOf(b *slot) (uid int64, err error) {
	if p.container == nil {
		return int64(b.uid), nil
	}
	if b.firstID == 0 {
		b.firstID, err = p.enclosure.ids.take(containerIDs)
	}
	return b.firstID, err
}

// takesDetachedLayers says that an overlay's layer need not be in the caller's mount namespace, which saves each start a mount and a wait for the host's lock on them.
var takesDetachedLayers = kernelIsAtLeast(6, 15)

// container writes what enter_container reads, after a flag that says whether to call it.
func (q *request) container(c *container) error {
	q.flag(c != nil)
	return q.image(c)
}

// image writes what enter_image reads. A spare init's container has none yet.
func (q *request) image(c *container) error {
	if c == nil || c.image == nil {
		return nil
	}
	image, err := c.image.mount()
	if err != nil {
		return err
	}
	q.file(image)
	if takesDetachedLayers {
		q.file(duplicate(c.disk.root))
	} else if disk, err := c.disk.mount(); err == nil {
		q.file(disk)
	} else {
		return err
	}
	q.flag(!takesDetachedLayers)
	q.text(scratchDirectory)
	q.text(c.workingDir)
	return nil
}

// The methods below take a nil container for a sandbox that has no image.

// checkUser refuses a call that names a user where there is only one.
func (c *container) checkUser(asked string) error {
	if c == nil && asked != "" {
		return sandbox.BadRequest("user needs a sandbox that has an image")
	}
	return sandbox.CheckUser(asked)
}

// userFor returns whom a call acts as.
func (c *container) userFor(asked string) string {
	if c == nil {
		return ""
	}
	return cmp.Or(asked, c.user)
}

func (c *container) defaultEnv() map[string]string {
	if c == nil {
		return defaultEnv
	}
	return containerEnv
}

// directory returns where a command runs.
func (c *container) directory(asked string) string {
	if c == nil {
		return cmp.Or(asked, runtime.WorkDir)
	}
	return c.locate(cmp.Or(asked, c.workingDir))
}

// locate makes a container's paths absolute. Its helpers stay in its root, since its working directory can be replaced.
func (c *container) locate(name string) string {
	if c == nil || path.IsAbs(name) {
		return name
	}
	return strings.TrimSuffix(c.workingDir, "/") + "/" + name
}
