package cluster

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/swarmbox/swarmbox/internal/process/autogroup"
	"github.com/swarmbox/swarmbox/internal/process/stop"
)

const (
	// stopGrace is how long a node has between SIGTERM and SIGKILL.
	stopGrace    = 10 * time.Second
	logTailBytes = 4096
)

// A Node is one process's place in a cluster. It can be started again after it exits, and it dies
// with the program that started it. Its methods are safe to call at once.
type Node struct {
	Name string
	Role Role
	// Cell is 0 for a scheduler, which serves them all.
	Cell int
	// Index counts the nodes of this role, from 0.
	Index   int
	Address string
	// MetricsAddress is empty unless Config.Metrics is set.
	MetricsAddress string
	// Dir is its disk. Schedulers use none.
	Dir     string
	LogPath string
	// Command is the program and its arguments. It may be changed while the node is down.
	Command []string

	tls        bool
	environ    []string // nil for this process's own
	env        []string // more of it
	generation generation
	prepare    func(*Node, *exec.Cmd) error

	mu   sync.Mutex
	last *life
}

// A life is one run of a node's process.
type life struct {
	process *os.Process
	exited  chan struct{}
	err     error // set before exited is closed
}

// URL is where a scheduler serves HTTP, and where any other node serves gRPC.
func (n *Node) URL() string {
	if n.tls {
		return "https://" + n.Address
	}
	return "http://" + n.Address
}

// Start starts the process, and does not wait for it to serve.
func (n *Node) Start() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.last.running() {
		return fmt.Errorf("%s is already running", n.Name)
	}
	l := &life{exited: make(chan struct{})}
	started := make(chan error)
	go func() {
		// The kernel kills the child when the thread that started it ends, so hold that thread.
		runtime.LockOSThread()
		cmd, err := n.spawn()
		if err != nil {
			started <- fmt.Errorf("starting %s: %w", n.Name, err)
			return
		}
		l.process = cmd.Process
		started <- nil
		l.err = cmd.Wait()
		n.generation.exited()
		close(l.exited)
	}()
	err := <-started
	if err == nil {
		n.last = l
	}
	return err
}

func (n *Node) spawn() (*exec.Cmd, error) {
	log, err := os.OpenFile(n.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	cmd := exec.Command(n.Command[0], n.Command[1:]...)
	cmd.Env = n.environ
	cmd.Env = append(cmd.Environ(), n.env...)
	if n.Role == Collector { // not as a flag, since the bench also runs releases that lack it
		cmd.Env = append(cmd.Env, "SWARMBOX_DIR="+n.Dir)
	}
	n.generation.pass(cmd)
	cmd.Stdout, cmd.Stderr = log, log
	// In a session of its own, it does not hear the terminal's Ctrl-C, and is stopped in order. The
	// kernel also shares the CPU by session: in ours, all the nodes would weigh as much as one spawner.
	cmd.SysProcAttr = nodeAttributes()
	if n.prepare != nil {
		if err := n.prepare(n, cmd); err != nil {
			return nil, err
		}
	}
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	if n.Role == Ledger || n.Role == Scheduler {
		autogroup.Boost(cmd.Process.Pid)
	}
	return cmd, nil
}

// Kill ends the process with SIGKILL, and returns when it is gone.
func (n *Node) Kill() {
	l := n.life()
	l.signal(syscall.SIGKILL)
	<-l.done()
}

// Stop ends the process with SIGTERM, or SIGKILL if that takes too long, and returns when it is gone.
// A worker or a scheduler also gets SIGINT, so it does not drain.
func (n *Node) Stop() {
	l := n.life()
	if n.Role == Worker || n.Role == Scheduler {
		l.signal(syscall.SIGINT)
	}
	l.signal(syscall.SIGTERM)
	l.signal(syscall.SIGCONT)
	defer time.AfterFunc(stopGrace, func() { l.signal(syscall.SIGKILL) }).Stop()
	<-l.done()
}

// Pause freezes the process, but not a worker's sandboxes. It returns once the process has stopped.
func (n *Node) Pause() {
	if l := n.life(); l.running() {
		_ = stop.Process(l.process.Pid) // it fails only if the process has just ended
	}
}

// Resume undoes Pause.
func (n *Node) Resume() { n.life().signal(syscall.SIGCONT) }

// Running reports whether the process exists, paused or not.
func (n *Node) Running() bool { return n.life().running() }

// Exited is closed once the latest process is gone.
func (n *Node) Exited() <-chan struct{} { return n.life().done() }

// Wait returns how the latest process ended: nil for exit code 0.
func (n *Node) Wait() error {
	l := n.life()
	if l == nil {
		return errors.New("it was never started")
	}
	<-l.exited
	return l.err
}

// Outcome says in words how the latest process ended, once it has.
func (n *Node) Outcome() string {
	if err := n.Wait(); err != nil {
		return err.Error()
	}
	return "exit status 0"
}

// exitedByItself reports whether the latest process failed with an exit code, not by a signal.
func (n *Node) exitedByItself() bool {
	exit, ok := errors.AsType[*exec.ExitError](n.Wait())
	return ok && exit.Exited()
}

// PID is that of the latest process, or 0 if there has been none.
func (n *Node) PID() int {
	if l := n.life(); l != nil {
		return l.process.Pid
	}
	return 0
}

// LogTail returns the last few whole lines of the node's log.
func (n *Node) LogTail() string {
	log, err := os.Open(n.LogPath)
	if err != nil {
		return err.Error()
	}
	defer log.Close()
	_, err = log.Seek(-logTailBytes, io.SeekEnd) // fails if the log is shorter
	tail, _ := io.ReadAll(log)
	if _, whole, found := strings.Cut(string(tail), "\n"); err == nil && found {
		return strings.TrimSpace(whole)
	}
	return strings.TrimSpace(string(tail))
}

func (n *Node) life() *life {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.last
}

// A nil life, that of a node never started, behaves as one that has ended.

func (l *life) done() <-chan struct{} {
	if l != nil {
		return l.exited
	}
	closed := make(chan struct{})
	close(closed)
	return closed
}

func (l *life) running() bool {
	select {
	case <-l.done():
		return false
	default:
		return true
	}
}

func (l *life) signal(signal syscall.Signal) {
	if l != nil {
		_ = l.process.Signal(signal) // fails only if it has exited
	}
}
