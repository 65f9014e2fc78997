package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/cli/cluster"
)

// isPaused asks the sandbox's worker, since a status may lag.
func (a api) isPaused(id string) bool {
	return ok[sandbox](a, "GET", "/v1/sandboxes/"+id+"/details", nil).Paused
}

// post retries an answer of 503, as a client would on a busy machine.
func (a api) post(path string, body object) (r response) {
	within(a.t, patience, path, func() bool { r = a.send("POST", path, body); return r.status != 503 })
	return r
}

func (a api) confirm(path string, body object) { decode[object](a.t, a.post(path, body), 200) }

// idleInCell creates and kills sandboxes until one is placed in a cell.
func (a api) idleInCell(c *cluster.Cluster, run string, cell int) (id string) {
	within(a.t, patience, "a sandbox in that cell", func() bool {
		sb := a.waitForState(a.create(object{"run": run, "idle": true, "cpu_request_millis": 10, "memory_mib": 32}).ID, "running")
		if id = sb.ID; c.Node(sb.Worker).Cell == cell {
			return true
		}
		ok[sandbox](a, "DELETE", "/v1/sandboxes/"+id, nil)
		return false
	})
	return id
}

func TestPauses(t *testing.T) {
	c, a := start(t, cluster.Plan{Cells: 2, Workers: workers(2, 16)})
	idleIn := func(a api, run string) string {
		return a.create(object{"run": run, "idle": true, "cpu_request_millis": 10, "memory_mib": 32}).ID
	}
	for name, pathOf := range map[string]func(id string) string{
		"sandbox": func(id string) string { return "/v1/sandboxes/" + id },
		"run":     func(string) string { return "/v1/runs/run" },
	} {
		a.subtest("no late call on a "+name+" undoes a later one", func(t *testing.T, a api) {
			id := idleIn(a, name)
			for _, step := range []struct {
				verb   string
				body   object
				paused bool
			}{
				{"pause", object{"key": "1"}, true},
				{"resume", object{"key": "1"}, false},
				{"pause", object{"key": "1"}, false},
				{"pause", object{}, true},
				{"resume", object{"key": "1"}, true},
				{"resume", object{"key": "3", "abandoned_keys": []string{"2"}}, false},
				{"pause", object{"key": "2"}, false},
			} {
				a.confirm(pathOf(id)+"/"+step.verb, step.body)
				require.Equal(t, step.paused, a.isPaused(id), step)
			}
			a.fails(400, "POST", pathOf(id)+"/pause", object{"key": strings.Repeat("k", 10_000)})
			a.fails(400, "POST", pathOf(id)+"/pause", object{"key": "k", "abandoned_keys": []string{"k"}})
		})
	}
	a.subtest("a run and its sandboxes", func(t *testing.T, a api) {
		own, other, outside := idleIn(a, "r"), idleIn(a, "r"), idleIn(a, "outside")
		require.Contains(t, swarmbox(t, "pause", "--dir", c.Dir, own).succeeds(), "running (paused)")
		swarmbox(t, "pause", "--dir", c.Dir, "--run", "r").succeeds()
		later := idleIn(a, "r")
		paused := func() []bool {
			return []bool{a.isPaused(own), a.isPaused(other), a.isPaused(later), a.isPaused(outside)}
		}
		require.Equal(t, []bool{true, true, true, false}, paused())
		within(t, patience, "a status", func() bool { sb := a.get(later); return sb.Paused && sb.State == "running" })
		require.Contains(t, swarmbox(t, "ls", "--dir", c.Dir).succeeds(), "r (paused)")
		a.fails(429, "POST", "/v1/sandboxes/"+later+"/exec", object{"key": "k", "command": sh("echo ran")})
		a.fails(409, "POST", "/v1/sandboxes/"+later+"/resume", nil)

		swarmbox(t, "resume", "--dir", c.Dir, "--run", "r").succeeds()
		require.Equal(t, []bool{true, false, false, false}, paused())
		output, _ := a.execOutput("POST", "/v1/sandboxes/"+later+"/exec", object{"key": "k", "command": sh("echo ran")})
		require.Equal(t, "ran\n", output)

		a.confirm("/v1/runs/r/pause", object{})
		swarmbox(t, "kill", "--dir", c.Dir, "--run", "r").succeeds()
		require.Equal(t, "killed", a.result(own).Reason)
		require.False(t, a.get(own).Paused)
		a.fails(409, "POST", "/v1/sandboxes/"+own+"/pause", nil)
		require.False(t, a.isPaused(idleIn(a, "r")), "the name can be used anew")
	})
}

