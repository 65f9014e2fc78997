package raftlog

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// outage is a fault after which the group must go on by itself.
type outage struct {
	name string
	// cause returns when the group has all that it needs to go on, with what undoes the rest.
	cause func(g *group, leader, follower, other *replica) (undo func())
}

var outages = []outage{
	{"leader killed", func(_ *group, leader, _, _ *replica) func() { leader.kill(); return leader.start }},
	{"leader stopped", func(_ *group, leader, _, _ *replica) func() { leader.stop(); return leader.start }},
	{"leader paused", func(_ *group, leader, _, _ *replica) func() { leader.pause(); return leader.resume }},
	{"leader cut off", func(g *group, leader, _, _ *replica) func() { g.isolate(leader); return g.heal }},
	{"leader mute", func(g *group, leader, follower, other *replica) func() { leader.cut(follower, other); return g.heal }},
	{"leader deaf", func(g *group, leader, follower, other *replica) func() {
		follower.cut(leader)
		other.cut(leader)
		return g.heal
	}},
	{"leader deaf to new connections too", func(_ *group, leader, _, _ *replica) func() { return leader.drop("input", "tcp dport 7001") }},
	{"leader loses large packets", func(_ *group, leader, _, _ *replica) func() { return leader.drop("postrouting", "meta length > 1400") }},
	{"follower killed", func(_ *group, _, follower, _ *replica) func() { follower.kill(); return follower.start }},
	{"follower paused", func(_ *group, _, follower, _ *replica) func() { follower.pause(); return follower.resume }},
	{"follower cut off", func(g *group, _, follower, _ *replica) func() { g.isolate(follower); return g.heal }},
	{"all cut for 5s", cutAll(5 * time.Second)},
	{"all cut for 3.5s", cutAll(3500 * time.Millisecond)}, // just after one of TCP's retries
	{"all paused for 3s", func(g *group, _, _, _ *replica) func() {
		each(g.replicas, (*replica).pause)
		time.Sleep(3 * time.Second)
		each(g.replicas, (*replica).resume)
		return func() {}
	}},
	{"two restarted", func(_ *group, leader, follower, _ *replica) func() { return restartAll(leader, follower) }},
	{"followers restarted", func(_ *group, _, follower, other *replica) func() { return restartAll(follower, other) }},
	{"all restarted", func(g *group, _, _, _ *replica) func() { return restartAll(g.replicas...) }},
}

func cutAll(d time.Duration) func(*group, *replica, *replica, *replica) func() {
	return func(g *group, _, _, _ *replica) func() {
		each(g.replicas, func(r *replica) { r.cut(g.replicas...) })
		time.Sleep(d)
		g.heal()
		return func() {}
	}
}

func restartAll(replicas ...*replica) (undo func()) {
	each(replicas, func(r *replica) { r.signal(syscall.SIGKILL) })
	each(replicas, (*replica).awaitKilled)
	each(replicas, (*replica).start)
	return func() {}
}

func TestOutages(t *testing.T) {
	t.Parallel()
	g := startGroup(t, 3)
	for _, o := range outages {
		t.Log(o.name)
		leader, follower, other := g.byRole()
		undo := o.cause(g, leader, follower, other)
		g.load.awaitMore(50)
		undo()
		g.awaitAll()
	}
	g.verify()
}

func TestFiveReplicasGoOnWithoutTwoAndTheirDisks(t *testing.T) {
	t.Parallel()
	g := startGroup(t, 5)
	for range 2 {
		leader := int(g.replicas[0].awaitAnswer("/leader")[0])
		lost := []*replica{g.replicas[leader], g.replicas[(leader+1)%5]}
		each(lost, (*replica).kill)
		g.load.awaitMore(50)
		each(lost, (*replica).wipe)
		each(lost, (*replica).start)
		g.awaitAll()
	}
	g.verify()
}

