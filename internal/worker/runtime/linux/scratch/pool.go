// Package scratch makes, reserves and reuses the disks that sandboxes write to, and mounts files on loop devices.
package scratch

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/diskspace"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/hostdir"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/kernel"
)

// A sandbox with an image writes to a scratch disk: an ext4 filesystem of its own, in a sparse file whose size
// is the quota. Making one takes far longer than a start, so some are made ahead, and
// some are used again (reuse.go). See journal/scratch-disks.md.

const (
	// spareDisks are kept ready, from when the worker first has an image. A pool.Forecast asks for more.
	spareDisks = 8
	maxBlanks  = 16
)

// mkfsOptions leave out all that would be written up front. Nothing on a scratch disk outlives a crash.
// There is an inode for each block, so only empty files can run out of those first.
// All the groups are one flexible group, which puts the tables first and the data in order after them.
var mkfsOptions = []string{
	"-q", "-F", "-b", "4096", "-i", "4096", "-I", "256", "-m", "0", "-G", "512",
	"-O", "sparse_super2,^has_journal,^resize_inode", "-E", "lazy_itable_init=1,nodiscard,num_backup_sb=0",
}

// A Disk is one sandbox's ext4 filesystem, or an unused one of its Pool's.
type Disk struct {
	*Volume
	file        *os.File // it has no name
	loop        *os.File // the device, kept open for its errors
	SizeMiB     uint32
	Pool        *Pool
	ReservedMiB uint32 // of its file, from the start
	IsTrimmed   bool   // so it has given that back
	timesKept   int    // guarded by the pool's mu
	borrowers   borrowers

	skippedInodes atomic.Int64 // those below its window
	inodeGoal     *os.File     // the setting that moves that; nil under a read-only /sys
}

// Directory has all of a sandbox's files on the disk. ext4 would spread directories at the top over its groups of blocks.
const Directory = "layers"

// CheckMetadata reports, once, that a write of the filesystem's own blocks has failed. It asks about a range
// beyond the device's end, so that it writes nothing and waits for nothing.
func (d *Disk) CheckMetadata() error { return d.checkMetadata(d.loop) }

func (d *Disk) checkMetadata(device *os.File) error {
	return unix.SyncFileRange(int(device.Fd()), int64(d.SizeMiB)<<20, 1, unix.SYNC_FILE_RANGE_WAIT_BEFORE)
}

func (d *Disk) Path() string {
	return fmt.Sprintf("/proc/self/fd/%d/%s", d.Root.Fd(), Directory)
}

func (d *Disk) close() {
	d.Volume.Close()
	d.inodeGoal.Close()
	d.loop.Close()
	d.file.Close()
	if !d.IsTrimmed {
		d.Pool.ReservedMiB.Add(-int64(d.ReservedMiB))
	}
}

// A Pool is one worker's unused disks.
type Pool struct {
	dir        string
	MaxLive    int
	MaxFree    int
	SparesGate *hostdir.Gate
	busy       sync.WaitGroup // disks that are being made or emptied

	shared atomic.Pointer[diskspace.Account] // nil until Share
	demand *diskspace.Demand
	FullAt atomic.Pointer[time.Time] // when the evictor last found no room to lend

	Statistics  *os.File     // of dir's device
	Reserves    bool         // see canReserve
	reserving   sync.Mutex   // held from a look at the free room until it has been taken
	ReservedMiB atomic.Int64 // by all its disks
	held        sync.Map     // by *sandbox.Spec: the disk that is reserved for it, or nil once its start has taken that

	mu         sync.Mutex
	free       []*Disk // oldest first
	inUse      map[*Disk]diskUse
	ready      int    // how many are to be free, of readyMiB each
	readyMiB   uint32 // 0 until the worker has an image
	restocking bool
	closed     bool
	blanks     map[uint32]func() (blank, error) // by size
}

// Open prepares a pool of disks in dir, for so many sandboxes at once. It keeps at most maxUnused disks that have none.
func (p *Pool) Open(hostDir, dir string, maxLive, maxUnused int) error {
	var disk unix.Statfs_t
	var stat unix.Stat_t
	if err := errors.Join(unix.Statfs(dir, &disk), unix.Stat(dir, &stat)); err != nil {
		return fmt.Errorf("measure the disk of %s: %w", dir, err)
	}
	demand, err := kernel.MapShared[diskspace.Demand](filepath.Join(hostDir, fmt.Sprint("disk-demand-", stat.Dev)))
	if err != nil {
		return err
	}
	passes, err := kernel.MapShared[hostdir.SharedGate](filepath.Join(hostDir, "spares-gate"))
	if err != nil {
		return err
	}
	p.dir, p.MaxLive, p.MaxFree = dir, maxLive, min(maxLive+spareDisks, maxUnused)
	p.demand, p.SparesGate, p.inUse = demand, &hostdir.Gate{Shared: passes}, map[*Disk]diskUse{}
	p.Statistics, p.Reserves = OpenStatistics(stat.Dev), canReserve(dir, &disk)
	return nil
}

