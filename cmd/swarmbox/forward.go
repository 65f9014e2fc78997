//go:build linux

package main

import (
	"context"
	"fmt"
	"net"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/rpc/port"
	"github.com/swarmbox/swarmbox/internal/rpc/tunnel"
)

func init() { root.AddCommand(forwardCommand()) }

func forwardCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "forward [flags] ID [SERVICE:]PORT",
		Short:   "Reach a port inside a live sandbox from this machine",
		Long:    "Listen here, print the address, and pass each connection to a port inside a sandbox, until Ctrl-C.\nOn loopback, only this user and root can connect.",
		Example: "  swarmbox forward --listen 127.0.0.1:8000 $id 8000",
		Args:    cobra.ExactArgs(2),
	}
	listen := cmd.Flags().String("listen", "127.0.0.1:0", "HOST:PORT to listen on; port 0 is any that is free")
	return withSession(cmd, func(ctx context.Context, s session, args []string) error {
		colon := strings.Index(args[1], ":")
		service := s.Service(args[0], args[1][:max(colon, 0)])
		number, err := strconv.ParseUint(args[1][colon+1:], 10, 16)
		if err != nil {
			return fmt.Errorf("%q is not a port", args[1])
		}
		if _, err := s.Inspect(ctx, args[0]); err != nil {
			return err
		}
		listener, err := port.ListenForOwner(*listen)
		if err != nil {
			return err
		}
		context.AfterFunc(ctx, func() { listener.Close() })
		fmt.Fprintln(s.show.Out, listener.Addr())
		for {
			conn, err := listener.Accept()
			if ctx.Err() != nil {
				return nil
			} else if err != nil {
				return err
			}
			go forward(ctx, s, conn.(*net.TCPConn), service, uint16(number))
		}
	})
}

func forward(ctx context.Context, s session, conn *net.TCPConn, service client.Service, port uint16) {
	outside := tunnel.NewSocket(conn, conn)
	defer outside.Close()
	inside, err := service.DialPort(ctx, port)
	if err != nil {
		s.show.Note("%v", err)
		return
	}
	tunnel.Join(outside, abortOnClose{inside})
}

// abortOnClose makes a tunnel.End.
type abortOnClose struct{ client.PortConn }

func (c abortOnClose) Close() error { return c.Abort() }
