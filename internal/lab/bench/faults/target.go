package faults

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/swarmbox/swarmbox/internal/lab/bench/faults/disk"
)

type undo = func() error

type process interface {
	Start() error
	Kill()
	Pause()
	Resume()
	Running() bool
}

// A target is a node or the store, which may be a directory with no process.
type target struct {
	name, role, address string
	cell, zone          int
	process             process
	host                netip.Addr
	// dir is empty for a node that keeps nothing on disk.
	dir    string
	disk   *disk.Disk
	noDisk error // why disk is nil, if a fault needs it

	// Faults may overlap, so a target comes back only when the last one that holds it ends.
	mu            sync.Mutex
	kills, pauses int
	mayDrain      atomic.Bool // and so exit with code 0
}

// kill takes the target down, and then lets damage, if any, work on its files.
func (t *target) kill(damage func() error) (undo, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.process != nil {
		t.process.Kill()
	} else if err := t.needDisk(); err != nil {
		return nil, err
	}
	var err error
	if damage != nil && t.dir != "" {
		err = damage()
	}
	t.kills++
	if t.process == nil && t.kills == 1 {
		err = errors.Join(err, t.disk.Fail())
	}
	return t.revive, err
}

func (t *target) revive() error {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch t.kills--; {
	case t.kills > 0:
		return nil
	case t.process != nil:
		return t.start()
	}
	return t.disk.Restart()
}

// start is called with mu held. A pause that is in force holds the new process too.
func (t *target) start() error {
	err := t.process.Start()
	if t.pauses > 0 {
		t.process.Pause()
	}
	return err
}

func (t *target) crashed() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.process != nil && t.kills == 0 && !t.process.Running()
}

func (t *target) pause() (undo, error) {
	if t.process == nil {
		return t.onDisk((*disk.Disk).Hang)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.pauses++
	t.process.Pause()
	return func() error {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.pauses--
		if t.pauses == 0 {
			t.process.Resume()
		}
		return nil
	}, nil
}

func (t *target) needDisk() error {
	if t.disk == nil {
		return cmp.Or(t.noDisk, errors.New("it keeps nothing on disk"))
	}
	return nil
}

// onDisk does a fault to the target's disk. A node may rightly exit when its disk fails it, so
// the undo starts it again if it has, as a service manager would.
func (t *target) onDisk(do func(*disk.Disk) (undo, error)) (undo, error) {
	if err := t.needDisk(); err != nil {
		return nil, err
	}
	heal, err := do(t.disk)
	if err != nil {
		return nil, err
	}
	return func() error {
		if err := heal(); err != nil || !t.crashed() {
			return err
		}
		t.mu.Lock()
		defer t.mu.Unlock()
		return t.start()
	}, nil
}

func (t *target) losePower() (undo, error) {
	if t.dir == "" {
		return t.kill(nil)
	}
	if err := t.needDisk(); err != nil {
		return nil, err
	}
	return t.kill(func() error { return errors.Join(t.disk.LosePower(), t.disk.Restart()) })
}

// kept lists the target's files, but not the runtime's, which stand for the kernel's state: a real
// machine loses that with its disk, while here the worker needs them to clear up after itself.
func (t *target) kept() ([]string, error) {
	paths, err := filepath.Glob(filepath.Join(t.dir, "*"))
	return slices.DeleteFunc(paths, func(path string) bool { return filepath.Base(path) == "runtime" }), err
}

func (t *target) wipe() error {
	paths, err := t.kept()
	for _, path := range paths {
		err = errors.Join(err, os.RemoveAll(path))
	}
	return err
}

// snapshot copies the target's files as they are at one moment, and returns how to put them back.
func (t *target) snapshot() (restore func() error, err error) {
	if t.dir == "" {
		return nil, nil
	}
	copyDir, err := os.MkdirTemp(filepath.Dir(t.dir), t.name+".old-")
	if err != nil {
		return nil, err
	}
	resume, err := t.pause()
	if err != nil {
		return nil, err
	}
	paths, err := t.kept()
	if err == nil && len(paths) > 0 {
		err = copyInto(copyDir, paths...)
	}
	restore = func() error { return errors.Join(t.wipe(), copyInto(t.dir, copyDir+"/."), os.RemoveAll(copyDir)) }
	return restore, errors.Join(err, resume())
}

func copyInto(dir string, paths ...string) error {
	if out, err := exec.Command("cp", append([]string{"-a", "-t", dir}, paths...)...).CombinedOutput(); err != nil {
		return fmt.Errorf("cp: %w: %s", err, out)
	}
	return nil
}

// scribble writes junk into the newest file of a worker's spool, starting some bytes before the end
// of its last record.
func (t *target) scribble(beforeEnd, junkBytes int64) error {
	paths, _ := filepath.Glob(filepath.Join(t.dir, "spool", "*.wal")) // sorted, so oldest first
	if len(paths) == 0 {
		if beforeEnd > 0 {
			return errors.New("its spool is empty")
		}
		// The write that was torn was the one that starts a file.
		paths = []string{filepath.Join(t.dir, "spool", "0000000000000000-00000000.wal")}
	}
	file, err := os.OpenFile(paths[len(paths)-1], os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	content, err := io.ReadAll(file)
	if err != nil {
		return err
	}
	end := int64(len(bytes.TrimRight(content, "\x00"))) // a file is padded with zeros
	junk := make([]byte, junkBytes)
	_, _ = rand.Read(junk) // never fails
	_, err = file.WriteAt(junk, max(0, end-beforeEnd))
	return err
}

// damageCache leaves most blocks sound, so that a part is found damaged after some of it has been served.
func (t *target) damageCache() error {
	const everyBytes = 1<<20 + 4099
	file, err := os.OpenFile(filepath.Join(t.dir, "parts"), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	damaged := 0
	for at, b := int64(0), make([]byte, 1); ; at += everyBytes {
		if _, err := file.ReadAt(b, at); err != nil {
			break
		}
		if b[0] != 0 { // which may be a hole
			if _, err := file.WriteAt([]byte{^b[0]}, at); err != nil {
				return err
			}
			damaged++
		}
	}
	if damaged == 0 {
		return errors.New("it has cached nothing")
	}
	return nil
}