// Take prefers a disk that already has so much reserved, and never returns one with more.
func (p *Pool) Take(sizeMiB, reservedMiB uint32) (*Disk, error) {
	defer p.restock()
	for d := p.takeFree(sizeMiB, reservedMiB); d != nil; d = p.takeFree(sizeMiB, reservedMiB) {
		if d.CheckMetadata() == nil {
			return d, nil
		}
		p.Give(d, false)
	}
	return p.make(sizeMiB)
}

// A diskUse is what the sandbox that has a disk has requested, and what lies beneath its files.
type diskUse struct {
	requestMiB uint32
	beneath    []*Volume
}

// BeginUse and EndUse bracket the time for which a sandbox has a disk.
func (p *Pool) BeginUse(d *Disk, requestMiB uint32, beneath ...*Volume) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.inUse[d] = diskUse{requestMiB, beneath}
}

func (p *Pool) EndUse(d *Disk) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.inUse, d)
}

func (p *Pool) CountInUse() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.inUse)
}

// VolumesInUse returns the sandboxes' disks and images.
func (p *Pool) VolumesInUse() map[*Volume]bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	volumes := map[*Volume]bool{}
	for d, use := range p.inUse {
		volumes[d.Volume] = true
		for _, v := range use.beneath {
			volumes[v] = true
		}
	}
	return volumes
}

// RoomMiB is what sandboxes' requests may add up to: the free room on the host's disk, that of unused layers, and what they have already taken.
// The free room is read last, so that what they write meanwhile is not counted twice.
func (p *Pool) RoomMiB() int64 {
	p.mu.Lock()
	unreserved := map[*os.File]uint32{}
	for d, use := range p.inUse {
		if d.ReservedMiB == 0 {
			unreserved[d.file] = use.requestMiB
		}
	}
	p.mu.Unlock()
	p.reserving.Lock()
	defer p.reserving.Unlock()
	bytes := p.ReservedMiB.Load() << 20
	for file, requestMiB := range unreserved {
		info, err := file.Stat()
		if err == nil { // or else it has been closed
			bytes += min(info.Sys().(*syscall.Stat_t).Blocks*512, int64(requestMiB)<<20)
		}
	}
	return (bytes + p.Account().UnusedBytes() + p.Account().Measure().FreeBytes) >> 20
}

func (p *Pool) takeFree(sizeMiB, reservedMiB uint32) *Disk {
	p.mu.Lock()
	defer p.mu.Unlock()
	i := slices.IndexFunc(p.free, func(d *Disk) bool { return d.SizeMiB == sizeMiB && d.ReservedMiB == reservedMiB })
	if i < 0 {
		i = slices.IndexFunc(p.free, func(d *Disk) bool { return d.SizeMiB == sizeMiB && d.ReservedMiB < reservedMiB })
	}
	if i < 0 {
		return nil
	}
	d := p.free[i]
	p.free = slices.Delete(p.free, i, i+1)
	return d
}

func (p *Pool) DiscardFree() { p.DiscardFreeIf(func(*Disk) bool { return true }) }

// Give takes back a disk once no process of its sandbox is left. It does not wait.
func (p *Pool) Give(d *Disk, sound bool) {
	if d.borrowers.takeOver() {
		return
	}
	p.busy.Go(func() {
		if !sound || !d.empty() {
			d.close()
			return
		}
		p.Keep(d)
	})
}

// Keep adds an empty disk to the free ones.
func (p *Pool) Keep(d *Disk) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.free = append(p.free, d)
	d.timesKept++
	if kept := d.timesKept; d.ReservedMiB > 0 || d.SizeMiB != p.readyMiB {
		time.AfterFunc(reservationLasts, func() { p.expire(d, kept) })
	}
	if len(p.free) > p.MaxFree {
		p.busy.Go(p.free[0].close)
		p.free = slices.Delete(p.free, 0, 1)
	}
}

// KeepReady sets how many disks restock aims for. It does nothing before beginSpares.
func (p *Pool) KeepReady(count int, sizeMiB uint32) {
	defer p.restock()
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.readyMiB != 0 {
		p.ready, p.readyMiB = count, sizeMiB
	}
}

// BeginSpares is called when the worker has an image, and so may need disks.
func (p *Pool) BeginSpares() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.readyMiB = cmp.Or(p.readyMiB, sandbox.DefaultDiskMiB)
}

// Trim leaves only the spares of an idle worker.
func (p *Pool) Trim() {
	spares := 0
	p.DiscardFreeIf(func(d *Disk) bool {
		if d.SizeMiB == p.readyMiB {
			spares++
		}
		return d.SizeMiB != p.readyMiB || spares > spareDisks
	})
}

