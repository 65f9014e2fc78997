package simulated

import (
	"fmt"
	"path"
	"strconv"
	"strings"
	"time"

	"github.com/swarmbox/swarmbox/internal/lab/payload"
	"github.com/swarmbox/swarmbox/internal/sandbox"
)

// A call is one command and what it can see.
type call struct {
	id       sandbox.ID
	spec     *sandbox.Spec
	args     []string // args[0] is the program
	stdin    []byte
	readFile func(name string) ([]byte, bool)
}

// A step is what one command will do. Its output is made only when it ends, so that a live
// sandbox holds none.
type step struct {
	takes    time.Duration
	exitCode int32
	write    func() (stdout, stderr []byte) // nil if it is silent
	twin     *payload.Twin

	needsSuccess bool // it follows &&
	endsScript   bool
}

type output struct {
	stdout, stderr []byte
	exitCode       int32
}

// programs are found by their base name. An error is a failure to start.
var programs = map[string]func(call) (step, error){
	"true":    func(call) (step, error) { return step{}, nil },
	"false":   func(call) (step, error) { return step{exitCode: 1}, nil },
	"exit":    exit,
	"sleep":   sleep,
	"echo":    echo,
	"cat":     cat,
	"payload": twin,
}

func imitate(c call) (step, error) {
	if program, ok := programs[path.Base(c.args[0])]; ok {
		return program(c)
	}
	return instant(output{stderr: fmt.Appendf(nil, "swarmbox: %s was simulated, not run\n", c.args[0])}), nil
}

func instant(out output) step {
	return step{exitCode: out.exitCode, write: func() ([]byte, []byte) { return out.stdout, out.stderr }}
}

func twin(c call) (step, error) {
	spec, err := payload.Parse(c.args)
	t := &payload.Twin{Spec: spec}
	return step{takes: spec.Lifetime, exitCode: int32(spec.ExitCode), write: t.Finish, twin: t}, err
}

func exit(c call) (step, error) {
	code, _ := strconv.Atoi(c.args[len(c.args)-1]) // a bare exit gives 0
	return step{exitCode: int32(code & 0xff), endsScript: true}, nil
}

func sleep(c call) (step, error) {
	seconds, err := strconv.ParseFloat(c.args[len(c.args)-1], 64)
	if err != nil || !(seconds >= 0) {
		return instant(output{stderr: []byte("sleep: invalid time interval\n"), exitCode: 1}), nil
	}
	// Any timeout comes before this bound, which keeps "infinity" from overflowing.
	return step{takes: sandbox.Seconds(min(seconds, 2*sandbox.MaxTimeout.Seconds()))}, nil
}

func echo(c call) (step, error) {
	if last := len(c.args) - 1; c.args[last] == ">&2" {
		return instant(output{stderr: []byte(strings.Join(c.args[1:last], " ") + "\n")}), nil
	}
	return instant(output{stdout: []byte(strings.Join(c.args[1:], " ") + "\n")}), nil
}

func cat(c call) (step, error) {
	if len(c.args) == 1 {
		return instant(output{stdout: c.stdin}), nil
	}
	var out output
	for _, name := range c.args[1:] {
		content, ok := c.readFile(name)
		out.stdout = join(out.stdout, content)
		if !ok {
			out.stderr, out.exitCode = fmt.Appendf(out.stderr, "cat: %s: No such file or directory\n", name), 1
		}
	}
	return instant(out), nil
}
