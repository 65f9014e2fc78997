package cluster

import "syscall"

const closeOnExec = syscall.SOCK_CLOEXEC

// nodeAttributes give a node its own session, and end it with its supervisor.
func nodeAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGKILL}
}
