package linux

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/diskspace"
	"github.com/swarmbox/swarmbox/internal/sandbox"
)

// A sandbox with an image writes to a scratch disk: an ext4 filesystem of its own, in a sparse file whose size
// is the quota. Making one takes far longer than a start, so some are made ahead, and
// some are used again (scratchreuse.go). See journal/scratch-disks.md.

const (
	// spareDisks are kept ready, from when the worker first has an image. forecast.go asks for more.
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

type scratchDisk struct {
	*volume
	file        *os.File // it has no name
	loop        *os.File // the device, kept open for its errors
	sizeMiB     uint32
	pool        *scratchPool
	reservedMiB uint32 // of its file, from the start
	isTrimmed   bool   // so it has given that back
	timesKept   int    // guarded by the pool's mu

	skippedInodes int64    // those below its window
	inodeGoal     *os.File // the setting that moves that; nil under a read-only /sys
}

// scratchDirectory has all of a sandbox's files on the disk. ext4 would spread directories at the top over its groups of blocks.
const scratchDirectory = "layers"

// checkMetadata reports, once, that a write of the filesystem's own blocks has failed. It asks about a range
// beyond the device's end, so that it writes nothing and waits for nothing.
func (d *scratchDisk) checkMetadata() error {
	return unix.SyncFileRange(int(d.loop.Fd()), int64(d.sizeMiB)<<20, 1, unix.SYNC_FILE_RANGE_WAIT_BEFORE)
}

func (d *scratchDisk) path() string {
	return fmt.Sprintf("/proc/self/fd/%d/%s", d.root.Fd(), scratchDirectory)
}

func (d *scratchDisk) close() {
	d.volume.close()
	d.inodeGoal.Close()
	d.loop.Close()
	d.file.Close()
	if !d.isTrimmed {
		d.pool.reservedMiB.Add(-int64(d.reservedMiB))
	}
}

// A scratchPool is one worker's unused disks.
type scratchPool struct {
	dir        string
	maxLive    int
	maxFree    int
	sparesGate *gate
	busy       sync.WaitGroup // disks that are being made or emptied

	shared atomic.Pointer[diskspace.Account] // nil until ShareDisk
	demand *diskspace.Demand
	fullAt atomic.Pointer[time.Time] // when the evictor last found no room to lend

	statistics  *os.File     // of dir's device
	reserves    bool         // see canReserve
	reserving   sync.Mutex   // held from a look at the free room until it has been taken
	reservedMiB atomic.Int64 // by all its disks
	held        sync.Map     // by *sandbox.Spec: the disk that is reserved for it, or nil once its start has taken that

	mu         sync.Mutex
	free       []*scratchDisk        // oldest first
	inUse      map[*container]uint32 // with their requests, in MiB
	ready      int                   // how many are to be free, of readyMiB each
	readyMiB   uint32                // 0 until the worker has an image
	restocking bool
	closed     bool
	blanks     map[uint32]func() (blank, error) // by size
}

// take prefers a disk that already has so much reserved, and never returns one with more.
func (p *scratchPool) take(sizeMiB, reservedMiB uint32) (*scratchDisk, error) {
	defer p.restock()
	for d := p.takeFree(sizeMiB, reservedMiB); d != nil; d = p.takeFree(sizeMiB, reservedMiB) {
		if d.checkMetadata() == nil {
			return d, nil
		}
		p.give(d, false)
	}
	return p.make(sizeMiB)
}

func (p *scratchPool) beginUse(c *container, requestMiB uint32) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.inUse[c] = requestMiB
}

func (p *scratchPool) endUse(c *container) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.inUse, c)
}

func (p *scratchPool) countInUse() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.inUse)
}

func (p *scratchPool) users() []*container {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Collect(maps.Keys(p.inUse))
}

// roomMiB is what sandboxes' requests may add up to: the free room on the host's disk, that of unused layers, and what they have already taken.
// The free room is read last, so that what they write meanwhile is not counted twice.
func (p *scratchPool) roomMiB() int64 {
	p.mu.Lock()
	unreserved := map[*os.File]uint32{}
	for c, requestMiB := range p.inUse {
		if c.disk.reservedMiB == 0 {
			unreserved[c.disk.file] = requestMiB
		}
	}
	p.mu.Unlock()
	p.reserving.Lock()
	defer p.reserving.Unlock()
	bytes := p.reservedMiB.Load() << 20
	for file, requestMiB := range unreserved {
		info, err := file.Stat()
		if err == nil { // or else it has been closed
			bytes += min(info.Sys().(*syscall.Stat_t).Blocks*512, int64(requestMiB)<<20)
		}
	}
	return (bytes + p.account().UnusedBytes() + p.account().Measure().FreeBytes) >> 20
}

