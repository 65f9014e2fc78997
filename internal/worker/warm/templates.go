// Package warm starts Python jobs from templates: interpreters that were saved after importing the modules of a create's preload.
//
// A template is made in an ordinary sandbox, and is then only a sealed file. A job is an ordinary sandbox too, whose program maps
// that file when it starts. So nothing here has, or gives, any privilege. A job for which there is no template, or that might
// behave otherwise in it, runs cold: in a new interpreter, which first makes the same imports, outside its limits. See docs/preload.md and journal/warm-python.md.
package warm

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	goruntime "runtime"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

const (
	maxRecipes = 256 // that a worker remembers
	maxMaking  = 4   // templates at once
	// Templates may take one part in workerShare of a worker's memory.
	workerShare = 4
	idleAfter   = 20 * time.Second
	// The jobs of a template share its addresses. So it is replaced once it has cost each of them only
	// renewalCPU, or else after renewAfter. If it cannot be, it is dropped after maxAge.
	renewalCPU, renewAfter, maxAge = 500 * time.Microsecond, time.Minute, 2 * time.Minute
	// After a failure, a recipe rests for restFactor times as long as that took, and at least minRest.
	restFactor, minRest = 10, 2 * time.Second
)

var errNotReady = errors.New("its worker had no template yet")

// Config is what templates need of their worker.
type Config struct {
	Runtime runtime.Runtime
	// Dir is where the libraries are compiled, if they were not built in.
	Dir string
	// MemoryMiB is the worker's capacity.
	MemoryMiB int64
	// Hold takes memory from that capacity, or gives it back if the number is negative.
	Hold   func(memoryMiB int64)
	Logger *slog.Logger
}

// Templates are those of one worker.
type Templates struct {
	cfg     Config
	runtime runtime.Restorer
	unable  error // why it can have none
	heldMiB atomic.Int64

	mu      sync.Mutex // taken before whatever Config.Hold takes
	entries map[key]*entry
	making  int
}

// An entry is what is known of one recipe.
type entry struct {
	current  *template
	failure  error // why there is none
	jobs     int
	isMaking bool
	usedAt   time.Time
	restEnds time.Time
}

// New returns an empty set.
func New(cfg Config) *Templates {
	ts := &Templates{cfg: cfg, entries: map[key]*entry{}}
	if ts.runtime, _ = cfg.Runtime.(runtime.Restorer); ts.runtime == nil || !ts.runtime.CanRestore() {
		ts.unable = errors.New("its worker's sandboxes are lean or simulated")
	} else if goruntime.GOARCH != "amd64" {
		ts.unable = errors.New("its worker is not x86-64")
	}
	return ts
}

// A Job is a sandbox that has preload. A nil Job is any other, and its methods do nothing more.
type Job struct {
	templates   *Templates
	incarnation context.Context
	enclosure   runtime.Enclosure
	recipe      recipe
	entry       *entry    // nil if no template could serve it
	template    *template // nil if it runs cold
	whyCold     error
	imports     bool  // its modules, first
	heldMiB     int64 // for those, if it runs cold
	hasRun      atomic.Bool
}

// Begin finds a template for a spec that is about to start. It never waits for one, and may add to the spec's variables. The job must be ended.
func (ts *Templates) Begin(incarnation context.Context, in runtime.Enclosure, spec *sandbox.Spec) *Job {
	if len(spec.Preload) == 0 {
		return nil
	}
	fixHashSeed(spec)
	j := &Job{templates: ts, incarnation: incarnation, enclosure: in, whyCold: ts.unable}
	if j.whyCold == nil {
		j.recipe, j.whyCold = recipeOf(spec)
	}
	if j.whyCold == nil {
		j.whyCold = checkProgram(spec, j.recipe)
	}
	if j.whyCold == nil {
		j.imports = true
		j.entry, j.template, j.whyCold = ts.take(j.recipe.key)
	}
	if j.whyCold == nil {
		if j.whyCold = j.template.manifest.check(spec, j.recipe); j.whyCold != nil {
			j.leaveTemplate()
		}
	}
	return j
}

func (ts *Templates) take(k key) (*entry, *template, error) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	e := ts.entries[k]
	if e == nil {
		if len(ts.entries) >= maxRecipes && !ts.forgetOne() {
			return nil, nil, errors.New("its worker has too many templates")
		}
		e = &entry{failure: errNotReady}
		ts.entries[k] = e
		ts.forgetWhenIdle(k, e, idleAfter)
	}
	e.jobs, e.usedAt = e.jobs+1, time.Now()
	if t := e.current; t != nil && (time.Since(t.madeAt) > maxAge || t.sources.hasChanged()) {
		ts.replace(e, nil)
	}
	if e.current == nil {
		return e, nil, e.failure
	}
	e.current.uses++
	e.current.refs++
	return e, e.current, nil
}

// forgetOne keeps jobs whose recipes never recur from shutting others out. It is called with mu held.
func (ts *Templates) forgetOne() bool {
	for k, e := range ts.entries {
		if e.current == nil && !e.isMaking {
			delete(ts.entries, k)
			return true
		}
	}
	return false
}

func (ts *Templates) forgetWhenIdle(k key, e *entry, wait time.Duration) {
	time.AfterFunc(wait, func() {
		ts.mu.Lock()
		defer ts.mu.Unlock()
		switch left := idleAfter - time.Since(e.usedAt); {
		case ts.entries[k] != e:
		case left > 0 || e.isMaking:
			ts.forgetWhenIdle(k, e, max(left, time.Second))
		default:
			ts.replace(e, nil)
			delete(ts.entries, k)
		}
	})
}

