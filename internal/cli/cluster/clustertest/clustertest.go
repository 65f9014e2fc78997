// Package clustertest starts clusters of real processes for tests. A package that uses it needs:
//
//	func TestMain(m *testing.M) { clustertest.Main(m) }
package clustertest

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime/debug"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/cli/cluster"
	"github.com/swarmbox/swarmbox/internal/sandbox"
)

const (
	// readyTimeout is far more than a start needs. It only turns a hang into a failure.
	readyTimeout   = 2 * time.Minute
	crashLogBytes  = 8192
	shownLogsLimit = 16
	diskProbeEvery = 250 * time.Millisecond
)

var (
	buildDir   string
	buildFlags []string
	crash      = regexp.MustCompile(`(?m)^(WARNING: DATA RACE|panic: |fatal error: )`)
)

// Main runs a package's tests, and then removes the binary that they built. go build gets the flags.
func Main(m *testing.M, flags ...string) {
	buildFlags = flags
	var err error
	buildDir, err = os.MkdirTemp("", "swarmbox-build-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(buildDir)
	m.Run()
}

var build = sync.OnceValues(func() (string, error) {
	if built := os.Getenv("SWARMBOX_TEST_BINARY"); built != "" { // for a machine that has no compiler
		return built, nil
	}
	binary := filepath.Join(buildDir, "swarmbox")
	args := append([]string{"build", "-buildvcs=false", "-o", binary}, buildFlags...)
	if info, ok := debug.ReadBuildInfo(); ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		args = append(args, "-race")
	}
	if out, err := exec.Command("go", append(args, "github.com/swarmbox/swarmbox/cmd/swarmbox")...).CombinedOutput(); err != nil {
		return "", fmt.Errorf("go build: %w\n%s", err, out)
	}
	return binary, nil
})

// GVisor returns the directory that make gvisor builds, or skips the test.
func GVisor(t testing.TB) string {
	t.Helper()
	module, err := exec.Command("go", "env", "GOMOD").Output()
	require.NoError(t, err)
	dir := filepath.Join(filepath.Dir(string(module)), "bin/swarmbox-gvisor")
	if _, err := os.Stat(dir); err != nil || os.Geteuid() != 0 {
		t.Skip("this needs root, and make gvisor, which make test runs")
	}
	return dir
}

// Binary builds swarmbox, once, with the race detector if the tests have it.
func Binary(t testing.TB) string {
	t.Helper()
	require.NotEmpty(t, buildDir, "TestMain must call clustertest.Main")
	binary, err := build()
	require.NoError(t, err)
	return binary
}

// Dir returns a directory for a cluster. When the test ends, a data race or a panic in any log
// there fails it.
func Dir(t testing.TB) string {
	dir := t.TempDir()
	t.Cleanup(func() { checkLogs(t, dir) })
	watchDisk(t, dir)
	return dir
}

// Start returns a ready cluster that stops when the test ends. By default it has one cell, two
// schedulers, and three workers of eight slots that run real sandboxes.
func Start(t testing.TB, config cluster.Config) *cluster.Cluster {
	t.Helper()
	if config.Binary == "" {
		config.Binary = Binary(t)
	}
	if config.Dir == "" {
		config.Dir = Dir(t)
	}
	if config.Workers == nil {
		config.Workers = []cluster.Workers{{Count: 3, Slots: 8}}
	}
	config.Workers = slices.Clone(config.Workers)
	for i, kind := range config.Workers { // this machine's cores must not decide how many sandboxes a test can run
		config.Workers[i].CPUMillis = cmp.Or(kind.CPUMillis, kind.Slots*sandbox.DefaultCPUMillis)
	}
	config.Cells, config.Schedulers = cmp.Or(config.Cells, 1), cmp.Or(config.Schedulers, 2)
	config.AllowNoLimits = os.Geteuid() != 0
	config.AllowUntraced = os.Geteuid() != 0
	c, err := cluster.New(config)
	require.NoError(t, err)
	t.Cleanup(c.Close)
	Restart(t, c)
	return c
}

// Restart starts the nodes that are down, and waits until the cluster is ready.
func Restart(t testing.TB, c *cluster.Cluster) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), readyTimeout)
	defer cancel()
	require.NoError(t, c.Start(ctx))
}

// watchDisk says in a failed test how slow the disk was. Every node shares it, so its stall is a
// fault of them all at once. That may explain a failure, and does not excuse it.
func watchDisk(t testing.TB, dir string) {
	file, err := os.CreateTemp(dir, "disk-probe")
	require.NoError(t, err)
	require.NoError(t, os.Remove(file.Name())) // the directory must stay empty
	var slowest time.Duration
	var slowestAt time.Time
	var watcher sync.WaitGroup
	watcher.Go(func() {
		defer file.Close()
		for ; t.Context().Err() == nil; time.Sleep(diskProbeEvery) {
			began := time.Now()
			_, _ = file.Write([]byte{0})
			_ = file.Sync()
			if took := time.Since(began); took > slowest {
				slowest, slowestAt = took, began
			}
		}
	})
	t.Cleanup(func() {
		watcher.Wait()
		if t.Failed() {
			t.Logf("the slowest fsync on this test's disk took %s, from %s", slowest, slowestAt.Format(time.TimeOnly))
		}
	})
}

func checkLogs(t testing.TB, dir string) {
	paths, _ := filepath.Glob(filepath.Join(dir, "logs", "*.log"))
	ofFleets, _ := filepath.Glob(filepath.Join(dir, "*", "logs", "*.log"))
	for i, path := range append(paths, ofFleets...) {
		log, err := os.ReadFile(path)
		require.NoError(t, err)
		if at := crash.FindIndex(log); at != nil {
			t.Errorf("%s:\n%s", filepath.Base(path), log[at[0]:min(len(log), at[0]+crashLogBytes)])
		} else if t.Failed() && i < shownLogsLimit {
			t.Logf("%s ends:\n%s", filepath.Base(path), (&cluster.Node{LogPath: path}).LogTail())
		}
	}
}
