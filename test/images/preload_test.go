package images

import (
	_ "embed"
	"maps"
	"strings"
	"sync/atomic"
	"testing"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/lab/imagetest"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

//go:embed testdata/odd-programs.py
var oddPrograms string

const noTemplateYet = "its worker had no template yet"

func pythonJob(like *apiv1.CreateRequest, args ...string) *apiv1.CreateRequest {
	req := like.CloneVT()
	req.Command = append([]string{"python3"}, args...)
	return req
}

// settled runs a job until its worker has made a template for it, or has found that it cannot.
func (l lab) settled(t *testing.T, req *apiv1.CreateRequest) (result *apiv1.Result) {
	t.Helper()
	within(t, "a template", func() bool {
		result = l.run(t, req.CloneVT())
		return result.ColdReason != noTemplateYet && !strings.Contains(result.ColdReason, "took over")
	})
	return result
}

func verdict(r *apiv1.Result) []any {
	all := []any{r.Reason, r.ExitCode, string(r.Stdout), string(r.Stderr)}
	for _, file := range r.Files {
		all = append(all, string(file.Content))
	}
	return all
}

var recipes atomic.Uint32

// agreed runs a job before its worker has a template and afterwards, and returns the later result.
func (l lab) agreed(t *testing.T, name string, req *apiv1.CreateRequest) *apiv1.Result {
	t.Helper()
	cold, warm := l.coldAndWarm(t, name, req)
	assert.Equal(t, verdict(cold), verdict(warm), name)
	return warm
}

func (l lab) coldAndWarm(t *testing.T, name string, req *apiv1.CreateRequest) (cold, warm *apiv1.Result) {
	t.Helper()
	first := req.CloneVT()
	for bits := recipes.Add(1); bits > 0; bits /= 2 { // a list that no job has had, and that imports no more
		first.Preload = append(first.Preload, []string{"sys", "os"}[bits%2])
	}
	cold, warm = l.run(t, first), l.settled(t, req)
	assert.NotEmpty(t, cold.ColdReason, name)
	return cold, warm
}

// compare also runs it without its preload, and returns why it ran cold though its worker had time to make a template.
func (l lab) compare(t *testing.T, name string, req *apiv1.CreateRequest) (coldReason string) {
	t.Helper()
	return l.compareWithPlain(t, name, req, l.agreed(t, name, req))
}

func (l lab) compareWithPlain(t *testing.T, name string, req *apiv1.CreateRequest, warm *apiv1.Result) (coldReason string) {
	t.Helper()
	env := map[string]string{"PYTHONHASHSEED": "0"}
	maps.Copy(env, req.Env)
	req.Preload, req.Env = nil, env
	assert.Equal(t, verdict(l.run(t, req)), verdict(warm), name)
	return warm.ColdReason
}

func (l lab) compareOddPrograms(t *testing.T, like *apiv1.CreateRequest, heavyModule string) {
	like.Env, like.OutputFiles, like.Stdin = map[string]string{"OWN": "secret"}, []string{"out"}, []byte("input\n")
	for i, text := range strings.Split(strings.ReplaceAll(oddPrograms, "numpy", heavyModule), "\n### ")[1:] {
		name, program, _ := strings.Cut(text, "\n")
		ways := [][]string{{"main.py", "é"}, {"-c", program, "-x"}, {"-m", "main", ""}, {"-", "last"}}
		if !strings.HasPrefix(name, "its own") && name != "traceback" {
			ways = ways[i%len(ways):][:1]
		}
		for _, args := range ways {
			req := pythonJob(like, args...)
			req.Files = []*apiv1.File{{Path: "main.py", Content: []byte(program)}}
			if args[0] == "-" {
				req.Stdin = []byte(program)
			}
			assert.Empty(t, l.compare(t, name+", by "+args[0], req), name)
		}
	}
}

// distinct counts the different words that some warm runs of a program print.
func (l lab) distinct(t *testing.T, runs int, like *apiv1.CreateRequest, program string) int {
	words := map[string]bool{}
	within(t, "warm runs", func() bool {
		result := l.settled(t, pythonJob(like, "-c", "assert 'swarmbox-template' in open('/proc/self/maps').read(); "+program))
		require.Empty(t, result.ColdReason)
		if result.ExitCode != 0 { // its addresses have collided with the template's
			require.Contains(t, string(result.Stderr), "AssertionError")
			return false
		}
		for word := range strings.FieldsSeq(string(result.Stdout)) {
			words[word] = true
		}
		runs--
		return runs == 0
	})
	return len(words)
}

func TestAWarmJobDoesWhatAColdOneDoes(t *testing.T) {
	l := start(t, workers(1, 4))
	numpy := &apiv1.CreateRequest{Preload: []string{"numpy"}, MemoryMib: 256, CpuMillis: 2000}
	l.compareOddPrograms(t, numpy.CloneVT(), "numpy")

	maths := &apiv1.CreateRequest{Preload: []string{"numpy", "sympy", "multiprocessing"}}
	require.Equal(t, 4*5, l.distinct(t, 4, maths, "import multiprocessing as m, numpy as n, random, sympy.core.random as r, sympy as s; "+
		"print(n.random.rand(), random.random(), r.random(), f'{s.Dummy().dummy_index}{s.Dummy._prng.random()}', m.current_process().authkey.hex())"))

	for _, args := range [][]string{{"sub/main.py"}, {"-c", "import os; os.chdir('sub'); import numpy"}} {
		shadowed := pythonJob(numpy, args...)
		shadowed.Files = []*apiv1.File{{Path: "sub/main.py", Content: []byte("import numpy")}, {Path: "sub/numpy.py", Content: []byte("print('mine')")}}
		l.compare(t, "a module in a directory", shadowed)
	}
	l.compare(t, "a submodule that has been imported", pythonJob(numpy, "-m", "collections.abc"))
	for why, change := range map[string]func(*apiv1.CreateRequest){
		`its file "random.py"`: func(r *apiv1.CreateRequest) { r.Files = []*apiv1.File{{Path: "random.py", Content: []byte("exit(4)")}} },
		"it sets PYTHONMALLOC": func(r *apiv1.CreateRequest) { r.Env = map[string]string{"PYTHONMALLOC": "none"} },
		"it sets LD_PRELOAD":   func(r *apiv1.CreateRequest) { r.Env = map[string]string{"LD_PRELOAD": "/absent"} },
		"the option -S":        func(r *apiv1.CreateRequest) { r.Command = []string{"python3", "-S", "-c", "import numpy"} },
		"begin with python":    func(r *apiv1.CreateRequest) { r.Command = []string{"true"} },
		"may set a variable": func(r *apiv1.CreateRequest) {
			r.Command[2] = "import os, sys; os.environ['A'] = 'b'; print('numpy' in sys.modules)"
		},
		"named 'absent'":  func(r *apiv1.CreateRequest) { r.Preload, r.Command[2] = []string{"absent"}, "import absent" },
		"more memory_mib": func(r *apiv1.CreateRequest) { r.Preload, r.Command[2], r.MemoryMib = []string{"asyncio"}, "pass", 32 },
	} {
		req := pythonJob(numpy, "-c", "import numpy")
		change(req)
		assert.Contains(t, l.compare(t, why, req), why)
	}
	for program, want := range map[string]string{
		"import xml; print(xml.dom.__name__, getattr(xml, 'd' + 'om').__name__)":     "xml.dom xml.dom\n",
		"open('xml.py', 'w').write('exit(1)'); import xml; print(xml.__path__ > [])": "True\n",
		"import sys; print(sys.modules['x' + 'ml'].dom.__name__)":                    "xml.dom\n",
		"import sys; print(sys.flags.hash_randomization)":                            "0\n",
	} {
		result := l.agreed(t, program, pythonJob(&apiv1.CreateRequest{Preload: []string{"xml.dom"}}, "-c", program))
		assert.Empty(t, result.ColdReason, program)
		assert.Equal(t, want, string(result.Stdout), program)
	}
	small := pythonJob(&apiv1.CreateRequest{Preload: []string{"numpy", "sympy"}, MemoryMib: 24}, "-c", "print(1) # numpy, sympy")
	assert.Equal(t, "1\n", string(l.run(t, small).Stdout), "a job goes without a preload that it has no room for")
	l.agreed(t, "the order of a set", pythonJob(numpy, "-c", "print(set('abcdefghij'), hash('a'))"))
	settings := pythonJob(numpy, "-uO", "-c", "import os, time; assert 0; print(hash('a'), 'é', time.tzname); os._exit(0)")
	settings.Env = map[string]string{"PYTHONHASHSEED": "5", "PYTHONIOENCODING": "latin-1", "TZ": "XYZ3"}
	assert.Empty(t, l.compare(t, "settings", settings))
	locale := pythonJob(&apiv1.CreateRequest{Preload: []string{"sys"}, Env: map[string]string{"LANG": "C"}}, "-c", "import os; os.system('echo é | wc -m')")
	assert.Empty(t, l.compare(t, "the C locale", locale))
	audit := pythonJob(numpy, "-c", "import sys; sys.audit(1)") // a cold job has the importer's hook
	assert.Empty(t, l.compareWithPlain(t, "no audit hook", audit, l.settled(t, audit)))
	assert.Empty(t, l.compare(t, "an audit hook", pythonJob(numpy, "-c", "import os, sys; sys.addaudithook(lambda event, _, end=os._exit: event == 'os.listdir' and end(3))")))

	for _, bad := range []*apiv1.CreateRequest{pythonJob(&apiv1.CreateRequest{Preload: []string{"a; b"}}), {Idle: true, Preload: []string{"numpy"}}} {
		_, err := l.Create(t.Context(), bad)
		require.ErrorIs(t, err, client.ErrBadRequest)
	}
}

func TestImportsCountAgainstNoLimitWarmOrCold(t *testing.T) {
	l := start(t, workers(1, 6))
	debian, err := imagetest.Debian()
	require.NoError(t, err)
	const costly = "import time; block = b'x' * (40 << 20); time.sleep(3)\nwhile time.process_time() < 1: pass"
	image := l.push(t, "python:costly", v1.Config{}, debian, imagetest.Layer(imagetest.File("usr/lib/python3/dist-packages/costly.py", 0o644, costly)))
	for name, c := range map[string]struct {
		program            string
		cpuTimeS, timeoutS float64
		want               apiv1.Reason
	}{
		"within its times":  {"import costly", 0.9, 2.5, apiv1.Reason_completed},
		"within its memory": {"import costly; block = b'x' * (230 << 20)", 0, 0, apiv1.Reason_completed},
		"over its memory":   {"import costly; block = b'x' * (260 << 20)", 0, 0, apiv1.Reason_out_of_memory},
		"over its CPU time": {"import time; t = time.process_time()\nwhile time.process_time() < t + 0.35: pass", 0.3, 0, apiv1.Reason_cpu_limit},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			like := &apiv1.CreateRequest{Image: image, Preload: []string{"costly"}, MemoryMib: 256, CpuTimeS: c.cpuTimeS, TimeoutS: c.timeoutS}
			assert.Equal(t, c.want, l.agreed(t, name, pythonJob(like, "-c", c.program)).Reason)
		})
	}
	t.Run("over its timeout", func(t *testing.T) {
		t.Parallel()
		like := &apiv1.CreateRequest{Image: image, Preload: []string{"costly"}, MemoryMib: 256, TimeoutS: 2.5}
		cold, warm := l.coldAndWarm(t, "", pythonJob(like, "-c", "import time; time.sleep(6); print('late', flush=True); time.sleep(3600)"))
		for _, result := range []*apiv1.Result{cold, warm} {
			assert.Equal(t, apiv1.Reason_timeout, result.Reason)
			assert.True(t, len(result.Stdout) == 0 || result.Usage.StalledS+result.Usage.FrozenS > 3, "only a stall may put it off: %v", result)
		}
	})
}

