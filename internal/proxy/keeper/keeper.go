// Package keeper runs a command that must not outlive the server in this process, since it would take the server's death
// for its own programs' failure.
//
// The command is the child of a second process, the keeper, which adopts every orphan below it. If either process dies,
// even by SIGKILL, the other kills the command and all its descendants. The keeper also holds a copy of each of the
// server's sockets, so that none breaks before the last descendant is dead.
//
// keeper.go is the second process, and standin.go what it does while the server is stalled. link.go and held.go are the server's side.
package keeper

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"runtime"
	"syscall"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// The shell's exit codes, for a command that cannot be run or found, and for one that a signal ended.
const exitCannotRun, exitNotFound, exitSignalled = 126, 127, 128

// Keep is the keeper's process. link is its socket to the server.
func Keep(link int, command []string, protocol Protocol) (exitCode int, _ error) {
	syscall.CloseOnExec(link)
	catchSignals() // a service manager may signal every process, and the command must have time to act on it
	if err := adoptOrphans(); err != nil {
		return exitCannotRun, err
	}
	runtime.LockOSThread() // the kernel kills the command when the thread that started it ends
	cmd := exec.Command(command[0], command[1:]...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = os.Stdin, os.Stdout, os.Stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := cmd.Start(); errors.Is(err, exec.ErrNotFound) || errors.Is(err, fs.ErrNotExist) {
		return exitNotFound, err
	} else if err != nil {
		return exitCannotRun, err
	}
	// The command stays in the server's process group, and the keeper leaves, to survive what is aimed at that. It leaves the session
	// too. Otherwise the command's exit could orphan the group, and the kernel would hang up on the caller's other processes.
	if _, err := unix.Setsid(); err != nil {
		return exitCannotRun, errors.Join(os.NewSyscallError("setsid", err), killDescendants())
	}
	go func() {
		s := &standIn{Protocol: protocol, link: link, listener: -1, command: cmd.Process, held: map[uint64]*heldSocket{}}
		s.obey()
		_ = cmd.Process.Kill() // it fails only if the command has ended
	}()
	exitCode = reapUntil(cmd.Process.Pid)
	return exitCode, killDescendants()
}

// obey returns when the server has gone. The sockets stay open until this process exits.
func (s *standIn) obey() {
	for s.awaitServer() {
		m, fd, ok := receive(s.link)
		if !ok {
			return
		}
		switch socket := s.held[m.Number]; {
		case m.Kind == passSignal:
			_ = s.command.Signal(syscall.Signal(m.Number)) // it fails only if the command has ended
		case m.Kind == holdListener:
			s.listener = fd
		case m.Kind == holdSocket:
			s.held[m.Number] = &heldSocket{fd: fd}
		case socket == nil:
		case m.Kind == callBegan:
			socket.inCall, socket.deadline = true, m.Deadline
		case m.Kind == answerBegan:
			socket.answering = true
		case m.Kind == callEnded:
			socket.inCall, socket.answering = false, false
		case m.Kind == dropSocket:
			_ = unix.Close(socket.fd)
			delete(s.held, m.Number)
		}
	}
}

func adoptOrphans() error {
	return os.NewSyscallError("prctl", unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0))
}

// reapUntil reaps children and orphans until one of them has ended, and returns its exit code.
func reapUntil(pid int) int {
	for {
		var status syscall.WaitStatus
		if ended, _ := syscall.Wait4(-1, &status, 0, nil); ended != pid {
			continue
		}
		if status.Signaled() {
			return exitSignalled + int(status.Signal())
		}
		return status.ExitStatus()
	}
}

// killDescendants kills one generation at a time, and adopts the next. Only a child's ID is safe from reuse.
func killDescendants() error {
	for {
		if _, err := unix.Wait4(-1, nil, unix.WNOHANG, nil); err == unix.ECHILD {
			return nil
		}
		processes, err := procfs.AllProcs()
		if err != nil {
			return fmt.Errorf("looking for the command's descendants: %w", err)
		}
		var children []int
		for _, process := range processes {
			if stat, err := process.Stat(); err == nil && stat.PPID == os.Getpid() {
				_ = unix.Kill(process.PID, unix.SIGKILL) // one that has become another user is waited for
				children = append(children, process.PID)
			}
		}
		for _, pid := range children {
			_, _ = unix.Wait4(pid, nil, 0, nil) // if this is interrupted, the next round finds it
		}
	}
}
