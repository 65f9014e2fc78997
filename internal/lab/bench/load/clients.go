package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/client"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

const (
	callTimeout    = 10 * time.Second
	connectTimeout = 30 * time.Second
	forEver        = time.Duration(math.MaxInt64)
)

// clients are the shipped client, in the ways that a load uses it.
type clients struct {
	// insistent repeats a call while its outcome is unknown, and once does not.
	insistent, once *client.Client
	// single is insistent for a create that goes alone, and chooses its schedulers as any client would.
	single *client.Client
	// preferring has one for each of its schedulers, for a race between two.
	preferring []*client.Client
	names      map[string]string // by URL
}

// connect needs one scheduler to answer. The rest may be down.
func (g *Generator) connect(ctx context.Context) (err error) {
	config := client.Config{
		CAFile: g.CAFile, Token: g.Token, AttemptTimeout: callTimeout,
		RetryFor: forEver, RetryRefusedFor: cmp.Or(g.Workload.Retries.RefusedForS.Duration(), never),
	}
	g.names = map[string]string{}
	for _, s := range g.Schedulers {
		config.URLs, g.names[s.Address] = append(config.URLs, s.Address), s.Name
	}
	g.insistent, err = client.New(config)
	if err != nil {
		return err
	}
	// Shards that would have several schedulers each divide them, and so each scheduler has its share.
	own := slices.Clone(config.URLs)
	if len(own) >= 2*g.Shards {
		own = own[:0]
		for i := g.Shard; i < len(config.URLs); i += g.Shards {
			own = append(own, config.URLs[i])
		}
	}
	for _, url := range own {
		g.preferring = append(g.preferring, g.insistent.Preferring(url))
	}
	g.single, g.insistent = g.insistent, g.insistent.Preferring(own...)
	g.once = g.insistent.WithPatience(never, never)
	if err := cmp.Or(g.single.Connect(ctx), g.insistent.Connect(ctx)); err != nil {
		g.Close()
		return fmt.Errorf("no scheduler answers: %w", err)
	}
	return nil
}

// Close closes the connections.
func (g *Generator) Close() {
	g.insistent.Close()
	for _, own := range g.tenants {
		own.Close()
	}
}

// Fleet returns the cluster as some scheduler sees it.
func (g *Generator) Fleet(ctx context.Context) (*apiv1.Fleet, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	return g.insistent.Fleet(ctx)
}

// codeOf returns the API's code for an error of the client.
func codeOf(err error) apiv1.Error_Code {
	if e, ok := errors.AsType[*client.Error](err); ok {
		return e.Code
	}
	return apiv1.ErrorOf(err).GetCode()
}