func TestAJobsOwnFileNeverRunsOutsideItsLimits(t *testing.T) {
	l := start(t, workers(1, 4))
	debian, err := imagetest.Debian()
	require.NoError(t, err)
	image := l.push(t, "python:editable", v1.Config{WorkingDir: "/repo"}, debian, imagetest.Layer(
		imagetest.File("usr/lib/python3/dist-packages/repo.pth", 0o644, "/repo"), imagetest.File("repo/library/__init__.py", 0o644, "from . import solution")))
	req := pythonJob(&apiv1.CreateRequest{Image: image, Preload: []string{"library"}, TimeoutS: 2}, "-c", "import library")
	req.Files = []*apiv1.File{{Path: "library/solution.py", Content: []byte("import time; time.sleep(3600)")}}
	require.Equal(t, apiv1.Reason_timeout, l.run(t, req).Reason)
}

func TestAnImagesModulesArePreloadedOnlyIfJobsCanShareThem(t *testing.T) {
	unfit := map[string][2]string{ // each module's text, and why it is refused
		"threads": {"import threading, time; threading.Thread(target=time.sleep, args=[99], daemon=True).start()", "threads"},
		"keeps":   {"file = open('/etc/passwd')", "open files"},
		"shares":  {"import mmap; memory = mmap.mmap(-1, 4096)", "shared memory"},
		"prints":  {"print('hello')", `prints "hello"`},
		"writes":  {"open('/tmp/made', 'w').close()", "changes /tmp/made"},
		"reads":   {"import sys; text = sys.stdin.buffer.read()", "standard input"},
		"argues":  {"import sys; first = sys.argv[0]", "sys.argv"},
		"draws":   {"import random; number = random.random()", "random number"},
		"mints":   {"import uuid; token = uuid.uuid4()", "os.urandom"},
	}
	const packages = "usr/lib/python3/dist-packages/"
	files := []imagetest.Entry{
		imagetest.File(packages+"early.pth", 0o644, "import os, random; random.early = random.Random(); os.getenv('EARLY')"),
		imagetest.File("opt/main.py", 0o644, "import grader"), imagetest.File("opt/grader.py", 0o644, "print('mine')"),
		imagetest.File("tests/path.py", 0o644, "import sys; sys.path.insert(0, '/opt'); import grader"),
		imagetest.File("tests/variable.py", 0o644, "import os; os.environ['LEVEL'] = '2'; import grader; print(grader.level)"),
		imagetest.File(packages+"grader.py", 0o644, "import os, random; fixed, own, level = random.Random(1), random.Random(), os.getenv('LEVEL')"),
	}
	for name, module := range unfit {
		files = append(files, imagetest.File(packages+name+".py", 0o644, module[0]))
	}
	l := start(t, workers(1, 4))
	debian, err := imagetest.Debian()
	require.NoError(t, err)
	image := l.push(t, "python:warm", v1.Config{WorkingDir: "/job", Env: []string{"LEVEL=1"}}, debian, imagetest.Layer(append(files, imagetest.Dir("job", 0o777))...))
	l.compareOddPrograms(t, &apiv1.CreateRequest{Image: image, User: "nobody", Preload: []string{"decimal"}, MemoryMib: 256}, "decimal")

	grader := &apiv1.CreateRequest{Image: image, Preload: []string{"grader"}}
	require.Equal(t, 1+2*3, l.distinct(t, 3, grader, "import grader; print(grader.fixed.random(), grader.own.random(), grader.random.early.random())"))
	require.Equal(t, 1, l.distinct(t, 3, grader, "import grader; print(grader.level); grader.level += 'x'; open(grader.__file__, 'w').write('level = 2')"))
	l.compare(t, "a module beside a script", pythonJob(grader, "/opt/main.py"))
	l.compare(t, "an image's script changes sys.path", pythonJob(grader, "/tests/path.py"))
	l.compare(t, "an image's script sets a variable", pythonJob(grader, "/tests/variable.py"))
	for _, name := range []string{"LEVEL", "EARLY"} {
		req := pythonJob(grader, "-c", "import grader; print(grader.level)")
		req.Env = map[string]string{name: "2"}
		assert.Contains(t, l.compare(t, name, req), "it sets "+name)
	}

	parent, err := l.Create(t.Context(), pythonJob(grader, "-c", "import time; time.sleep(3600)"))
	require.NoError(t, err)
	forks, err := l.Fork(t.Context(), parent.Id, "", 1)
	require.NoError(t, err)
	require.NoError(t, forks[0].Err)

	for name, module := range unfit {
		assert.Contains(t, l.settled(t, pythonJob(&apiv1.CreateRequest{Image: image, Preload: []string{name}}, "-c", "pass")).ColdReason, module[1])
	}
}
