package keeper

import (
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Subcommand is the first argument with which this program is run again as the keeper. The others are those of Keep.
const Subcommand = "keeper"

var passedSignals = []os.Signal{unix.SIGHUP, unix.SIGINT, unix.SIGQUIT, unix.SIGTERM, unix.SIGUSR1, unix.SIGUSR2}

func catchSignals() <-chan os.Signal {
	signals := make(chan os.Signal, len(passedSignals))
	for _, s := range passedSignals {
		if !signal.Ignored(s) { // as under nohup, and then the command ignores it too
			signal.Notify(signals, s)
		}
	}
	return signals
}

// A Link is the server's side of a keeper.
type Link struct {
	socket   int
	keeper   int
	sockets  atomic.Uint64
	signals  <-chan os.Signal
	protocol Protocol
}

// Start starts a command under a keeper. This process must have no other children.
func Start(command, env []string, protocol Protocol) (*Link, error) {
	if err := adoptOrphans(); err != nil {
		return nil, err
	}
	// The keeper inherits its end under the same number, which leaves alone any descriptors that the command is to inherit.
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET, 0)
	if err != nil {
		return nil, os.NewSyscallError("socketpair", err)
	}
	defer unix.Close(ends[1])
	unix.CloseOnExec(ends[0])
	l := &Link{socket: ends[0], signals: catchSignals(), protocol: protocol}
	// With a name of its own, the keeper survives what is aimed at the server's.
	cmd := &exec.Cmd{
		Path: "/proc/self/exe", Args: append([]string{Subcommand, Subcommand, strconv.Itoa(ends[1])}, command...),
		Env: env, Stdin: os.Stdin, Stdout: os.Stdout, Stderr: os.Stderr,
	}
	if err := cmd.Start(); err != nil {
		_ = unix.Close(ends[0])
		return nil, fmt.Errorf("starting the command's keeper: %w", err)
	}
	l.keeper = cmd.Process.Pid
	go l.beat()
	return l, nil
}

// Wait passes signals on to the command, and returns its exit code once it and all its descendants are dead.
func (l *Link) Wait() (exitCode int, _ error) {
	go func() {
		for s := range l.signals {
			if fromKeyboard := (s == unix.SIGINT || s == unix.SIGQUIT) && inForeground(); !fromKeyboard {
				send(l.socket, message{Kind: passSignal, Number: uint64(s.(syscall.Signal))})
			}
		}
	}()
	exitCode = reapUntil(l.keeper)
	return exitCode, killDescendants()
}

// Kill makes the keeper do what it would if this process had died.
func (l *Link) Kill() { _ = unix.Shutdown(l.socket, unix.SHUT_WR) }

// inForeground reports whether the terminal's keys signal this process group, and so the command too.
func inForeground() bool {
	terminal, err := os.Open("/dev/tty")
	if err != nil {
		return false
	}
	defer terminal.Close()
	group, err := unix.IoctlGetUint32(int(terminal.Fd()), unix.TIOCGPGRP)
	return err == nil && int(group) == unix.Getpgrp()
}

// beat shows the keeper that this process is running.
func (l *Link) beat() {
	for range time.Tick(beatEvery) {
		if unread, _ := unix.IoctlGetInt(l.socket, unix.SIOCOUTQ); unread == 0 { // or a stopped keeper's socket would fill
			send(l.socket, message{Kind: beat})
		}
	}
}
