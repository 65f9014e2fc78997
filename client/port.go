package client

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"

	"google.golang.org/grpc"

	"github.com/swarmbox/swarmbox/internal/rpc/credentials"
	"github.com/swarmbox/swarmbox/internal/rpc/tunnel"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// A PortConn is a TCP connection to a port inside a sandbox. It breaks if its scheduler does, and Read then
// gives an error other than io.EOF.
type PortConn interface {
	io.ReadWriteCloser
	// CloseWrite ends what is sent, and leaves the other direction open.
	CloseWrite() error
	// Abort closes it. Unless CloseWrite has been called, the sandbox's program gets a reset and not the end of the data.
	Abort() error
}

type portConn struct{ *tunnel.Socket }

func (c portConn) Close() error { return c.Socket.CloseInOrder() }
func (c portConn) Abort() error { return c.Socket.Close() }

// DialPort connects to a port on a live sandbox's loopback. It gives ErrNotFound if nothing listens there.
func (c *Client) DialPort(ctx context.Context, id string, port uint16) (PortConn, error) {
	return c.Service(id, "").DialPort(ctx, port)
}

// DialPort is the client's, in this service.
func (s Service) DialPort(ctx context.Context, port uint16) (PortConn, error) {
	c, id, target := s.client, s.ID, fmt.Sprint(port)
	if s.Name != "" {
		target = url.PathEscape(s.Name) + ":" + target
	}
	if err := c.settle(ctx, id); err != nil {
		return nil, err
	}
	secrets, err := credentials.LoadClient(c.config.CAFile, c.config.Token)
	if err != nil {
		return nil, err
	}
	path := fmt.Sprintf("/v1/sandboxes/%s/ports/%s", url.PathEscape(id), target)
	dial := func(s *scheduler, ctx context.Context, path string, _ ...grpc.CallOption) (PortConn, error) {
		address, _ := addressOf(s.url) // New has checked it
		return upgrade(ctx, secrets, address+path)
	}
	return call(ctx, c, dial, path, manner{inTurn: true})
}

func upgrade(ctx context.Context, secrets *credentials.Client, target string) (PortConn, error) {
	const maxErrorBytes = 4 << 10
	var socket net.Conn
	dial := func(ctx context.Context, network, address string) (_ net.Conn, err error) {
		socket, err = new(net.Dialer).DialContext(ctx, network, address)
		return socket, err
	}
	transport, scheme := &http.Transport{DisableKeepAlives: true, DialContext: dial}, "http://"
	header := http.Header{"Connection": {"Upgrade"}, "Upgrade": {"tcp"}}
	if secrets != nil {
		transport.TLSClientConfig, scheme = secrets.TLS, "https://"
		header.Set("Authorization", "Bearer "+secrets.Token)
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, scheme+target, nil)
	if err != nil {
		return nil, err
	}
	req.Header = header
	resp, err := transport.RoundTrip(req)
	if err != nil {
		return nil, err
	}
	if conn, ok := resp.Body.(tunnel.End); ok {
		return portConn{tunnel.NewSocket(conn, socket.(*net.TCPConn))}, nil
	}
	defer resp.Body.Close()
	var failure struct{ Code, Message string }
	if err := json.NewDecoder(io.LimitReader(resp.Body, maxErrorBytes)).Decode(&failure); err != nil {
		return nil, fmt.Errorf("the scheduler answered %s", resp.Status)
	}
	return nil, apiv1.Errorf(apiv1.Error_Code(apiv1.Error_Code_value[failure.Code]), "%s", failure.Message)
}
