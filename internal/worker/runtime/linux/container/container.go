// Package container gives a sandbox its image and its scratch disk, and says where its paths lead and whom its calls act as.
package container

import (
	"cmp"
	"context"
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

	"github.com/swarmbox/swarmbox/internal/diskspace"
	"github.com/swarmbox/swarmbox/internal/images/server"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/kernel"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/pool"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/scratch"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/wire"
)

// A container is a sandbox that has an image. This is the worker's side of helper/src/container.c.

// containerEnv is what Docker sets too. HOME is that of the user, which only the sandbox can tell.
var containerEnv = map[string]string{"PATH": defaultEnv["PATH"], "HOSTNAME": "sandbox"}

// Containers is what a worker's containers share.
type Containers struct {
	unable     error    // why it cannot have any
	lacksDisks error    // why it cannot have scratch disks
	images     sync.Map // of *MountedImage, by SHA-256
	Scratch    scratch.Pool
	Forecast   *pool.Forecast
	server     server.Server
}

func (c *Containers) CloseContainers() error {
	c.server.Close()
	return c.Scratch.Close()
}

func (c *Containers) Open(hostDir, dir string, maxLive, maxUnusedDisks int, lean bool) error {
	if err := c.Scratch.Open(hostDir, dir, maxLive, maxUnusedDisks); err != nil {
		return err
	}
	hostStarts, err := kernel.MapShared[atomic.Int64](filepath.Join(hostDir, "starts-in-images"))
	c.Forecast, c.lacksDisks = pool.NewForecast(hostStarts), checkForDisks()
	c.unable = cmp.Or(c.lacksDisks, checkForImages(lean), err)
	return nil
}

func (c *Containers) ShareDisk(account *diskspace.Account) { c.Scratch.Share(account) }

func (c *Containers) ReserveDisk(spec *sandbox.Spec) (release func(), err error) {
	return c.Scratch.Reserve(spec)
}

func checkForDisks() error {
	switch {
	case os.Geteuid() != 0:
		return errors.New("it is not root")
	case unix.Access(scratch.LoopControl, unix.W_OK) != nil:
		return errors.New("it has no " + scratch.LoopControl)
	case unix.Access(scratch.MkfsPath(), unix.X_OK) != nil:
		return errors.New("it has no mkfs.ext4, which is in e2fsprogs")
	}
	return checkForFilesystems("ext4", "overlay")
}

