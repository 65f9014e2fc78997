package raftlog

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// badDisk is one way for a disk to go wrong. prepare runs while the group is healthy, and spoil
// later, while the replica is down.
type badDisk struct {
	name    string
	prepare func(*replica) (spoil func())
}

func later(spoil func(*replica)) func(*replica) func() {
	return func(r *replica) func() { return func() { spoil(r) } }
}

var badDisks = []badDisk{
	{"old", (*replica).saveDisk},
	{"empty", later((*replica).wipe)},
	{"corrupt checkpoint", withCheckpoint(corruptCheckpoint)},
	{"short checkpoint", withCheckpoint(func(r *replica) {
		for _, path := range r.checkpoints() {
			require.NoError(r.t, os.Truncate(path, 100))
		}
	})},
	{"corrupt WAL", later(func(r *replica) { r.edit(r.lastWAL(), garbleFiller) })},
	{"torn WAL", later(func(r *replica) {
		r.edit(r.lastWAL(), func(content []byte) { clear(content[len(bytes.TrimRight(content, "\x00"))*3/4:]) })
	})},
}

func withCheckpoint(spoil func(*replica)) func(*replica) func() {
	return func(r *replica) func() {
		await(r.t, "a checkpoint", func() bool { return len(r.checkpoints()) > 0 })
		return later(spoil)(r)
	}
}

func (r *replica) checkpoints() []string {
	paths, _ := filepath.Glob(filepath.Join(r.cfg.Dir, "checkpoint-*"))
	return paths
}

// lastWAL returns the latest WAL file that holds entries.
func (r *replica) lastWAL() (path string) {
	files, err := filepath.Glob(filepath.Join(r.cfg.Dir, "log", "*.wal"))
	require.NoError(r.t, err)
	for _, file := range files {
		if content, _ := os.ReadFile(file); bytes.Contains(content, []byte(filler)) {
			path = file
		}
	}
	return path
}

func (r *replica) edit(path string, change func(content []byte)) {
	content, err := os.ReadFile(path)
	require.NoError(r.t, err)
	change(content)
	require.NoError(r.t, os.WriteFile(path, content, 0o600))
}

// files returns the content of each file that has any, by its path.
func (r *replica) files() map[string]string {
	files := map[string]string{}
	logs, _ := filepath.Glob(filepath.Join(r.cfg.Dir, "log", "*"))
	for _, path := range append(logs, r.checkpoints()...) {
		content, err := os.ReadFile(path)
		require.NoError(r.t, err)
		if len(bytes.Trim(content, "\x00")) > 0 {
			files[path] = string(content)
		}
	}
	return files
}

func garbleFiller(content []byte) {
	copy(content, bytes.ReplaceAll(content, []byte(filler[:6]), []byte("fiLler")))
}

func corruptCheckpoint(r *replica) {
	for _, path := range r.checkpoints() {
		r.edit(path, func(content []byte) { copy(content[len(content)/2:], filler) })
	}
}

func TestBadDiskWhileTheOthersLead(t *testing.T) {
	t.Parallel()
	g := startGroup(t, 3)
	for _, bad := range badDisks {
		t.Log(bad.name)
		_, victim, _ := g.byRole()
		spoil := bad.prepare(victim)
		g.awaitAll()
		victim.kill()
		spoil()
		victim.start()
		g.awaitAll()
	}
	g.verify()
}

// Entries commit on a and b only. a comes back without them while b is out of reach. If a then
// voted with c, they would be lost.
func TestBadDiskWhileTheOnlyOtherCopyIsAway(t *testing.T) {
	t.Parallel()
	for i, bad := range badDisks {
		t.Run(bad.name, func(t *testing.T) {
			t.Parallel()
			g := startGroup(t, 3)
			b, a, c := g.byRole()
			if i%2 == 1 {
				a, b = b, a
			}
			spoil := bad.prepare(a)
			g.awaitAll()
			g.isolate(c)
			g.load.awaitMore(50)
			a.kill()
			b.pause()
			spoil()
			a.start()
			g.heal()
			g.load.requireStalled()
			b.resume()
			g.verify()
		})
	}
}

// As above, but all three restart, and the good copy last.
func TestBadDiskAfterAllRestart(t *testing.T) {
	t.Parallel()
	g := startGroup(t, 3)
	for _, bad := range badDisks {
		t.Log(bad.name)
		b, a, c := g.byRole()
		spoil := bad.prepare(a)
		g.awaitAll()
		c.kill()
		g.load.awaitMore(50)
		a.kill()
		b.kill()
		spoil()
		a.start()
		c.start()
		if bad.name == "old" {
			g.load.requireStalled()
		}
		b.start()
		g.awaitAll()
	}
	g.verify()
}

func TestTwoEmptyDisksNeedAnOperator(t *testing.T) {
	t.Parallel()
	g := startGroup(t, 3)
	survivor, a, b := g.byRole()
	a.kill()
	b.kill()
	for _, r := range []*replica{a, b} {
		r.wipe()
		r.start()
	}
	a.awaitLog("2 of 3 disks are empty or damaged")
	g.load.requireStalled()
	consent := filepath.Join(survivor.cfg.Dir, "accept-loss")
	require.NoError(t, os.WriteFile(consent, nil, 0o600))
	survivor.awaitLog("accept-loss is ignored")
	g.load.requireStalled()
	require.NoError(t, os.Rename(filepath.Join(survivor.cfg.Dir, "loss-found"), consent))
	g.verify() // the survivor led, so it has everything
	await(t, "the files to be removed", func() bool {
		left, _ := filepath.Glob(filepath.Join(survivor.cfg.Dir, "..", "*", "*loss*"))
		return len(left) == 0
	})
}

// A disk from an earlier group of the same name has a longer log, which must neither count nor be overwritten.
func TestDiskOfAnEarlierGroup(t *testing.T) {
	t.Parallel()
	g := startGroup(t, 3)
	g.load.awaitMore(400)
	putBack := g.replicas[0].saveDisk()
	g.load.stop()
	each(g.replicas, (*replica).kill)
	each(g.replicas, (*replica).wipe)
	g.run(typicalEntryBytes)
	each(g.replicas, (*replica).kill)
	putBack()
	foreign := g.replicas[0]
	before := foreign.files()
	each(g.replicas, (*replica).start)
	foreign.awaitLog("wrong ledger directory")
	g.load.awaitMore(20)
	foreign.kill()
	require.Equal(t, before, foreign.files())
	foreign.wipe()
	foreign.start()
	g.verify()
}

func TestWrongGroupIsRefused(t *testing.T) {
	t.Parallel()
	g := startGroup(t, 3)
	r := g.replicas[0]
	r.kill()
	r.cfg.Name = "other"
	r.start()
	require.Error(t, r.wait())
	require.Contains(t, r.log(), `belongs to replica 0 of "test" (3 replicas), but this is replica 0 of "other"`)

	dir := r.cfg.Dir
	r.cfg.Dir = t.TempDir()
	r.start()
	r.awaitLog("wrong ledger group: it is replica 1 of")
	r.kill()

	r.cfg.Name, r.cfg.Dir = "test", dir
	r.start()
	g.verify()
}

func TestNewAddresses(t *testing.T) {
	t.Parallel()
	g := startGroup(t, 3)
	each(g.replicas, (*replica).kill)
	for i, r := range g.replicas {
		r.cfg.Listen = hostOf(i) + ":7002"
		r.cfg.Peers[i] = r.cfg.Listen // all share the slice
	}
	each(g.replicas, (*replica).start)
	g.verify()
}