// restock makes spares in the background, one at a time.
func (p *Pool) restock() {
	p.mu.Lock()
	defer p.mu.Unlock()
	spares, sizeMiB := 0, p.readyMiB
	for _, d := range p.free {
		if d.SizeMiB == sizeMiB {
			spares++
		}
	}
	isShort := spares < min(spareDisks, p.MaxLive, p.MaxFree) || len(p.free) < min(p.ready, p.MaxFree)
	if p.restocking || p.closed || sizeMiB == 0 || !isShort {
		return
	}
	p.restocking = true
	p.busy.Go(func() {
		pass := p.SparesGate.EnterAmong(hostdir.SparePasses, hostdir.ImagePassTime)
		d, err := p.make(sizeMiB)
		p.SparesGate.Leave(pass)
		p.mu.Lock()
		p.restocking = false
		p.mu.Unlock()
		if err == nil { // or else a start will say why
			p.Keep(d)
			p.restock()
		}
	})
}

func (p *Pool) Close() error {
	p.mu.Lock()
	p.closed = true
	p.mu.Unlock()
	p.busy.Wait()
	for _, d := range p.free {
		p.busy.Go(d.close)
	}
	p.busy.Wait()
	p.Statistics.Close()
	return nil
}

func (p *Pool) make(sizeMiB uint32) (*Disk, error) {
	file, err := os.CreateTemp(p.dir, "scratch-")
	if err != nil {
		return nil, err
	}
	d := &Disk{file: file, SizeMiB: sizeMiB, Pool: p}
	err = errors.Join(os.Remove(file.Name()), file.Truncate(int64(sizeMiB)<<20), p.format(file, sizeMiB))
	if err == nil {
		d.Volume, err = OpenVolume(file, "ext4", "nobarrier", "noinit_itable", "mb_optimize_scan=0", "nombcache", "no_prefetch_block_bitmaps")
	}
	if err != nil {
		file.Close()
		return nil, fmt.Errorf("make a scratch disk: %w", err)
	}
	// By default its first directory would load the bitmaps of every group, which is a fifth of the making. It works either way.
	_ = kernel.WriteValue(d.settingsDir()+"/mb_prefetch", 4)
	d.inodeGoal, _ = os.OpenFile(d.settingsDir()+"/inode_goal", os.O_WRONLY, 0)
	d.loop, err = os.Open(d.Device)
	if err == nil {
		err = errors.Join(os.Mkdir(d.Path(), 0o700), d.prepare())
	}
	if err != nil {
		d.close()
		return nil, fmt.Errorf("prepare a scratch disk: %w", err)
	}
	return d, nil
}

// A blank is the blocks of a new filesystem that are not all zeros, by offset.
type blank map[int64][]byte

// format copies a blank, which spares each disk the start of a program and its fsync.
func (p *Pool) format(file *os.File, sizeMiB uint32) error {
	p.mu.Lock()
	made := p.blanks[sizeMiB]
	if made == nil {
		if p.blanks == nil || len(p.blanks) >= maxBlanks {
			p.blanks = map[uint32]func() (blank, error){}
		}
		made = sync.OnceValues(func() (blank, error) { return makeBlank(sizeMiB) })
		p.blanks[sizeMiB] = made
	}
	p.mu.Unlock()
	blocks, err := made()
	if err != nil {
		p.mu.Lock()
		defer p.mu.Unlock()
		delete(p.blanks, sizeMiB)
		return err
	}
	for offset, data := range blocks {
		if _, err := file.WriteAt(data, offset); err != nil {
			return err
		}
	}
	return nil
}

func makeBlank(sizeMiB uint32) (blank, error) {
	fd, err := unix.MemfdCreate("blank", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	file := os.NewFile(uintptr(fd), "blank")
	defer file.Close()
	if err := file.Truncate(int64(sizeMiB) << 20); err != nil {
		return nil, err
	}
	mkfs := exec.Command(MkfsPath(), append(slices.Clone(mkfsOptions), "/proc/self/fd/3")...)
	mkfs.ExtraFiles = []*os.File{file}
	if out, err := mkfs.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("mkfs.ext4: %w: %s", err, out)
	}
	blocks := blank{}
	for end := int64(0); ; {
		start, err := file.Seek(end, unix.SEEK_DATA)
		if errors.Is(err, unix.ENXIO) {
			return blocks, nil
		}
		end, _ = file.Seek(start, unix.SEEK_HOLE) // it fails only where the first has
		if err == nil {
			blocks[start], err = io.ReadAll(io.NewSectionReader(file, start, end-start))
		}
		if err != nil {
			return nil, err
		}
	}
}

// MkfsPath also looks where a service's PATH may not.
func MkfsPath() string {
	if path, err := exec.LookPath("mkfs.ext4"); err == nil {
		return path
	}
	return "/sbin/mkfs.ext4"
}

// RequestMiB is what the sandbox that has a disk has requested, or 0.
func (p *Pool) RequestMiB(d *Disk) uint32 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.inUse[d].requestMiB
}
