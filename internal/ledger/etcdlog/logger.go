package etcdlog

import (
	"context"
	"log/slog"
	"os"
	"runtime"
	"slices"
	"unsafe"

	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
	"golang.org/x/sys/unix"
)

// etcdLogger sends etcd's log to ours. It is also where etcd says that it cannot go on.
func etcdLogger(logger *slog.Logger) *zap.Logger {
	return zap.New(slogCore{logger: logger}, zap.WithFatalHook(restart{logger}), zap.WithPanicHook(restart{logger}))
}

type slogCore struct {
	logger *slog.Logger
	fields []zapcore.Field
}

// slogLevel turns etcd down a notch: it warns many times a second about a peer that is away.
func slogLevel(level zapcore.Level) slog.Level {
	switch {
	case level > zapcore.ErrorLevel:
		return slog.LevelError
	case level == zapcore.ErrorLevel:
		return slog.LevelWarn
	case level >= zapcore.InfoLevel:
		return slog.LevelDebug
	}
	return slog.LevelDebug - 4
}

func (c slogCore) Enabled(level zapcore.Level) bool {
	return c.logger.Enabled(context.Background(), slogLevel(level))
}

func (c slogCore) With(fields []zapcore.Field) zapcore.Core {
	return slogCore{c.logger, slices.Concat(c.fields, fields)}
}

func (c slogCore) Check(entry zapcore.Entry, checked *zapcore.CheckedEntry) *zapcore.CheckedEntry {
	if c.Enabled(entry.Level) {
		return checked.AddCore(entry, c)
	}
	return checked
}

func (c slogCore) Write(entry zapcore.Entry, fields []zapcore.Field) error {
	if entry.Message == "failed to update storage version" {
		entry.Level = zapcore.InfoLevel // every new database says so once, and succeeds seconds later
	}
	details := zapcore.NewMapObjectEncoder()
	for _, field := range slices.Concat(c.fields, fields) {
		field.AddTo(details)
	}
	c.logger.Log(context.Background(), slogLevel(entry.Level), "etcd: "+entry.Message, "details", details.Fields)
	return nil
}

func (slogCore) Sync() error { return nil }

// restart runs the program again in this process. When a write fails, as on a full disk, etcd
// wants the process to end, from a goroutine that holds its locks, so nothing less will clean up.
// The new run then waits in join until the disk has room.
type restart struct{ logger *slog.Logger }

// parentDeathSignal belongs to the main thread, where packages are initialised. An exec from any
// other thread would drop it.
var parentDeathSignal = func() (signal int32) {
	unix.Syscall(unix.SYS_PRCTL, unix.PR_GET_PDEATHSIG, uintptr(unsafe.Pointer(&signal)), 0)
	return signal
}()

func (r restart) OnWrite(*zapcore.CheckedEntry, []zapcore.Field) {
	r.logger.Error("etcd cannot go on, so this process starts over")
	runtime.LockOSThread()
	unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(parentDeathSignal), 0, 0, 0)
	program, err := os.Executable()
	if err == nil {
		err = unix.Exec(program, os.Args, os.Environ())
	}
	r.logger.Error("cannot start over", "error", err)
	os.Exit(1)
}
