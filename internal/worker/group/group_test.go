package group

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/verdict"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// These tests give a group what a real host seldom does, in simulated time. test/images runs real ones.

// A fakeSite is its own runtime.
type fakeSite struct {
	runtime.Grouper
	runtime.Site
	live  context.Context
	fence func()

	mu      sync.Mutex
	stall   chan struct{} // OpenSite waits for it, if it is set
	failure error
	members [sandbox.MaxServices]*fakeMember
	closed  bool
}

func (f *fakeSite) OpenSite(runtime.Enclosure, *runtime.Layout) (runtime.Site, error) {
	if f.stall != nil {
		<-f.stall
	}
	return f, nil
}

func (f *fakeSite) Live() context.Context { return f.live }
func (f *fakeSite) Close()                { f.change(func() { f.closed = true }) }

func (f *fakeSite) Check() (err error) {
	f.change(func() { err = f.failure })
	return err
}

// change also lets the test read what the group's goroutines have written.
func (f *fakeSite) change(do func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	do()
}

func (f *fakeSite) Start(_ context.Context, index int, _ sandbox.ID, spec *sandbox.Spec, done func(*apiv1.Result), gone func()) (runtime.Process, error) {
	m := &fakeMember{site: f, deadline: time.Now().Add(sandbox.Seconds(spec.TimeoutS)), usage: &apiv1.Usage{}}
	var once sync.Once
	m.end = func(result *apiv1.Result) { once.Do(func() { go func() { done(result); gone() }() }) }
	f.change(func() { f.members[index] = m })
	return m, nil
}

type fakeMember struct {
	runtime.Process
	site     *fakeSite
	end      func(*apiv1.Result)
	deadline time.Time

	// The site's mu guards these.
	usage    *apiv1.Usage
	lost     error
	commands int
	stopped  time.Duration
}

func (m *fakeMember) exit(reason apiv1.Reason, code int32) {
	m.site.change(func() {
		if m.lost != nil {
			m.end(nil)
		}
		m.end(&apiv1.Result{Reason: reason, ExitCode: code, Usage: m.usage})
	})
}

func (m *fakeMember) Kill()                       { m.exit(apiv1.Reason_killed, runtime.KilledExitCode) }
func (m *fakeMember) Pause(context.Context) error { return nil }
func (m *fakeMember) Resume()                     {}
func (m *fakeMember) Lifetime() (int64, int64)    { return 0, m.deadline.UnixMicro() }

func (m *fakeMember) SoFar(context.Context) (usage *apiv1.Usage, _ uint32, err error) {
	m.site.change(func() { usage, err = m.usage, m.lost })
	return usage, 0, err
}

func (*fakeSite) WatchFreezes(process runtime.Process) func() verdict.Freezes {
	m, before := process.(*fakeMember), time.Duration(0)
	m.site.change(func() { before = m.stopped })
	return func() (f verdict.Freezes) {
		m.site.change(func() { f = verdict.Freezes{LongestStop: m.stopped, AllStops: m.stopped - before} })
		return f
	}
}

func (m *fakeMember) Exec(context.Context, *apiv1.ExecRequest) (runtime.Command, error) {
	m.site.change(func() { m.commands++ })
	return failingCommand{}, nil
}

type failingCommand struct{ runtime.Command }

func (failingCommand) Follow(emit func(*apiv1.ExecEvent) error) error {
	return emit(&apiv1.ExecEvent{Exit: &apiv1.ExecEvent_Exit{Reason: apiv1.Reason_completed, ExitCode: 1}})
}

type trial struct {
	*Group
	*fakeSite
	results chan *apiv1.Result
}

func planOf(t *testing.T, text string) *Plan {
	spec := &sandbox.Spec{}
	require.NoError(t, protojson.Unmarshal([]byte(text), spec))
	require.NoError(t, sandbox.Normalize(spec))
	return NewPlan(spec)
}