func (p *scratchPool) takeFree(sizeMiB, reservedMiB uint32) *scratchDisk {
	p.mu.Lock()
	defer p.mu.Unlock()
	i := slices.IndexFunc(p.free, func(d *scratchDisk) bool { return d.sizeMiB == sizeMiB && d.reservedMiB == reservedMiB })
	if i < 0 {
		i = slices.IndexFunc(p.free, func(d *scratchDisk) bool { return d.sizeMiB == sizeMiB && d.reservedMiB < reservedMiB })
	}
	if i < 0 {
		return nil
	}
	d := p.free[i]
	p.free = slices.Delete(p.free, i, i+1)
	return d
}

func (p *scratchPool) discardFree() { p.discardFreeIf(func(*scratchDisk) bool { return true }) }

// give takes back a disk once no process of its sandbox is left. It does not wait.
func (p *scratchPool) give(d *scratchDisk, sound bool) {
	p.busy.Go(func() {
		if !sound || !d.empty() {
			d.close()
			return
		}
		p.keep(d)
	})
}

func (p *scratchPool) keep(d *scratchDisk) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.free = append(p.free, d)
	d.timesKept++
	if kept := d.timesKept; d.reservedMiB > 0 || d.sizeMiB != p.readyMiB {
		time.AfterFunc(reservationLasts, func() { p.expire(d, kept) })
	}
	if len(p.free) > p.maxFree {
		p.busy.Go(p.free[0].close)
		p.free = slices.Delete(p.free, 0, 1)
	}
}

// keepReady sets how many disks restock aims for. It does nothing before beginSpares.
func (p *scratchPool) keepReady(count int, sizeMiB uint32) {
	defer p.restock()
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.readyMiB != 0 {
		p.ready, p.readyMiB = count, sizeMiB
	}
}

func (p *scratchPool) beginSpares() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.readyMiB = cmp.Or(p.readyMiB, sandbox.DefaultDiskMiB)
}

// trim leaves only the spares of an idle worker.
func (p *scratchPool) trim() {
	spares := 0
	p.discardFreeIf(func(d *scratchDisk) bool {
		if d.sizeMiB == p.readyMiB {
			spares++
		}
		return d.sizeMiB != p.readyMiB || spares > spareDisks
	})
}

// restock makes spares in the background, one at a time.
func (p *scratchPool) restock() {
	p.mu.Lock()
	defer p.mu.Unlock()
	spares, sizeMiB := 0, p.readyMiB
	for _, d := range p.free {
		if d.sizeMiB == sizeMiB {
			spares++
		}
	}
	isShort := spares < min(spareDisks, p.maxLive, p.maxFree) || len(p.free) < min(p.ready, p.maxFree)
	if p.restocking || p.closed || sizeMiB == 0 || !isShort {
		return
	}
	p.restocking = true
	p.busy.Go(func() {
		pass := p.sparesGate.enterAmong(sparePasses, imagePassTime)
		d, err := p.make(sizeMiB)
		p.sparesGate.leave(pass)
		p.mu.Lock()
		p.restocking = false
		p.mu.Unlock()
		if err == nil { // or else a start will say why
			p.keep(d)
			p.restock()
		}
	})
}

func (p *scratchPool) close() error {
	p.mu.Lock()
	p.closed = true
	p.mu.Unlock()
	p.busy.Wait()
	for _, d := range p.free {
		p.busy.Go(d.close)
	}
	p.busy.Wait()
	p.statistics.Close()
	return nil
}

func (p *scratchPool) make(sizeMiB uint32) (*scratchDisk, error) {
	file, err := os.CreateTemp(p.dir, "scratch-")
	if err != nil {
		return nil, err
	}
	d := &scratchDisk{file: file, sizeMiB: sizeMiB, pool: p}
	err = errors.Join(os.Remove(file.Name()), file.Truncate(int64(sizeMiB)<<20), p.format(file, sizeMiB))
	if err == nil {
		d.volume, err = openVolume(file, "ext4", "nobarrier", "noinit_itable", "mb_optimize_scan=0", "nombcache", "no_prefetch_block_bitmaps")
	}
	if err != nil {
		file.Close()
		return nil, fmt.Errorf("make a scratch disk: %w", err)
	}
	// By default its first directory would load the bitmaps of every group, which is a fifth of the making. It works either way.
	_ = writeValue(d.settingsDir()+"/mb_prefetch", 4)
	d.inodeGoal, _ = os.OpenFile(d.settingsDir()+"/inode_goal", os.O_WRONLY, 0)
	d.loop, err = os.Open(d.device)
	if err == nil {
		err = errors.Join(os.Mkdir(d.path(), 0o700), d.prepare())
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
func (p *scratchPool) format(file *os.File, sizeMiB uint32) error {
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
	mkfs := exec.Command(mkfsPath(), append(slices.Clone(mkfsOptions), "/proc/self/fd/3")...)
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

// mkfsPath also looks where a service's PATH may not.
func mkfsPath() string {
	if path, err := exec.LookPath("mkfs.ext4"); err == nil {
		return path
	}
	return "/sbin/mkfs.ext4"
}
