// Package client is the Go client of Swarmbox. It gives every create a key, batches, retries with
// jitter, and moves on from a scheduler that is down or hung. Requests and answers are the
// messages of package apiv1.
package client

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/swarmbox/swarmbox/internal/platform/credentials"
	"github.com/swarmbox/swarmbox/internal/platform/rpc"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// What a Config gets when it does not say.
const (
	DefaultAttemptTimeout  = 5 * time.Second
	DefaultRetryFor        = 30 * time.Second
	DefaultRetryRefusedFor = 10 * time.Second
)

// avoidFor is how long a scheduler that failed is used only if all the others have too.
const avoidFor = 10 * time.Second

// Config says where the schedulers are, and how patient to be.
type Config struct {
	// URLs are schedulers, as http://HOST:PORT or HOST:PORT. Any one of them can do everything.
	URLs []string
	// CAFile and Token are for a cluster with credentials: its ca.pem, and the text of its token.
	CAFile, Token string
	// AttemptTimeout is how long one scheduler has to answer, beyond any wait that it was asked for.
	AttemptTimeout time.Duration
	// RetryFor is how long to retry after a call's first unknown outcome. Negative means never.
	RetryFor time.Duration
	// RetryRefusedFor is how long to retry a create for which there is no room. Negative means never.
	RetryRefusedFor time.Duration
}

// A Client is safe to use from many goroutines at once. It spreads calls over the schedulers.
type Client struct {
	config     Config
	schedulers []*scheduler
	turn       atomic.Uint32
}

type scheduler struct {
	apiv1.SwarmboxClient
	conn     *grpc.ClientConn
	failedAt atomic.Pointer[time.Time]
}

// New returns a client. It connects on first use.
func New(config Config) (*Client, error) {
	if len(config.URLs) == 0 {
		return nil, errors.New("no scheduler was given")
	}
	config.AttemptTimeout = cmp.Or(config.AttemptTimeout, DefaultAttemptTimeout)
	config.RetryFor = cmp.Or(config.RetryFor, DefaultRetryFor)
	config.RetryRefusedFor = cmp.Or(config.RetryRefusedFor, DefaultRetryRefusedFor)
	secrets, err := credentials.LoadClient(config.CAFile, config.Token)
	if err != nil {
		return nil, err
	}
	c := &Client{config: config}
	for _, u := range config.URLs {
		address, err := addressOf(u)
		if secrets == nil && strings.HasPrefix(u, "https://") {
			err = fmt.Errorf("%s needs the cluster's ca.pem and token (SWARMBOX_CA and SWARMBOX_TOKEN)", u)
		}
		if err != nil {
			c.Close()
			return nil, err
		}
		conn := rpc.Network{Client: secrets}.Dial(address)
		c.schedulers = append(c.schedulers, &scheduler{SwarmboxClient: apiv1.NewSwarmboxClient(conn), conn: conn})
	}
	c.turn.Store(rand.Uint32N(uint32(len(c.schedulers))))
	return c, nil
}

// Close ends the client's connections. Sandboxes go on running.
func (c *Client) Close() {
	for _, s := range c.schedulers {
		_ = s.conn.Close()
	}
}

func addressOf(text string) (string, error) {
	full := text
	if !strings.Contains(text, "://") {
		full = "http://" + text
	}
	u, err := url.Parse(full)
	if err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Hostname() == "" || u.Port() == "" {
		return "", fmt.Errorf("scheduler %q must be http://HOST:PORT", text)
	}
	return net.JoinHostPort(u.Hostname(), u.Port()), nil
}

// next takes the schedulers in turn, passing over those that failed lately.
func (c *Client) next() (s *scheduler) {
	count := uint32(len(c.schedulers))
	for range count {
		s = c.schedulers[c.turn.Add(1)%count]
		if at := s.failedAt.Load(); at == nil || time.Since(*at) > avoidFor {
			return s
		}
	}
	return c.schedulers[c.turn.Add(1)%count]
}