func inGroup(t *testing.T, name, create string, test func(*testing.T, trial)) {
	t.Run(name, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			site, results, isGone := &fakeSite{}, make(chan *apiv1.Result, 1), false
			site.live, site.fence = context.WithCancel(context.Background())
			process, err := planOf(t, create).Start(t.Context(), site, nil, slog.New(slog.DiscardHandler), sandbox.ID{},
				func(r *apiv1.Result) { results <- r }, func() { isGone = true })
			require.NoError(t, err)
			synctest.Wait()
			test(t, trial{process.(*Group), site, results})
			process.Kill()
			synctest.Wait()
			require.True(t, isGone && site.closed)
		})
	})
}

const (
	pair    = `{"timeout_s": 100, "group": {"services": [{"name": "main", "image": "x"}, {"name": "db", "image": "x"}]}}`
	checked = `{"group": {"services": [{"name": "main", "image": "x", "depends_on": [{"service": "db", "condition": "healthy"}]},
		{"name": "db", "image": "x", "health_check": {"command": ["x"], "interval_s": 10, "retries": 3, "start_period_s": 4, "start_interval_s": 2}}]}}`
)

var starved = &apiv1.Usage{Starved: true, StalledS: 5}

// command runs one in the main service, and lets something befall the group meanwhile.
func (g trial) command(t *testing.T, meanwhile func()) (exit *apiv1.ExecEvent_Exit, err error) {
	command, err := g.Exec(t.Context(), &apiv1.ExecRequest{})
	require.NoError(t, err)
	g.change(meanwhile)
	err = command.Follow(func(event *apiv1.ExecEvent) error { exit = event.Exit; return nil })
	return exit, err
}

func TestNoOutcomeHidesWhatBefellAnotherService(t *testing.T) {
	inGroup(t, "a loss that is found only as it is killed", pair, func(t *testing.T, g trial) {
		_, err := g.command(t, func() { g.members[1].lost = sandbox.Lost("by its host") })
		require.Equal(t, apiv1.Error_lost, apiv1.ErrorOf(err).Code)
		g.members[0].exit(apiv1.Reason_completed, 1)
		require.Nil(t, <-g.results)
	})
	inGroup(t, "a write that a volume dropped", pair, func(t *testing.T, g trial) {
		g.change(func() { g.failure = errors.New("EIO") })
		g.members[0].exit(apiv1.Reason_completed, 0)
		require.Nil(t, <-g.results)
	})
	inGroup(t, "starvation spoils only the commands that it met", pair, func(t *testing.T, g trial) {
		exit, _ := g.command(t, func() { g.members[1].usage = starved })
		require.Equal(t, sandbox.Starved, exit.Unscorable)
		exit, _ = g.command(t, func() {})
		require.Empty(t, exit.Unscorable)
	})
	inGroup(t, "each stop spoils what it met, though an earlier one was longer", pair, func(t *testing.T, g trial) {
		for _, stop := range []time.Duration{2 * time.Second, time.Second, 0, 200 * time.Millisecond} {
			exit, _ := g.command(t, func() { g.members[1].stopped += stop })
			require.Equal(t, stop > 0, exit.Unscorable == sandbox.Frozen, stop)
		}
		g.members[0].exit(apiv1.Reason_completed, 1)
		require.Equal(t, sandbox.Frozen, (<-g.results).Unscorable)
	})
	for _, c := range []struct {
		reason     apiv1.Reason
		code       int32
		unscorable string
	}{{apiv1.Reason_completed, 0, ""}, {apiv1.Reason_completed, 1, sandbox.Starved}, {apiv1.Reason_timeout, 137, sandbox.Starved}, {apiv1.Reason_out_of_memory, 137, ""}} {
		inGroup(t, "starvation, and then "+c.reason.String(), pair, func(t *testing.T, g trial) {
			g.change(func() { g.members[1].usage = starved })
			g.members[0].exit(c.reason, c.code)
			result := <-g.results
			require.Equal(t, c.reason, result.Reason)
			require.Equal(t, c.unscorable, sandbox.WhyUnscorable(result))
		})
	}
}

