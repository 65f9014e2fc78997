package warm

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func job() *sandbox.Spec {
	return &sandbox.Spec{Run: "run", Command: []string{"python3", "-u", "main.py"}, Preload: []string{"numpy"}, CpuMillis: 1000, MemoryMib: 512}
}

func TestATemplateIsOfOneTenantAndHasNothingOfAJobs(t *testing.T) {
	plain, err := recipeOf(job())
	require.NoError(t, err)
	own := job()
	own.Command, own.Env, own.Stdin, own.Key = append(own.Command, "secret"), map[string]string{"TOKEN": "secret"}, []byte("secret"), "secret"
	own.Files, own.AllowNetwork = []*apiv1.File{{Path: "secret"}}, []string{"secret:1"}
	same, _ := recipeOf(own)
	require.Equal(t, plain, same)

	for name, change := range map[string]func(*sandbox.Spec){
		"tenant":  func(s *sandbox.Spec) { s.Run = "lab~run" },
		"root":    func(s *sandbox.Spec) { s.Root = "other" },
		"user":    func(s *sandbox.Spec) { s.User = "nobody" },
		"flag":    func(s *sandbox.Spec) { s.Command[1] = "-O" },
		"setting": func(s *sandbox.Spec) { s.Env = map[string]string{"PYTHONHASHSEED": "1"} },
		"CPUs":    func(s *sandbox.Spec) { s.CpuMillis = 2000 },
	} {
		spec := job()
		change(spec)
		other, err := recipeOf(spec)
		require.NoError(t, err)
		require.NotEqual(t, plain.key, other.key, name)
	}
}

func TestAJobsFilesMustNotChangeItsImports(t *testing.T) {
	m, err := parseManifest("directory /app\x00variable LEVEL\x00entry link\x00module re\x00path /app\x00path /app/conf/a.json\x00searched /app/.local/lib\x00")
	require.NoError(t, err)
	for name, fits := range map[string]bool{
		"main.py": true, "re.txt": true, "conf/b.json": true, "data/re/a.txt": true,
		"re.py": false, "./re/__init__.py": false, "link/x": false, "conf/a.json": false, ".local/lib/x.pth": false,
	} {
		spec := job()
		spec.Files = []*apiv1.File{{Path: name}}
		r, _ := recipeOf(spec)
		require.Equal(t, fits, m.check(spec, r) == nil, name)
	}
}

func TestAJobThatPreparesForItsImportsGoesWithoutItsPreload(t *testing.T) {
	for file, keeps := range map[[2]string]bool{
		{"main.py", "import numpy, os; os.environ['LEVEL'] = '2'; sys.path.append('.')"}: true,
		{"main.py", "os.environ['LEVEL'] == '2'; import numpy"}:                          true,
		{"main.py", "os.environ['LEVEL'] = '2'; import numpy"}:                           false,
		{"lib/a.py", "os.environ.setdefault('LEVEL', '2'); from numpy import e"}:         false,
		{"main.py", "sys.path.insert(0, 'lib')"}:                                         false,
		{"tests/numpy.py", ""}:                                                           false, {"src/numpy/__init__.py", ""}: false, {"numpy.txt", "sys.path = []"}: true,
	} {
		spec := job()
		spec.Files = []*apiv1.File{{Path: file[0], Content: []byte(file[1])}}
		r, _ := recipeOf(spec)
		require.Equal(t, keeps, checkProgram(spec, r) == nil, file)
	}
	apart := program{[]byte("import numpy"), []byte("os.environ['LEVEL'] = '2'")}
	require.Error(t, apart.checkPreparations([]string{"numpy"}))
}

func TestAJobWhoseFileCouldRunAsPythonStartsGoesWithoutItsPreload(t *testing.T) {
	for fileAndPath, keeps := range map[[2]string]bool{
		{"main.py", ""}: true, {"main.py", "/opt"}: true, {"model.pth", ""}: true, {"library/a.py", "lib"}: true,
		{"main.py", "."}: false, {"main.py", "/opt:"}: false, {"lib/os.py", "/work/lib/"}: false,
		{"x/sitecustomize.py", ""}: false, {".local/lib/python3.11/site-packages/a.pth", ""}: false,
	} {
		spec := job()
		spec.Files, spec.Env = []*apiv1.File{{Path: fileAndPath[0]}}, map[string]string{"PYTHONPATH": fileAndPath[1]}
		r, _ := recipeOf(spec)
		require.Equal(t, keeps, checkProgram(spec, r) == nil, fileAndPath)
	}
}