func TestAResumeIsAdmittedLikeACreate(t *testing.T) {
	_, a := start(t, cluster.Plan{Workers: []cluster.Workers{{Count: 1, Slots: 8, CPUMillis: 1000, MemoryMiB: 1024}}})
	request := func(run string, cpuMillis int) object {
		return object{"run": run, "idle": true, "cpu_millis": cpuMillis, "memory_mib": 32}
	}
	alone := a.create(request("alone", 1000)).ID
	a.confirm("/v1/sandboxes/"+alone+"/pause", object{})
	inRun := a.create(request("r", 1000)).ID
	a.confirm("/v1/runs/r/pause", object{})
	other := a.create(request("other", 500)).ID

	require.Equal(t, 429, a.post("/v1/sandboxes/"+alone+"/resume", object{"key": "k"}).status)
	ok[sandbox](a, "DELETE", "/v1/sandboxes/"+a.create(request("other", 500)).ID, nil) // that refusal holds nothing
	require.Equal(t, 429, a.post("/v1/runs/r/resume", object{"key": "k"}).status)
	require.Equal(t, 429, a.post("/v1/sandboxes", request("other", 500)).status, "the run's resume comes first")
	ok[sandbox](a, "DELETE", "/v1/sandboxes/"+other, nil)
	within(t, patience, "the run to resume by itself", func() bool { return !a.isPaused(inRun) })
	within(t, patience, "its retry to say so", func() bool { return a.post("/v1/runs/r/resume", object{"key": "k"}).status == 200 })

	require.True(t, a.isPaused(alone))
	a.confirm("/v1/sandboxes/"+inRun+"/pause", object{})
	a.confirm("/v1/sandboxes/"+alone+"/resume", object{"key": "k"})
	require.False(t, a.isPaused(alone))
}

func TestAPausedSandboxDiesWithItsWorkerAndHolder(t *testing.T) {
	c, a := start(t, cluster.Plan{Workers: workers(1, 1)})
	sleepers, worker := newSleepers(), c.Role(cluster.Worker)[0]
	id := a.create(sleepers.request("r", 0)).ID
	sleepers.waitFor(t, 1)
	a.confirm("/v1/runs/r/pause", object{})

	worker.Pause() // so that it can thaw nothing
	lists, _ := filepath.Glob(fmt.Sprint("/proc/", worker.PID(), "/task/*/children"))
	for _, list := range lists {
		children, _ := os.ReadFile(list)
		for child := range strings.FieldsSeq(string(children)) {
			pid, err := strconv.Atoi(child)
			require.NoError(t, err)
			require.NoError(t, syscall.Kill(pid, syscall.SIGKILL))
		}
	}
	worker.Kill()
	within(t, deadWithin, "its death", func() bool { return len(sleepers.scan()) == 0 })

	require.NoError(t, worker.Start())
	require.False(t, a.waitForState(id, "lost").Paused)
	require.Equal(t, "completed", a.run(echo("other", 1)).Reason)
	require.True(t, a.isPaused(a.create(sleepers.request("r", 1)).ID), "the run is still paused")
}

func TestACallWhoseCallerHasGoneUndoesNoLaterCall(t *testing.T) {
	c, a := start(t, cluster.Plan{Workers: workers(1, 4)})
	id, began := a.idleInCell(c, "r", 0), time.Now().UnixMicro()
	for _, subject := range []string{"/v1/sandboxes/" + id, "/v1/runs/r"} {
		a.confirm(subject+"/resume", object{})
		require.Equal(t, 409, a.post(subject+"/pause", object{"began_us": began}).status)
	}
	require.Equal(t, 409, a.send("DELETE", fmt.Sprint("/v1/runs/r?began_us=", began), nil).status)
	worker := c.Role(cluster.Worker)[0].Name
	require.Equal(t, 409, a.post("/v1/workers/"+worker+"/drain?began_us=1", nil).status, "it has started since")
	require.False(t, a.isPaused(id))
}