func TestOneReplica(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 1)
	g.run(256 << 10)
	g.load.awaitMore(200) // three checkpoints
	r := g.replicas[0]
	restartAll(r)
	g.verify()
	require.Contains(t, r.log(), "restored a checkpoint")

	r.kill()
	corruptCheckpoint(r)
	r.start()
	require.Error(t, r.wait())
	require.Contains(t, r.log(), "is damaged, and there is no other replica")
}

// A replica that is away for several checkpoints needs one from its leader.
func TestFallingBehindCheckpoints(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 3)
	each(g.replicas, func(r *replica) { r.cfg.BallastBytes = 2 << 20 })
	g.run(48 << 10)
	_, away, _ := g.byRole()
	g.isolate(away)
	g.load.awaitMore(1000)
	g.heal()
	away.awaitLog("restored a checkpoint")
	g.awaitAll()

	t.Log("killed after it has received a checkpoint")
	restartAll(away)
	g.awaitAll()
	require.NotContains(t, away.log(), "disk is damaged")

	t.Log("an empty disk, filled by a leader")
	away.kill()
	away.wipe()
	away.start()
	away.awaitLog("own_index=0 with_checkpoint=true")
	g.awaitAll()

	t.Log("an empty disk, after all have stopped")
	each(g.replicas, (*replica).kill)
	away.wipe()
	each(g.replicas, (*replica).start)
	g.verify()
}

// The follower comes back, and the group then needs it.
func TestACutWhileACheckpointIsFetched(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 3)
	each(g.replicas, func(r *replica) { r.cfg.BallastBytes = 16 << 20 })
	g.run(48 << 10)
	_, away, other := g.byRole()
	g.isolate(away)
	g.load.awaitMore(1000)
	had := away.checkpoints()
	slow := away.drop("input", "meta length > 1400 limit rate over 4 mbytes/second")
	g.heal()
	await(t, "the transfer to begin", func() bool { return !slices.Equal(had, away.checkpoints()) })
	g.isolate(away)
	slow()
	time.Sleep(7 * time.Second) // until both ends have dropped their connections
	require.NotContains(t, away.log(), "restored a checkpoint", "the cut came too late")
	g.heal()
	other.kill()
	g.load.awaitMore(50)
	other.start()
	g.verify()
}

// Kills land in every step of joining: the survey, the copy, the write and Raft's start.
func TestKillsWhileJoining(t *testing.T) {
	t.Parallel()
	g := startGroup(t, 3)
	random := rand.New(rand.NewPCG(1, 2))
	for round := range 4 {
		each(g.replicas, (*replica).kill)
		g.replicas[round%3].wipe()
		each(g.replicas, (*replica).start)
		for range 15 {
			time.Sleep(time.Duration(random.IntN(150)) * time.Millisecond)
			restartAll(g.replicas[random.IntN(3)])
		}
		g.awaitAll()
	}
	g.verify()
}

func TestFullDisks(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 3)
	each(g.replicas, func(r *replica) {
		require.NoError(t, os.Mkdir(r.cfg.Dir, 0o700))
		require.NoError(t, syscall.Mount("tmpfs", r.cfg.Dir, "tmpfs", 0, "size=256m"))
		t.Cleanup(func() { syscall.Unmount(r.cfg.Dir, syscall.MNT_DETACH) })
	})
	g.run(typicalEntryBytes)
	fill := func(r *replica) {
		await(t, "a write to fail", func() bool {
			// It goes on filling, since the replica frees space as well as taking it.
			if ballast, err := os.OpenFile(filepath.Join(r.cfg.Dir, "ballast"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600); err == nil {
				for block := make([]byte, 1<<20); err == nil; {
					_, err = ballast.Write(block)
				}
				ballast.Close()
			}
			return strings.Contains(r.log(), "will try again")
		})
	}
	leader, follower, other := g.byRole()
	fill(leader)
	g.load.awaitMore(50)
	restartAll(follower, other) // they need the full one's word
	g.load.awaitMore(50)
	fill(follower)
	g.load.requireStalled()
	each([]*replica{leader, follower}, func(r *replica) { require.NoError(t, os.Remove(filepath.Join(r.cfg.Dir, "ballast"))) })
	g.verify()
}
