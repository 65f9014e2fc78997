package linux_test

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/admission"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/supplies"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/runtimetest"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func TestTheDiskThatCanBePromisedIsWhatIsFreeOrAlreadyASandboxes(t *testing.T) {
	needRoot(t)
	t.Parallel()
	disk := smallDisk(t)
	r := open(t, linux.Config{Dir: disk + "/worker", Slots: 1})
	if err := r.CheckImages(); err != nil {
		t.Skip("this host cannot run images:", err)
	}
	pinned, h := mountBusybox(t, r), runtimetest.Enclose(t, r, runtimetest.Patience*10)
	require.InDelta(t, 170, r.Supplies().DiskMiB, 20)
	require.InDelta(t, 170-128, r.DiskMiB(), 20)

	spec := &sandbox.Spec{Idle: true, Image: "busybox", MemoryMib: 16, DiskMib: 100}
	require.NoError(t, sandbox.Normalize(spec))
	spec.PinnedImage = pinned
	s, err := h.TryNormalized(spec)
	require.NoError(t, err)
	s.Output("dd if=/dev/zero of=log bs=1M count=80") // all but what its memory holds is written out
	defer fill(t, disk)()
	require.Eventually(t, func() bool { return r.Supplies().DiskMiB < 100 }, runtimetest.Patience, pollInterval)
	require.Greater(t, r.Supplies().DiskMiB, int64(50))
}

func TestTheProcessesThatCanBePromisedAreWithinThePidsLimit(t *testing.T) {
	r, _, _, pids := encloseWithPids(t)
	for _, sandboxes := range []int64{2, 0} {
		pids.set(sandboxes*512 + 200)
		require.Eventually(t, func() bool { return r.Supplies().Processes/r.Needs(runtimetest.Command("true")).Processes == sandboxes }, runtimetest.Patience, pollInterval)
	}
}

func TestTheMemoryThatCanBePromisedIsWithinTheCgroupsLimit(t *testing.T) {
	needRoot(t)
	if !inOwnProcess(t) {
		return
	}
	own := cgroupOf(os.Getpid(), "memory")
	parent, limit := own, "/memory.limit_in_bytes"
	if _, err := os.Stat(own + "/memory.max"); err == nil { // under v2 a cgroup with processes has no limited children
		parent, limit = filepath.Dir(own), "/memory.max"
	}
	pod, err := os.MkdirTemp(parent, "pod-")
	require.NoError(t, err)
	defer os.Remove(pod)
	if os.WriteFile(pod+limit, []byte("2G"), 0) != nil {
		t.Skip("this needs the memory controller")
	}
	require.NoError(t, os.WriteFile(pod+"/cgroup.procs", []byte("0"), 0))
	defer os.WriteFile(own+"/cgroup.procs", []byte("0"), 0)
	require.EqualValues(t, 2048-256, supplies.MemoryMiB())
}

func TestNoSandboxesCanTakeAllDescriptorsForConnections(t *testing.T) {
	if !inOwnProcess(t) {
		return
	}
	// The server has its own process, and so its own descriptors.
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	file, err := listener.(*net.TCPListener).File()
	require.NoError(t, err)
	server := exec.Command("python3", "-c", `
import os, socket
listener, kept = socket.socket(fileno=3), []
listener.setblocking(True)
while True: kept.append(listener.accept()[0]), kept[-1].send(b"hi")`)
	server.ExtraFiles = []*os.File{file}
	require.NoError(t, server.Start())
	defer func() { _, _ = server.Process.Kill(), server.Wait() }()

	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 1400, Max: 1400}))
	r := open(t, linux.Config{Slots: 5})
	h := runtimetest.Enclose(t, r, runtimetest.Patience*10)
	spec := &sandbox.Spec{Idle: true, AllowNetwork: []string{listener.Addr().String()}}
	require.GreaterOrEqual(t, r.Supplies().Descriptors/r.Needs(spec).Descriptors, int64(5), "a network must leave no slot unused")
	// Each wants 128 connections, and gets its own two and half of those that are left.
	left := linux.LendableConnections(r)
	require.Greater(t, left, 200)
	var last *runtimetest.Sandbox
	for range 4 {
		last = h.Begin(spec)
		borrowed := min((left+1)/2, 126)
		left -= borrowed
		served := fmt.Sprint(2 + borrowed)
		last.Converse(&apiv1.ExecRequest{Command: []string{"python3", "-c", fmt.Sprintf(`
import socket, time
kept = [socket.create_connection(("127.0.0.1", %d)) for _ in range(128)]
print(sum(c.recv(2) == b"hi" for c in kept[:%s]), flush=True), time.sleep(1000)`, listener.Addr().(*net.TCPAddr).Port, served)}}).Hear(served)
	}
	require.False(t, sandbox.Scorable(usageOf(t, execute(t, last, "sleep 2"))), "its other connections have waited for the platform")
	h.Output(runtimetest.Command("true"))
}