// The file of a template that has no saved process stands in for one whose libraries have changed.
func TestAJobThatCannotBeRestoredStillImportsFirst(t *testing.T) {
	longest := slices.Repeat([]string{strings.Repeat("x", sandbox.MaxNameBytes)}, sandbox.MaxPreload)
	longest[0] = "xml.dom"
	template, err := newFile(t.TempDir(), recipe{modules: longest, sandbox: job()})
	require.NoError(t, err)
	defer template.Close()
	python := exec.Command("/usr/bin/python3", "-c", "import os, xml; print(xml.dom.__name__, 'LD_' in str(os.environ), os.path.exists('/proc/self/fd/3'))")
	python.Env, python.ExtraFiles = []string{"LD_AUDIT=/proc/self/fd/3"}, []*os.File{template}
	printed, err := python.CombinedOutput()
	require.NoError(t, err, string(printed))
	require.Equal(t, "xml.dom False False\n", string(printed))
}

func TestAChangeOnTheHostEndsATemplate(t *testing.T) {
	root := t.TempDir()
	m := &manifest{paths: set{"/lib/grader/rules.py": true}, searched: set{"/lib/absent/site": true}}
	for name, change := range map[string]func() error{
		"an edit":         func() error { return os.WriteFile(root+"/lib/grader/rules.py", []byte("x"), 0o644) },
		"a new directory": func() error { return os.Mkdir(root+"/lib/absent", 0o755) },
		"a move":          func() error { return os.Rename(root+"/lib/grader", root+"/old") },
	} {
		require.NoError(t, errors.Join(os.MkdirAll(root+"/lib/grader", 0o755), os.WriteFile(root+"/lib/grader/rules.py", nil, 0o644)))
		_, err := watchSources(map[string]string{"/": root}, m, time.Now().Add(-time.Hour))
		require.ErrorContains(t, err, "just changed")
		w, err := watchSources(map[string]string{"/": root}, m, time.Now().Add(clockTick))
		require.NoError(t, err)
		require.False(t, w.hasChanged())
		require.NoError(t, change())
		require.True(t, w.hasChanged(), name)
		w.close()
	}
}

func TestATemplatesLife(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ts := New(Config{MemoryMiB: 1024, Hold: func(int64) {}, Logger: slog.New(slog.DiscardHandler)})
		ts.unable = nil
		incarnation, fence := context.WithCancel(t.Context())
		// run ends a job, and says whether that made a template.
		run := func(failure error) bool {
			j := ts.Begin(incarnation, nil, job())
			j.leaveTemplate()
			isDue := ts.beginMaking(j.recipe.key, j.entry)
			if isDue {
				j.endMaking(&template{memoryMiB: 100, manifest: &manifest{}, madeAt: time.Now(), cpu: 2 * renewalCPU}, failure, 0)
			}
			return isDue
		}
		require.False(t, run(nil), "one job is not worth it")
		require.True(t, run(errors.New("no such module")))
		require.False(t, run(nil), "it rests after a failure")
		time.Sleep(minRest)
		require.Equal(t, []bool{true, false, false, true}, []bool{run(nil), run(nil), run(nil), run(nil)}, "it is renewed once it has paid for itself")
		require.EqualValues(t, 100, ts.heldMiB.Load())

		long := ts.Begin(incarnation, nil, job())
		time.Sleep(idleAfter + time.Second)
		require.EqualValues(t, 100, ts.heldMiB.Load(), "a live job has its pages")
		long.End(func() {})
		require.Zero(t, ts.heldMiB.Load())

		require.Equal(t, []bool{false, true}, []bool{run(nil), run(nil)})
		ts.YieldTo(&sandbox.Spec{MemoryMib: 924})
		require.EqualValues(t, 100, ts.heldMiB.Load())
		ts.YieldTo(&sandbox.Spec{MemoryMib: 925})
		require.Zero(t, ts.heldMiB.Load())

		fence()
		require.Equal(t, []bool{false, true}, []bool{run(nil), run(nil)})
		require.Zero(t, ts.heldMiB.Load(), "none outlives the fence")
	})
}

func TestASealedTemplateCannotChange(t *testing.T) {
	dir := t.TempDir()
	file, err := newFile(dir, recipe{sandbox: job()})
	require.NoError(t, err)
	defer file.Close()
	memoryMiB, err := seal(file, dir)
	require.NoError(t, err)
	require.EqualValues(t, 2, memoryMiB)
	_, err = file.WriteAt([]byte{1}, 0)
	require.ErrorIs(t, err, os.ErrPermission)
	require.ErrorIs(t, file.Truncate(0), os.ErrPermission)
}
