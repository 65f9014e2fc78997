package egress

import (
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
)

// despiteShortage tries again for as long as the host is short of something that a socket needs, and ctx lasts.
// A program would take that failure for its destination's.
func despiteShortage[T any](ctx context.Context, box Sandbox, open func() (T, error)) (T, error) {
	for began := time.Now(); ; box.HeldUp(time.Since(began)) {
		opened, err := open()
		if err == nil || !isShortage(err) || !ctxtime.Sleep(ctx, acceptPause) {
			return opened, err
		}
	}
}

// shortages are of descriptors, of the kernel's memory, and of ports to bind. ENFILE's text begins with EMFILE's.
var shortages = []syscall.Errno{syscall.EMFILE, syscall.ENOBUFS, syscall.ENOMEM, syscall.EADDRINUSE, syscall.EAGAIN}

// isShortage goes by the text, which is all that a resolver's error keeps of its cause.
func isShortage(err error) bool {
	return slices.ContainsFunc(shortages, func(errno syscall.Errno) bool { return strings.Contains(err.Error(), errno.Error()) }) || hasNoPort(err)
}

// hasNoPort tells a host with no port left from one with no address to connect from, which gives the same error for good.
// Connecting a UDP socket needs the address too, and sends nothing.
func hasNoPort(err error) bool {
	failed, _ := errors.AsType[*net.OpError](err)
	if failed == nil || failed.Addr == nil || !errors.Is(err, syscall.EADDRNOTAVAIL) {
		return false
	}
	probe, err := net.Dial("udp", failed.Addr.String())
	if err == nil {
		probe.Close()
	}
	return !errors.Is(err, syscall.EADDRNOTAVAIL)
}
