package console

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/term"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

const stdinPieceBytes = 256 << 10

// DescribeTerminal returns this terminal's size, and adds its type to env.
func DescribeTerminal(env map[string]string) *apiv1.Terminal {
	if name := os.Getenv("TERM"); name != "" && env["TERM"] == "" {
		env["TERM"] = name
	}
	return terminalSize()
}

// terminalSize is zero, which means the default, if stdin is no terminal.
func terminalSize() *apiv1.Terminal {
	columns, rows, err := term.GetSize(syscall.Stdin)
	if err != nil {
		return &apiv1.Terminal{}
	}
	return &apiv1.Terminal{Rows: uint32(rows), Columns: uint32(columns)}
}

// Follow shows a command's output until it exits. Meanwhile it may pass on this process's stdin, or its terminal.
func (c Console) Follow(ctx context.Context, command *client.Command, stdin, terminal bool) (*apiv1.ExecEvent_Exit, error) {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	if terminal && term.IsTerminal(syscall.Stdin) {
		before, err := term.MakeRaw(syscall.Stdin)
		if err != nil {
			return nil, err
		}
		defer func() { _ = term.Restore(syscall.Stdin, before) }()
		go passResizes(ctx, command)
	}
	if stdin || terminal {
		go func() {
			// A conflict means that the command wants no more.
			if err := passStdin(ctx, command, terminal); err != nil && !errors.Is(err, client.ErrConflict) {
				fail(fmt.Errorf("passing on stdin: %w", err))
			}
		}()
	}
	exit, err := command.Follow(ctx, c.Out, c.Err)
	if err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return exit, err
}

func passStdin(ctx context.Context, command *client.Command, terminal bool) error {
	piece := make([]byte, stdinPieceBytes)
	midLine := false
	for {
		size, err := os.Stdin.Read(piece)
		switch {
		case err == io.EOF && terminal:
			return keepEnding(ctx, command, midLine)
		case err == io.EOF:
			return command.CloseStdin(ctx)
		case err == nil:
			midLine = piece[size-1] != '\n'
			err = command.WriteStdin(ctx, piece[:size])
		}
		if err != nil {
			return err
		}
	}
}

// keepEnding stands in for the end of a pipe, which can be read any number of times. A terminal's input cannot be closed, and
// each Ctrl-D ends only one read, or none if it is typed before a program turns to single keys.
func keepEnding(ctx context.Context, command *client.Command, midLine bool) error {
	const endOfInput, every = "\x04", 250 * time.Millisecond
	keys := []string{endOfInput}
	if midLine {
		// The first Ctrl-D only hands the line over. A line editor takes neither, and needs Enter.
		keys = []string{endOfInput + endOfInput, endOfInput, "\n"}
	}
	for ; ; keys = append(keys[1:], endOfInput) {
		if err := command.WriteStdin(ctx, []byte(keys[0])); err != nil || !ctxtime.Sleep(ctx, every) {
			return err
		}
	}
}

func passResizes(ctx context.Context, command *client.Command) {
	resized := make(chan os.Signal, 1)
	signal.Notify(resized, syscall.SIGWINCH)
	defer signal.Stop(resized)
	for ctx.Err() == nil {
		size := terminalSize()
		_ = command.Resize(ctx, size.Rows, size.Columns) // the old size will do
		select {
		case <-resized:
		case <-ctx.Done():
		}
	}
}

// ParseSignal reads a number, or a name such as TERM or SIGTERM.
func ParseSignal(text string) (syscall.Signal, error) {
	if number, err := strconv.Atoi(text); err == nil {
		return syscall.Signal(number), nil
	}
	if signal := unix.SignalNum("SIG" + strings.TrimPrefix(strings.ToUpper(text), "SIG")); signal != 0 {
		return signal, nil
	}
	return 0, fmt.Errorf("there is no signal named %q", text)
}

// Key shows the key of a command that has been started.
func (c Console) Key(key string) { fmt.Fprintln(c.Out, key) }

// Details shows a live sandbox's deadline and commands.
func (c Console) Details(d *apiv1.Details) {
	if c.JSON {
		c.json(d)
		return
	}
	fmt.Fprintf(c.Out, "started %s, ends by %s; %d CPU millis, %d MiB\n",
		time.UnixMicro(d.StartedUs).Format(time.DateTime), time.UnixMicro(d.DeadlineUs).Format(time.DateTime), d.CpuMillis, d.MemoryMib)
	if d.CpuRequestMillis < d.FullCpuRequestMillis {
		fmt.Fprintf(c.Out, "%d CPU millis are reserved, of a full request of %d\n", d.CpuRequestMillis, d.FullCpuRequestMillis)
	}
	if n := d.Network; n.GetVersion() > 0 || len(n.GetAllowNetwork()) > 0 {
		c.Network(n)
	}
	c.services(d.Services)
	table(c, d.Commands, "KEY PID COMMAND", func(command *apiv1.Details_Command) []any {
		return []any{command.Key, command.Pid, strings.Join(command.Command, " ")}
	})
}
