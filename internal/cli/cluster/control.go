package cluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"time"
)

// A fleet of workers takes orders on a socket in its directory, which only its own user can reach.
const controlDir, controlSocket = "control", "socket"

// An order has one of its parts. It goes from one release to another, so a field keeps its meaning.
type order struct {
	Upgrade *Fleet
	Environ []string // of the upgrade
	Notice  time.Duration
}

type reply struct{ Error string }

// Upgrade has the fleet that is running in f.Dir replace its workers with f's, in this process's environment.
// It returns once those take sandboxes, and the old ones are draining.
func (f Fleet) Upgrade(ctx context.Context) error {
	return f.send(ctx, order{Upgrade: &f, Environ: os.Environ()})
}

// GiveNotice tells every worker of the fleet that is running in f.Dir how soon its machine will be taken away.
func (f Fleet) GiveNotice(ctx context.Context, within time.Duration) error {
	return f.send(ctx, order{Notice: within})
}

func (f Fleet) send(ctx context.Context, o order) error {
	if f.Role != Worker {
		return errors.New("that is only for workers: restart any other role")
	}
	dir := filepath.Join(f.Dir, string(f.Role))
	conn, err := atSocket(dir, net.Dial)
	if err != nil {
		return fmt.Errorf("no fleet of workers that takes orders is running in %s: %w", dir, err)
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	var answer reply
	if err = json.NewEncoder(conn).Encode(o); err == nil {
		err = json.NewDecoder(conn).Decode(&answer)
	}
	if err != nil {
		return fmt.Errorf("the fleet has not answered, and may yet do it: %w", err)
	} else if answer.Error != "" {
		return errors.New(answer.Error)
	}
	return nil
}

// atSocket names the socket by its directory's descriptor, since its path may be too long for an address.
func atSocket[T any](dir string, open func(network, address string) (T, error)) (none T, _ error) {
	parent, err := os.Open(filepath.Join(dir, controlDir))
	if err != nil {
		return none, err
	}
	defer parent.Close()
	return open("unix", fmt.Sprintf("/proc/self/fd/%d/%s", parent.Fd(), controlSocket))
}

func listenForOrders(dir string) (net.Listener, error) {
	if err := errors.Join(os.RemoveAll(filepath.Join(dir, controlDir)), os.Mkdir(filepath.Join(dir, controlDir), 0o700)); err != nil {
		return nil, err
	}
	listener, err := atSocket(dir, net.Listen)
	if err == nil {
		listener.(*net.UnixListener).SetUnlinkOnClose(false) // that name is another file's by then
	}
	return listener, err
}

func takeOrders(listener net.Listener, obey func(order) error) {
	for {
		conn, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			time.Sleep(firstRestartDelay)
			continue
		}
		go func() {
			defer conn.Close()
			var o order
			var answer reply
			if err = json.NewDecoder(conn).Decode(&o); err == nil {
				err = obey(o)
			}
			if err != nil {
				answer.Error = err.Error()
			}
			_ = json.NewEncoder(conn).Encode(answer) // its sender may have gone
		}()
	}
}
