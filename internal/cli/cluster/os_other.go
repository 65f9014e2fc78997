//go:build !linux

package cluster

import "syscall"

// Nodes need Linux. These only let the rest of the package compile, for the commands that find or operate a cluster.

const closeOnExec = 0

func nodeAttributes() *syscall.SysProcAttr { return nil }