func TestAGroupWithNoRunningServiceKeepsItsPromises(t *testing.T) {
	stopAll := func(t *testing.T, g trial) {
		for _, name := range []string{"main", "db"} {
			_, err := g.StopService(t.Context(), name)
			require.NoError(t, err)
		}
	}
	inGroup(t, "the fence", pair, func(t *testing.T, g trial) {
		stopAll(t, g)
		g.fence()
		require.Nil(t, <-g.results)
	})
	inGroup(t, "the timeout, less a pause", pair, func(t *testing.T, g trial) {
		began := time.Now()
		time.Sleep(30 * time.Second)
		stopAll(t, g)
		require.NoError(t, g.Pause(t.Context()))
		time.Sleep(time.Hour)
		g.Resume()
		require.Equal(t, apiv1.Reason_timeout, (<-g.results).Reason)
		require.Equal(t, time.Hour+100*time.Second, time.Since(began))
	})
}

func TestHealthChecksComeAtDockersTimes(t *testing.T) {
	const unhealthyAfter = (2 + 2 + 10 + 10) * time.Second // the second check is the first that counts
	inGroup(t, "on a sound host", checked, func(t *testing.T, g trial) {
		began := time.Now()
		_, err := g.Exec(t.Context(), &apiv1.ExecRequest{})
		require.Equal(t, apiv1.Error_refused, apiv1.ErrorOf(err).Code)
		result := <-g.results
		require.Equal(t, []any{apiv1.Reason_failed_to_start, "", unhealthyAfter, 4}, []any{result.Reason, result.Unscorable, time.Since(began), g.members[1].commands})
		require.Nil(t, g.members[0])
	})
	inGroup(t, "later by its stalls and pauses, and then not the task's fault", checked, func(t *testing.T, g trial) {
		began := time.Now()
		g.change(func() { g.members[1].usage = starved })
		require.NoError(t, g.Pause(t.Context()))
		time.Sleep(time.Minute)
		g.Resume()
		require.Equal(t, sandbox.Starved, (<-g.results).Unscorable)
		require.Equal(t, unhealthyAfter+65*time.Second, time.Since(began))
	})
}

func TestAProgramCannotMakeItsGroupFailToStart(t *testing.T) {
	const check = `"health_check": {"command": ["x"], "interval_s": 1, "retries": 1}`
	inGroup(t, "so it starts after the services that do not wait for it", `{"group": {"services": [{"name": "main", "image": "x"},
		{"name": "db", "image": "x", `+check+`}]}}`, func(t *testing.T, g trial) {
		require.Equal(t, apiv1.Reason_failed_to_start, (<-g.results).Reason)
		require.Nil(t, g.members[0])
	})
	inGroup(t, "and no later failure ends it", `{"group": {"services": [{"name": "main", "image": "x", `+check+`},
		{"name": "a", "image": "x", "depends_on": [{"service": "main", "condition": "healthy"}], `+check+`},
		{"name": "b", "image": "x", "depends_on": [{"service": "a", "condition": "succeeded"}]}]}}`, func(t *testing.T, g trial) {
		time.Sleep(time.Minute)
		synctest.Wait()
		g.members[1].exit(apiv1.Reason_completed, 1)
		synctest.Wait()
		g.members[2].exit(apiv1.Reason_failed_to_start, 127)
		synctest.Wait()
		_, err := g.command(t, func() {})
		require.NoError(t, err)
		g.members[0].exit(apiv1.Reason_completed, 3)
		result := <-g.results
		require.Equal(t, []any{apiv1.Reason_completed, int32(3), ""}, []any{result.Reason, result.ExitCode, result.Unscorable})
	})
}

func TestAStalledHostDoesNotHoldAStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		site := &fakeSite{stall: make(chan struct{})}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := planOf(t, pair).Start(ctx, site, nil, nil, sandbox.ID{}, nil, nil)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		close(site.stall)
		synctest.Wait()
		require.True(t, site.closed)
	})
}
