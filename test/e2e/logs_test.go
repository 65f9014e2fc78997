package e2e

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/cli/cluster"
)

func TestARunningSandboxCanBeLookedInto(t *testing.T) {
	c, a := start(t, cluster.Plan{Workers: workers(1, 8), Schedulers: 1})
	url := "--url=" + c.URLs()[0]
	const gate = "until [ -e $0 ]; do sleep 0.02; done; "
	open := func(id, name string) { swarmbox(t, "exec", url, id, "--", "touch", name).succeeds() }

	t.Run("run and logs print as the program does", func(t *testing.T) {
		args := []string{"run", url, "--run=logs", "--key=k", "--max-result-bytes=16777216", "--", "sh", "-c", "echo one; echo oops >&2; " + gate + "seq 1000000; exit 3", "go"}
		running := swarmbox(t, args...).begin()
		within(t, patience, "run's first line", func() bool { return running.stdout.String() == "one\n" })
		id := strings.TrimSpace(swarmbox(t, append([]string{"run", "-d"}, args[1:]...)...).succeeds())
		following := swarmbox(t, "logs", url, "-f", id).begin()
		within(t, patience, "both streams", func() bool { return following.stdout.String()+following.stderr.String() == "one\noops\n" })
		swarmbox(t, "pause", url, id).succeeds()
		require.Equal(t, "one\n", swarmbox(t, "logs", url, id).succeeds())
		swarmbox(t, "resume", url, id).succeeds()
		a.fails(400, "GET", "/v1/sandboxes/"+id+"/logs?wait_s=61", nil)
		a.fails(400, "GET", "/v1/sandboxes/"+id+"/logs?service=web", nil)
		require.Equal(t, 200, a.send("GET", "/v1/sandboxes/"+id+"/logs?stdout_offset=4294967295&stderr_offset=2", nil).status)

		a.send("PUT", "/v1/sandboxes/"+id+"/file", object{"path": "go"}) // its end may cut this short
		<-running.exited
		<-following.exited
		whole := swarmbox(t, "results", url, id).succeeds()
		require.True(t, strings.HasSuffix(whole, "\n1000000\n"))
		require.True(t, running.stdout.String() == whole && following.stdout.String() == whole && swarmbox(t, "logs", url, id).succeeds() == whole)
		require.Equal(t, 1, strings.Count(running.stderr.String(), "oops"))
		require.Equal(t, []int{3, 0}, []int{running.ProcessState.ExitCode(), following.ProcessState.ExitCode()})
	})

	t.Run("a follower hears when output is no longer kept", func(t *testing.T) {
		id := strings.TrimSpace(swarmbox(t, "run", url, "-d", "--max-result-bytes=600000", "--", "sh", "-c", "echo one; "+gate+"seq 1000000; sleep 600", "go").succeeds())
		following := swarmbox(t, "logs", url, "-f", id).begin()
		within(t, patience, "its first line", func() bool { return following.stdout.String() == "one\n" })
		open(id, "go")
		within(t, patience, "the note", func() bool { return strings.Contains(following.stderr.String(), "cut short") })
		within(t, patience, "all that is kept", func() bool { return len(following.stdout.String()) == 600000 })
		require.True(t, swarmbox(t, "logs", url, id).succeeds() == following.stdout.String())
		swarmbox(t, "kill", url, id).succeeds()
		<-following.exited
	})

	t.Run("stats", func(t *testing.T) {
		if os.Geteuid() != 0 {
			t.Skip("it needs cgroups")
		}
		const spin = "held = b'x' * (200 << 20)\nprint('held', flush=True)\nwhile True: pass"
		id := strings.TrimSpace(swarmbox(t, "run", url, "-d", "--cpu-millis=300", "--", "python3", "-c", spin).succeeds())
		within(t, patience, "its memory", func() bool { return swarmbox(t, "logs", url, id).succeeds() == "held\n" })
		var stats map[string]any
		require.NoError(t, json.Unmarshal([]byte(swarmbox(t, "stats", url, "--json", id).succeeds()), &stats))
		require.InDelta(t, 215, stats["memory_used_mib"], 15)
		require.Greater(t, stats["cpu_used_millis"], 0.0)
		require.Less(t, stats["cpu_used_millis"], 450.0)
		require.Regexp(t, `"peak_memory_mib": ?2\d\d`, swarmbox(t, "inspect", url, "--json", id).succeeds())
		swarmbox(t, "pause", url, id).succeeds()
		require.Regexp(t, `\n0 of 300 .* 2\d\d of 512 `, swarmbox(t, "stats", url, "--window=100ms", id).succeeds())
		swarmbox(t, "kill", url, id).succeeds()
		a.result(id)
		a.fails(409, "GET", "/v1/sandboxes/"+id+"/stats", nil)
	})

	t.Run("cp", func(t *testing.T) {
		id, _ := a.idle()
		here := t.TempDir()
		cp := func(from, to string) { swarmbox(t, "cp", url, from, to).succeeds() }
		inside := func(script string) string { return swarmbox(t, "exec", url, id, "--", "sh", "-c", script).succeeds() }
		require.NoError(t, os.MkdirAll(here+"/a:b/empty", 0o755))
		require.NoError(t, os.WriteFile(here+"/a:b/run me", []byte("#!/bin/sh\necho ran\n"+strings.Repeat("#", 3<<20)), 0o755))
		require.NoError(t, os.Symlink("run me", here+"/a:b/link"))
		require.NoError(t, os.Mkdir(here+"/odd", 0o755))
		require.NoError(t, os.WriteFile(here+"/odd/\xff"+strings.Repeat("n", 200), []byte("raw"), 0o644))
		require.NoError(t, syscall.Mkfifo(here+"/odd/pipe", 0o644))
		cp(here+"/odd", id+":")
		require.Equal(t, "raw", inside("test -p odd/pipe && cat odd/*n"))
		cp(here+"/a:b", id+":new")
		cp(here+"/a:b", id+":new")
		cp(here+"/a:b/.", id+":-flat")
		cp(here+"/a:b/run me", id+":new/empty")
		cp(here+"/a:b/link", id+":file")
		require.Equal(t, strings.Repeat("ran\n", 5), inside(`new/link && new/a:b/link && ./-flat/link && 'new/empty/run me' && ./file`))

		inside(`cd new; ln 'run me' hard; mkfifo pipe; ln -s /etc/passwd out; ln -s . here; ln -s here/.. up`)
		back := swarmbox(t, "cp", url, id+":new", here)
		back.succeeds()
		require.Equal(t, 3, strings.Count(back.stderr.String(), "left out"), back.stderr.String())
		cp(id+":file", here+"/new/empty")
		for _, name := range []string{"link", "hard", "a:b/run me", "empty/file"} {
			info, err := os.Stat(filepath.Join(here, "new", name))
			require.NoError(t, err)
			require.True(t, info.Size() > 3<<20 && info.Mode()&0o100 != 0, name)
		}
		inside(`mkdir logs; head -c 8M /dev/zero >logs/log; setsid sh -c 'until [ -e stop ]; do echo >>logs/log; done' >&- 2>&- &`)
		cp(id+":logs", here) // of a file that grows
		inside("touch stop")
		for _, wrong := range [][2]string{{id + ":none", here + "/none"}, {id + ":none/.", here + "/none"}, {here, id + ":/usr/new"}, {here + "/none", id + ":"}, {here, here}} {
			require.Equal(t, 1, exitCodeOf(swarmbox(t, "cp", url, wrong[0], wrong[1])), wrong)
		}
		require.NoFileExists(t, here+"/none")
		require.NoDirExists(t, here+"/none")
	})
}
