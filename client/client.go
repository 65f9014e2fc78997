// Package client is the Go client of Swarmbox. It gives every create a key, batches, retries with
// jitter, and soon moves on from a scheduler that is down or hung. Its retries and probes are throttled,
// so that it never adds much to the work of a cluster in trouble. Requests and answers are the messages of package apiv1.
package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/retry"
	"github.com/swarmbox/swarmbox/internal/rpc"
	"github.com/swarmbox/swarmbox/internal/rpc/credentials"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// What a Config gets when it does not say.
const (
	DefaultAttemptTimeout  = 10 * time.Second
	DefaultRetryFor        = 30 * time.Second
	DefaultRetryRefusedFor = 10 * time.Second
)

// schedulersInUse is how many schedulers a client spreads its calls over while they answer. A few busy
// connections take far fewer packets than many idle ones.
const schedulersInUse = 8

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
	// Unless it is negative, a create also waits for its image, for as long as that takes.
	RetryRefusedFor time.Duration
	// ImageProgress, if set, is told how far an image has got while a call waits for it. Any goroutine may call it.
	ImageProgress func(*apiv1.Image)
	// RegistryLogin, if set, gives the credentials for a registry such as ghcr.io, or nil. It is asked for each create, pull,
	// removal and build that has none of its own, from any goroutine. See the package dockerlogin.
	RegistryLogin func(registry string) *apiv1.RegistryAuth
	// Isolation is for each create and build that names none. See docs/gvisor.md.
	Isolation string
	// SilentAfter is the least time that a scheduler has to answer a probe, before its calls are sent to
	// another too. By default that follows how long answers usually take.
	SilentAfter time.Duration
}

// A Client is safe to use from many goroutines at once. It spreads calls over the schedulers.
type Client struct {
	*pool
	config    Config
	preferred []*scheduler
	chosen    bool // the caller chose those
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
	c := &Client{config: config, pool: &pool{silentAfter: config.SilentAfter, refused: newRefusedLines(), throttle: retry.Throttle{Reserve: retry.SharedReserve}}}
	c.open, c.close = context.WithCancel(context.Background())
	c.network, c.learnAt = rpc.Network{Client: secrets}, time.Now().Add(learnFirstAfter)
	for _, u := range config.URLs {
		address, err := addressOf(u)
		if secrets == nil && strings.HasPrefix(u, "https://") {
			err = fmt.Errorf("%s needs the cluster's ca.pem and token (SWARMBOX_CA and SWARMBOX_TOKEN)", u)
		}
		if err != nil {
			c.Close()
			return nil, err
		}
		c.schedulers = append(c.schedulers, c.dial(u, address))
	}
	slices.SortFunc(c.schedulers, func(a, b *scheduler) int { return strings.Compare(a.url, b.url) })
	for _, i := range rand.Perm(len(c.schedulers))[:min(len(c.schedulers), schedulersInUse)] {
		c.preferred = append(c.preferred, c.schedulers[i])
	}
	return c, nil
}

// Connect connects to the schedulers that the client prefers, so that no call has to. It fails only if
// no scheduler answers.
func (c *Client) Connect(ctx context.Context) error {
	reply, err := call(ctx, c.WithPatience(c.config.AttemptTimeout, 0), (*scheduler).GetBatch, &apiv1.GetBatchRequest{}, manner{})
	if err != nil {
		return err
	}
	c.learn(reply)
	wanted := slices.Clone(c.preferred)
	for home := range int(reply.Cells) {
		preferred, standIns := c.forCell(home, int(reply.Cells))
		wanted = slices.Concat(wanted, preferred, standIns)
	}
	var dialing sync.WaitGroup
	for _, s := range wanted {
		dialing.Go(func() { _, _ = s.ping(ctx, c.config.AttemptTimeout) }) // others will do
	}
	dialing.Wait()
	return nil
}

// WithPatience returns a client that shares c's connections, with another RetryFor and
// RetryRefusedFor. Zero keeps c's.
func (c *Client) WithPatience(retryFor, retryRefusedFor time.Duration) *Client {
	other := *c
	other.config.RetryFor = cmp.Or(retryFor, c.config.RetryFor)
	other.config.RetryRefusedFor = cmp.Or(retryRefusedFor, c.config.RetryRefusedFor)
	return &other
}

// Preferring returns a client that shares c's connections, and uses these of its URLs while they answer.
func (c *Client) Preferring(urls ...string) *Client {
	other := *c
	other.chosen = true
	other.preferred = slices.DeleteFunc(slices.Clone(c.schedulers), func(s *scheduler) bool { return !slices.Contains(urls, s.url) })
	return &other
}

// Close ends the client's connections. Sandboxes go on running.
func (c *Client) Close() {
	c.settleAll()
	c.close()
	for _, s := range c.all() {
		s.hangUp()
	}
}

// Schedulers returns the addresses of those that the client was given, and of those that it has learned of from the cluster.
func (c *Client) Schedulers() (addresses []string) {
	for _, s := range c.all() {
		addresses = append(addresses, s.address)
	}
	return addresses
}

func (p *pool) all() []*scheduler {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Concat(p.schedulers, p.learned)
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
