package sandbox

import (
	"cmp"
	"math"
	"time"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

const (
	// MaxStdinWriteBytes bounds one WriteStdin.
	MaxStdinWriteBytes = 1 << 20
	// StdinWait is how long one WriteStdin waits for a command that is not reading.
	StdinWait = 5 * time.Second
	// Signals have Linux's numbers.
	SIGKILL, maxSignal = 9, 64
)

// CheckExec checks a command for a live sandbox.
func CheckExec(req *apiv1.ExecRequest) error {
	switch {
	case !namesProgram(req.Command):
		return errNoProgram
	case len(req.Stdin) > MaxFileBytes || !isText(req.Cwd):
		return BadRequest("stdin must be at most %d bytes, and cwd must be text with no NUL", MaxFileBytes)
	case req.Key == "" && (req.Offset > 0 || req.OpenStdin || req.Terminal != nil || req.Call != nil || req.Follower != ""):
		return BadRequest("offset, follower, open_stdin, terminal and call need a key")
	case apiv1.ExecRequest_KillScope_name[int32(req.KillScope)] == "":
		return BadRequest("kill_scope must be session, process or descendants")
	}
	return cmp.Or(CheckCommand(req.Command, req.Env), CheckTimeout(req.TimeoutS), checkCPUTime(req.CpuTimeS), CheckUser(req.User), CheckKey(req.Key), CheckKey(req.Follower), checkTerminal(req.Terminal))
}

// CheckExecKey checks the key of a command that has been started.
func CheckExecKey(key string) error {
	if key == "" {
		return BadRequest("key must name a command")
	}
	return CheckKey(key)
}

// CheckWriteStdin checks input for a command.
func CheckWriteStdin(req *apiv1.WriteStdinRequest) error {
	if len(req.Data) > MaxStdinWriteBytes {
		return BadRequest("data must be at most %d bytes", MaxStdinWriteBytes)
	}
	if req.Call != nil && req.Offset != nil {
		return BadRequest("a write has an offset or a call, and not both")
	}
	return cmp.Or(CheckExecKey(req.Key), CheckKey(req.Starter))
}

// CheckSignal checks a signal for a command.
func CheckSignal(req *apiv1.SignalExecRequest) error {
	if req.Signal < 1 || req.Signal > maxSignal {
		return BadRequest("signal must be between 1 and %d", maxSignal)
	}
	if req.Cancel && req.Signal != SIGKILL {
		return BadRequest("cancel needs signal %d", SIGKILL)
	}
	return CheckExecKey(req.Key)
}

// CheckResize checks a new size for a command's terminal.
func CheckResize(req *apiv1.ResizeTerminalRequest) error {
	if req.Terminal == nil {
		return BadRequest("terminal must give the new size")
	}
	return cmp.Or(CheckExecKey(req.Key), checkTerminal(req.Terminal))
}

// CheckSetTimeout checks a new timeout for a live sandbox.
func CheckSetTimeout(req *apiv1.SetTimeoutRequest) error {
	if req.TimeoutS == 0 {
		return BadRequest("timeout_s must be more than 0")
	}
	return CheckTimeout(req.TimeoutS)
}

func checkTerminal(t *apiv1.Terminal) error {
	if max(t.GetRows(), t.GetColumns()) > math.MaxUint16 {
		return BadRequest("a terminal has at most %d rows and columns", math.MaxUint16)
	}
	return nil
}