func TestASandboxNeedsMemoryForALargeResult(t *testing.T) {
	t.Parallel()
	r := open(t, linux.Config{Slots: 1, MemoryMiB: 1000})
	needs := func(memoryMiB uint32) int64 {
		return r.Needs(&sandbox.Spec{MemoryMib: memoryMiB, MaxResultBytes: sandbox.MaxResultBytes}).MemoryMiB
	}
	require.EqualValues(t, 64+15, needs(64))
	require.EqualValues(t, 1000, needs(1000), "the largest sandbox must still fit")
}

func TestWorkersDoNotPromiseWhatTheyUseThemselves(t *testing.T) {
	t.Parallel()
	const workers, hostMiB = 6, 1000
	var last runtime.Runtime
	for range workers {
		last = open(t, linux.Config{Slots: 1, MemoryMiB: hostMiB, Cluster: fmt.Sprint(t.Name(), os.Getpid())})
		runtimetest.Enclose(t, last, runtimetest.Patience*10)
		desk := admission.New(admission.Config{Host: last.Host()})
		reporting, stop := context.WithCancel(t.Context())
		var reports sync.WaitGroup
		defer reports.Wait()
		defer stop()
		reports.Go(func() {
			for range ctxtime.Ticks(reporting, pollInterval) {
				desk.Report(admission.Conditions{Now: time.Now()}, new(nodev1.PublishRequest))
			}
		})
	}
	require.Eventually(t, func() bool { return last.Supplies().MemoryMiB < hostMiB }, runtimetest.Patience, pollInterval)
	require.EqualValues(t, hostMiB, last.Needs(&sandbox.Spec{MemoryMib: hostMiB}).MemoryMiB, "a sandbox needs all that it has requested")
}

// A hostOfProcesses lends so many.
type hostOfProcesses struct{ *semaphore.Weighted }

func (h hostOfProcesses) Borrow(loan admission.Supplies) bool { return h.TryAcquire(loan.Processes) }
func (h hostOfProcesses) Repay(loan admission.Supplies)       { h.Release(loan.Processes) }

func TestCommandsAreRefusedOnceTheHostHasNoProcessesForTheirHelpers(t *testing.T) {
	needRoot(t)
	t.Parallel()
	r, host := open(t, linux.Config{Slots: 1}), hostOfProcesses{semaphore.NewWeighted(4)}
	r.BorrowFrom(host)
	s := runtimetest.Enclose(t, r, runtimetest.Patience*10).Begin(&sandbox.Spec{Idle: true, MaxProcesses: 16})
	sleep := &apiv1.ExecRequest{Command: []string{"sleep", "1000"}}
	for range 5 {
		s.Converse(sleep)
	}
	_, err := s.Process.Exec(t.Context(), sleep)
	require.Equal(t, apiv1.Error_refused, apiv1.ErrorOf(err).GetCode())
	s.Process.Kill()
	require.Eventually(t, func() bool { return host.TryAcquire(4) }, runtimetest.Patience, pollInterval)
}