// replace and release are called with mu held.
func (ts *Templates) replace(e *entry, t *template) {
	if t != nil {
		t.refs = 1
		ts.hold(t.memoryMiB)
	}
	if e.current != nil {
		ts.release(e.current)
	}
	e.current = t
}

func (ts *Templates) release(t *template) {
	if t.refs--; t.refs == 0 {
		go t.close() // freeing its pages takes milliseconds
		ts.hold(-t.memoryMiB)
	}
}

func (ts *Templates) hold(memoryMiB int64) {
	ts.heldMiB.Add(memoryMiB)
	ts.cfg.Hold(memoryMiB)
}

// Clear drops every template. The memory of each is free once its jobs have gone.
func (ts *Templates) Clear() {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	for _, e := range ts.entries {
		ts.replace(e, nil)
	}
	clear(ts.entries)
}

// YieldTo drops the templates if they alone would keep a spec off the worker.
func (ts *Templates) YieldTo(spec *sandbox.Spec) {
	if held := ts.heldMiB.Load(); held > 0 && held+int64(sandbox.MemoryRequestMiB(spec)) > ts.cfg.MemoryMiB {
		ts.Clear()
	}
}

// Start calls start with the context that the job needs.
func (j *Job) Start(ctx context.Context, start func(context.Context) (runtime.Process, error)) (runtime.Process, error) {
	if j == nil || !j.imports {
		return start(ctx)
	}
	if j.template != nil {
		return start(runtime.WithLibrary(ctx, runtime.Library{File: j.template.file, IsTemplate: true}))
	}
	importer, err := newImporter(j.templates.cfg.Dir, j.recipe)
	if err != nil {
		return nil, err
	}
	defer importer.Close()
	return start(runtime.WithLibrary(ctx, runtime.Library{File: importer, HoldMemory: j.holdMemory}))
}

// holdMemory takes what a cold job's imports use from the worker's capacity, as a template's memory is.
func (j *Job) holdMemory(takenMiB int64) int64 {
	j.heldMiB = min(takenMiB, j.recipe.mostColdMiB())
	j.templates.cfg.Hold(j.heldMiB)
	return j.heldMiB
}

// Explain says in the job's result why it ran cold, if it did.
func (j *Job) Explain(result *apiv1.Result) {
	if j == nil {
		return
	}
	j.hasRun.Store(result.Reason != apiv1.Reason_killed && result.Reason != apiv1.Reason_failed_to_start)
	if j.whyCold == nil {
		warmJobsMetric.Inc()
		return
	}
	coldJobsMetric.Inc()
	result.ColdReason = strings.ToValidUTF8(fmt.Sprintf("%.256s", j.whyCold), "?")
}

func (j *Job) leaveTemplate() {
	if j.template != nil {
		j.templates.mu.Lock()
		defer j.templates.mu.Unlock()
		j.templates.release(j.template)
		j.template = nil
	}
}

// End is called when the job's processes have gone. It does not wait, and calls vacate once the job's room is free.
// If a template is due, that is first made in the room, so that a full worker can make one too.
func (j *Job) End(vacate func()) {
	if j == nil {
		vacate()
		return
	}
	j.leaveTemplate()
	if j.heldMiB > 0 {
		j.templates.cfg.Hold(-j.heldMiB)
	}
	if j.entry == nil || !j.hasRun.Load() || !j.templates.beginMaking(j.recipe.key, j.entry) {
		vacate()
		return
	}
	go func() {
		defer vacate()
		began := time.Now()
		t, err := j.templates.make(j.incarnation, j.enclosure, j.recipe)
		j.endMaking(t, err, time.Since(began))
	}()
}

func (ts *Templates) beginMaking(k key, e *entry) bool {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	t := e.current
	isDue := t == nil && e.jobs > 1 || t != nil && (time.Duration(t.uses)*renewalCPU > t.cpu || time.Since(t.madeAt) > renewAfter)
	if !isDue || e.isMaking || ts.entries[k] != e || ts.making >= maxMaking || time.Now().Before(e.restEnds) {
		return false
	}
	e.isMaking = true
	ts.making++
	return true
}

func (j *Job) endMaking(t *template, err error, took time.Duration) {
	ts, e := j.templates, j.entry
	ts.mu.Lock()
	defer ts.mu.Unlock()
	e.isMaking = false
	ts.making--
	if err == nil {
		room := min(ts.cfg.MemoryMiB/workerShare, ts.cfg.MemoryMiB-int64(sandbox.MemoryRequestMiB(j.recipe.sandbox))) - ts.heldMiB.Load()
		if t.memoryMiB <= room && ts.entries[j.recipe.key] == e && j.incarnation.Err() == nil {
			e.failure, e.usedAt = errNotReady, time.Now()
			ts.replace(e, t)
			return
		}
		t.close()
		err = errors.New("its worker has no memory to spare for it")
	}
	failure := fmt.Errorf("no template could be made: %w", err)
	if failure.Error() != e.failure.Error() && j.incarnation.Err() == nil {
		ts.cfg.Logger.Info("jobs with preload run cold", "preload", j.recipe.modules, "because", err)
	}
	e.failure, e.restEnds = failure, time.Now().Add(max(minRest, restFactor*took))
}
