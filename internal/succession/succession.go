// Package succession is what the generations of one worker share during an upgrade.
//
// An upgrade starts a new generation beside the old one, which keeps its sandboxes until they end. Each is a worker with its own name,
// but they have one capacity between them. Their supervisor gives them a table in shared memory, with a row for each.
// Different releases map it at once, so a field never moves. See journal/upgrades-in-place.md.
package succession

import (
	"context"
	"fmt"
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/sandbox"
)

// Generations is how many can run at once.
const Generations = 8

// A Stage is how far a generation's process has come.
type Stage int64

// The stages, in order.
const (
	Down Stage = iota
	Started
	Joined
	Ready
)

// A Row is one generation's.
type Row struct {
	// Its worker writes these.
	slots, cpuMillis, memoryMiB, awaitedCPUMillis, scratchMiB atomic.Int64
	stage, hasJoined, hasLeftService                          atomic.Int64
	// Its supervisor writes these.
	isRetired, noticeEndsUs atomic.Int64

	_ [22]int64
}

// A Table has one worker's generations.
type Table struct {
	File *os.File
	Rows *[Generations]Row
}

const tableBytes = int(unsafe.Sizeof([Generations]Row{}))

func mapRows(fd int) (*[Generations]Row, error) {
	memory, err := unix.Mmap(fd, 0, tableBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, os.NewSyscallError("mmap", err)
	}
	return (*[Generations]Row)(unsafe.Pointer(&memory[0])), nil
}

// Stage is that of its latest process.
func (r *Row) Stage() Stage { return Stage(r.stage.Load()) }

// HasJoined says whether its directory may have keys or results.
func (r *Row) HasJoined() bool { return r.hasJoined.Load() != 0 }

// Retire has it drain, for as long as that takes, and also if it is started again.
func (r *Row) Retire() { r.isRetired.Store(1) }

// IsRetired is the state that Retire sets.
func (r *Row) IsRetired() bool { return r.isRetired.Load() != 0 }

// HasLeftService says whether its worker has heard that it is retired.
func (r *Row) HasLeftService() bool { return r.hasLeftService.Load() != 0 }

// GiveNotice says when its machine will be taken away.
func (r *Row) GiveNotice(ends time.Time) { r.noticeEndsUs.Store(ends.UnixMicro()) }

// Exited gives back the room of a process that has gone.
func (r *Row) Exited() {
	r.hold(sandbox.Holding{})
	r.stage.Store(int64(Down))
}

// Reset makes it ready for a generation with a new directory.
func (r *Row) Reset() {
	r.Exited()
	r.hasJoined.Store(0)
	r.hasLeftService.Store(0)
	r.isRetired.Store(0)
	r.noticeEndsUs.Store(0)
}

func (r *Row) hold(h sandbox.Holding) {
	r.slots.Store(h.Slots)
	r.cpuMillis.Store(h.CPUMillis)
	r.memoryMiB.Store(h.MemoryMiB)
	r.awaitedCPUMillis.Store(h.AwaitedCPUMillis)
	r.scratchMiB.Store(h.ScratchMiB)
}

// A Member is a worker's view of its table. One with no supervisor has a table to itself.
type Member struct {
	// Serving ends once IsRetired has been true.
	Serving context.Context
	retire  func()
	rows    *[Generations]Row
	own     *Row
}

// TableFD is where a supervisor passes the table.
const TableFD = 3

// Alone is for a worker that has no supervisor.
func Alone() *Member { return newMember(new([Generations]Row), 0) }

// Inherit takes the table from a descriptor, which it closes.
func Inherit(fd, generation int) (*Member, error) {
	var stat unix.Stat_t
	if unix.Fstat(fd, &stat) != nil || stat.Size < int64(tableBytes) || generation < 0 || generation >= Generations {
		return nil, fmt.Errorf("no supervisor has given it a table with generation %d", generation)
	}
	defer unix.Close(fd)
	rows, err := mapRows(fd)
	if err != nil {
		return nil, err
	}
	return newMember(rows, generation), nil
}

func newMember(rows *[Generations]Row, generation int) *Member {
	m := &Member{rows: rows, own: &rows[generation]}
	m.Serving, m.retire = context.WithCancel(context.Background())
	m.Reach(Started)
	m.IsRetired()
	return m
}

// Reach never goes back.
func (m *Member) Reach(stage Stage) {
	if stage >= Joined {
		m.own.hasJoined.Store(1)
	}
	m.own.stage.Store(int64(max(stage, m.own.Stage())))
}

// IsRetired says whether another generation has taken its place.
func (m *Member) IsRetired() bool {
	if m.own.IsRetired() {
		m.retire()
		m.own.hasLeftService.Store(1)
	}
	return m.Serving.Err() != nil
}

// Notice returns when its machine will be taken away, if its supervisor knows.
func (m *Member) Notice() (ends time.Time, given bool) {
	us := m.own.noticeEndsUs.Load()
	return time.UnixMicro(us), us != 0
}

// HasCompany says whether another generation is running.
func (m *Member) HasCompany() bool {
	for i := range m.rows {
		if r := &m.rows[i]; r != m.own && r.Stage() != Down {
			return true
		}
	}
	return false
}

// Hold implements admission.Generations.
func (m *Member) Hold(h sandbox.Holding) { m.own.hold(h) }

// HeldByOthers implements admission.Generations.
func (m *Member) HeldByOthers() (sum sandbox.Holding) {
	for i := range m.rows {
		if r := &m.rows[i]; r != m.own {
			sum.Resources = sum.Plus(sandbox.Resources{Slots: r.slots.Load(), CPUMillis: r.cpuMillis.Load(), MemoryMiB: r.memoryMiB.Load()})
			sum.AwaitedCPUMillis += r.awaitedCPUMillis.Load()
			sum.ScratchMiB += r.scratchMiB.Load()
		}
	}
	return sum
}