func checkForImages(lean bool) error {
	switch {
	case lean:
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

func (c *Containers) CheckImages() error { return c.unable }

type MountedImage struct {
	*scratch.Volume
	Disk *server.File
}

func (c *Containers) MountImage(source *server.Source) (*server.Mount, error) {
	sum := string(source.Image.Sha256)
	c.Scratch.BeginSpares()
	// This shows that a container can be given all that it needs, before one is accepted.
	if c.Scratch.CountInUse() == 0 {
		disk, err := c.Scratch.Take(sandbox.DefaultDiskMiB, 0)
		if err != nil {
			return nil, err
		}
		c.Scratch.Keep(disk)
	}
	file, err := c.server.Open(source)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	volume, err := scratch.OpenVolume(file.File, "erofs", "ro")
	if err != nil {
		file.Forget()
		return nil, err
	}
	volume.Fetches = file.Waits
	file.IsOn(volume.Device)
	mounted := &MountedImage{volume, file}
	c.images.Store(sum, mounted)
	return &server.Mount{Root: volume.Root, Waits: file.Waits, Failure: file.Failure, Unmount: func() {
		c.images.CompareAndDelete(sum, mounted)
		mounted.Close()
		file.Forget()
	}}, nil
}

type Container struct {
	Pool              *scratch.Pool
	Image             *MountedImage   // nil for a writable root's: see upper.go
	layers            []runtime.Layer // above that, the highest first
	Disk              *scratch.Disk
	Base              *pool.Base // once it has a slot
	Member            *Member    // nil unless it is a group's service
	user              string
	workingDir        string
	imageWaitedBefore time.Duration
	Overlay           *os.File // its root, from when that is mounted until its result is known
}

// ImageRoot returns the root of a sandbox's image, or nil if that is not mounted.
func (c *Containers) ImageRoot(spec *sandbox.Spec) *os.File {
	if mounted, ok := c.images.Load(string(sandbox.PinnedImage(spec).GetFile().GetSha256())); ok {
		return mounted.(*MountedImage).Root
	}
	return nil
}

// NewContainer returns nil for a spec with no image. The container must be closed.
func (c *Containers) NewContainer(spec *sandbox.Spec, stack runtime.Stack, m *Member) (*Container, error) {
	image := sandbox.PinnedImage(spec)
	if image == nil {
		return nil, nil
	}
	mounted, ok := c.images.Load(cmp.Or(string(stack.ImageSHA256), string(image.File.GetSha256())))
	if !ok {
		return nil, errors.New("its image is not mounted")
	}
	disk, err := c.Scratch.TakeFor(spec)
	if err != nil {
		return nil, err
	}
	made := &Container{Pool: &c.Scratch, Image: mounted.(*MountedImage), layers: stack.Layers, Disk: disk, Member: m, user: spec.User, workingDir: image.Config.GetWorkingDir()}
	made.imageWaitedBefore = made.ImageWaited()
	c.Scratch.BeginUse(disk, sandbox.DiskRequestMiB(spec), append(made.keptVolumes(), made.Image.Volume)...)
	return made, nil
}

func (c *Container) Volumes() []*scratch.Volume {
	switch {
	case c == nil:
		return nil
	case c.Image == nil:
		return []*scratch.Volume{c.Disk.Volume}
	case c.Member != nil && c.Member.Disk != nil: // whose stall may hold up a service that it waits for
		return []*scratch.Volume{c.Disk.Volume, c.Image.Volume, c.Member.Disk.Volume}
	}
	return append([]*scratch.Volume{c.Disk.Volume, c.Image.Volume}, c.keptVolumes()...)
}

// CheckDisk fails if a write to the scratch disk has. The program was told that it had succeeded, since it
// reached the page cache, and would read zeros later. On a volatile overlay, fsync only reports such errors.
func (c *Container) CheckDisk() error {
	if c == nil {
		return nil
	}
	if c.Image == nil {
		return c.Disk.CheckMetadata()
	}
	if err := c.Image.Disk.Failure(); err != nil {
		return fmt.Errorf("a read of its image has failed: %w", err)
	}
	for _, l := range c.layers {
		if err := l.Failure(); err != nil {
			return err
		}
	}
	return c.CheckWrites()
}

func (c *Container) CheckWrites() error {
	if c.Overlay == nil {
		return nil
	}
	if err := cmp.Or(c.Overlay.Sync(), c.Disk.CheckMetadata()); err != nil {
		return fmt.Errorf("a write to its scratch disk failed, perhaps because the worker's disk was full: %w", err)
	}
	return nil
}

// ReleaseOverlay lets the kernel take the overlay apart when the init ends.
func (c *Container) ReleaseOverlay() {
	if c != nil {
		c.Overlay.Close()
	}
}

// Close is called once no process of the sandbox is left. Only a disk that is known to be sound is used again.
func (c *Container) Close(sound bool) {
	if c != nil {
		c.ReleaseOverlay()
		c.Base.GiveBack(sound)
		c.Pool.EndUse(c.Disk)
		c.Pool.Give(c.Disk, sound)
	}
}

// takesDetachedLayers says that an overlay's layer need not be in the caller's mount namespace, which saves each start a mount and a wait for the host's lock on them.
var takesDetachedLayers = kernel.IsAtLeast(6, 15)

// Write writes what enter_container reads, after a flag that says whether to call it.
func Write(q *wire.Request, c *Container) error {
	q.Flag(c != nil)
	if err := WriteImage(q, c); err != nil || c == nil || c.Image == nil {
		return err
	}
	return writeMember(q, c.Member)
}

// WriteImage writes what enter_image reads. A spare init's container has none yet.
func WriteImage(q *wire.Request, c *Container) error {
	if c == nil || c.Image == nil {
		return nil
	}
	image, err := c.Image.Mount()
	if err != nil {
		return err
	}
	q.File(image)
	if takesDetachedLayers {
		q.File(kernel.Duplicate(c.Disk.Root))
	} else if disk, err := c.Disk.Mount(); err == nil {
		q.File(disk)
	} else {
		return err
	}
	q.Flag(!takesDetachedLayers)
	q.Text(scratch.Directory)
	q.Text(c.workingDir)
	writeLayers(q, c.layers)
	return nil
}

// The methods below take a nil container for a sandbox that has no image.

// CheckUser refuses a call that names a user where there is only one.
func (c *Container) CheckUser(asked string) error {
	if c == nil && asked != "" {
		return sandbox.BadRequest("user needs a sandbox that has an image")
	}
	return sandbox.CheckUser(asked)
}

// UserFor returns whom a call acts as.
func (c *Container) UserFor(asked string) string {
	if c == nil {
		return ""
	}
	return cmp.Or(asked, c.user)
}

func (c *Container) DefaultEnv() map[string]string {
	if c == nil {
		return defaultEnv
	}
	return containerEnv
}

// Directory returns where a command runs.
func (c *Container) Directory(asked string) string {
	if c == nil {
		return cmp.Or(asked, runtime.WorkDir)
	}
	return c.Locate(cmp.Or(asked, c.workingDir))
}

// Locate makes a container's paths absolute. Its helpers stay in its root, since its working directory can be replaced.
func (c *Container) Locate(name string) string {
	if c == nil || path.IsAbs(name) {
		return name
	}
	return strings.TrimSuffix(c.workingDir, "/") + "/" + name
}

// LeaveBase is called once a spare init has its own copy of the mounts.
func (c *Container) LeaveBase() {
	if c != nil {
		c.Base.GiveBack(true)
	}
}

var defaultEnv = map[string]string{
	"PATH": "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin",
	"HOME": runtime.WorkDir,
	"LANG": "C.UTF-8",
}

// ReadUpper passes on its overlay's upper directory.
func (c *Container) ReadUpper(ctx context.Context, read runtime.FilesReader) error {
	upper, err := os.Open(c.Disk.Path() + "/upper")
	if err != nil {
		return err
	}
	defer upper.Close()
	return read(ctx, upper)
}
