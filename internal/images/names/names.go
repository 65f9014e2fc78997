// Package names is a scheduler's memory of what the names of images stand for. It asks one collector about
// each name, every few seconds while the name is in use, so a create with a known image waits for nobody.
package names

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	reference "github.com/google/go-containerregistry/pkg/name"

	"github.com/swarmbox/swarmbox/internal/images"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	// An answer is renewed in the background once it is this old, and is not used without a try at that
	// once it is twice as old. An image that is not ready is asked about more often.
	renewAfter, renewUnreadyAfter = 5 * time.Second, 250 * time.Millisecond
	// renewFixedAfter is for a digest with no credentials, whose answer changes only with the collectors.
	renewFixedAfter = 15 * time.Minute
	// goodInOutage is how long an image is used again after no collector could say whether its name has moved.
	goodInOutage = 3 * renewAfter
	// A tag that nobody has asked about for so long is not used again until a collector has answered.
	unusedAfter = 30 * time.Second
	// askTimeout is for one collector, which answers within half a second if it is well. One that may be converting
	// the image gets longer, since the next would convert it too.
	askTimeout, askUnreadyTimeout = 2 * time.Second, 8 * time.Second
	// A name has so many collectors, of which the first that have not failed within avoidFor are asked.
	collectorsOfName, collectorsAsked, avoidFor = 6, 2, 30 * time.Second
	// registryPatience outlasts a collector's question to a silent registry, and the one that was under way before it.
	registryPatience = 30 * time.Second
	// createPatience is how long a create waits for an answer.
	createPatience   = 750 * time.Millisecond
	retryAfterOutage = time.Second
	maxNames         = 256 << 10
)

// Fleet is how the collectors are reached.
type Fleet struct {
	Cells      func() int
	Collectors func(cell uint32) []string
	// IsAbsent, if set, reports whether a cell has been silent, so that its collectors are likely to be down too.
	IsAbsent func(cell uint32) bool
	Dial     func(cell uint32, address string) nodev1.CollectorClient
}

// A Cache is safe for concurrent use.
type Cache struct {
	fleet Fleet

	mu       sync.Mutex
	names    map[sandbox.ImageKey]*name
	failures images.Failures
}

type name struct {
	answer
	answeredAt time.Time
	asking     chan struct{} // nil unless a collector is being asked
	known      *nodev1.Image // the last that was ready, even while a later one is not
}

// An answer has an error, a status or both. If the status is ready it also has the image, and that as it goes in a spec.
type answer struct {
	err    *apiv1.Error
	status *apiv1.Image
	image  *nodev1.Image
	pinned []byte
	// goodUntil is when the image may be further behind a push than is promised.
	goodUntil time.Time
	// waitingSince is when this scheduler first found that it was not ready.
	waitingSince time.Time
}

func unanswered() answer {
	return answer{status: &apiv1.Image{Step: "asking its registry"}, waitingSince: time.Now()}
}

// statusOf returns the status, under the name as a client has spelled it.
func (a answer) statusOf(image string) *apiv1.Image {
	status := a.status.CloneVT()
	status.Name = image
	return status
}

// canonical gives all the spellings of a name the same form. One that is not valid is left for a collector to refuse.
func canonical(image string) string {
	ref, err := reference.ParseReference(image)
	if err != nil {
		return image
	}
	return ref.Name()
}

func isDigest(image string) bool { return strings.Contains(image, "@") }

// New returns an empty cache.
func New(fleet Fleet) *Cache { return &Cache{fleet: fleet, names: map[sandbox.ImageKey]*name{}} }

// Pin gives each spec the image that it names, and takes the credentials out of it. It returns an error for
// each, which is nil if the spec can be offered to a worker.
func (c *Cache) Pin(ctx context.Context, specs []*sandbox.Spec) []*apiv1.Error {
	type lookup struct {
		choices choices
		name    *name // nil unless it is being asked about
		asking  <-chan struct{}
		answer  answer
	}
	lookups := make([]lookup, len(specs))
	ctx, cancel := context.WithTimeout(ctx, createPatience)
	defer cancel()
	for turn := range len(choices{}) {
		for i, spec := range specs {
			l := &lookups[i]
			if turn == 0 {
				l.choices = c.choicesFor(spec.Image, spec.RegistryAuth)
			}
			if turn == 0 || l.choices.needSecond(l.answer) {
				l.name, l.asking = c.look(spec.Image, l.choices[turn], spec.AfterPull)
			}
		}
		for i := range lookups {
			if l := &lookups[i]; l.name != nil {
				l.answer, l.name = l.answer.or(c.await(ctx, l.name, l.asking)), nil
			}
		}
	}
	errs := make([]*apiv1.Error, len(specs))
	for i, spec := range specs {
		a := lookups[i].answer
		if a.isBefore(spec.AfterPull) {
			a = unanswered()
		}
		errs[i], spec.AfterPull, spec.RegistryAuth = a.pin(spec), nil, nil
	}
	return errs
}

func (a answer) pin(spec *sandbox.Spec) *apiv1.Error {
	switch {
	case a.err != nil && !a.err.Retryable:
		return a.err
	case a.err != nil:
		refusal := sandbox.Refused("%s", a.err.Message)
		refusal.RetryAfterS = retryAfterOutage.Seconds()
		return refusal
	case !a.status.Ready:
		return sandbox.ImageOnItsWay(a.statusOf(spec.Image), time.Since(a.waitingSince))
	case len(spec.Command)+len(a.status.Config.GetCommand()) == 0 && !spec.Idle:
		return sandbox.BadRequest("command must name a program, since image %s has none of its own", spec.Image)
	}
	if err := sandbox.CheckUser(cmp.Or(spec.User, a.image.Config.GetUser())); err != nil {
		return sandbox.BadRequest("user must replace that of image %s: %s", spec.Image, apiv1.ErrorOf(err).Message)
	}
	spec.PinnedImage = a.pinned
	return nil
}

// Prepare asks afresh, and goes on asking until the image is ready or the wait is over.
func (c *Cache) Prepare(ctx context.Context, req *apiv1.PrepareImageRequest) (*apiv1.Image, error) {
	called := time.Now()
	began := called.Add(-sandbox.Seconds(req.GetWaitedS()))
	for {
		a := c.recheck(ctx, req.Image, req.RegistryAuth, began)
		if a.err != nil {
			return nil, a.err
		}
		wait := sandbox.Seconds(req.WaitS)
		if req.WaitedS == nil && a.status.Digest == "" { // or its next call would begin the question again
			wait = max(wait, registryPatience)
		}
		if a.status.Ready || time.Since(called) >= wait {
			status := a.statusOf(req.Image)
			if status.Ready && !isDigest(req.Image) {
				status.Pull = &apiv1.Pull{Digest: a.image.Digest, ConfirmedMs: a.image.ConfirmedMs}
			}
			return status, nil
		}
		select {
		case <-time.After(renewUnreadyAfter):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (c *Cache) recheck(ctx context.Context, image string, auth *apiv1.RegistryAuth, began time.Time) answer {
	choices := c.choicesFor(image, auth)
	first := c.recheckWith(ctx, image, choices[0], began)
	if !choices.needSecond(first) {
		return first
	}
	return first.or(c.recheckWith(ctx, image, choices[1], began))
}

// recheckWith gives the collector's own answer. Only for a digest, which cannot move, will what the scheduler had do in an outage.
func (c *Cache) recheckWith(ctx context.Context, image string, auth *apiv1.RegistryAuth, began time.Time) answer {
	full := canonical(image)
	c.mu.Lock()
	n, req := c.find(full, auth)
	c.mu.Unlock()
	req.Recheck, req.WaitedMs = true, uint32(time.Since(began).Milliseconds())
	renewed := make(chan answer, 1)
	go func() { renewed <- c.renew(n, req) }()
	select {
	case next := <-renewed:
		if next.image == nil && (next.err == nil || !isDigest(full)) {
			return next
		}
		return c.await(ctx, n, nil)
	case <-ctx.Done():
		return unanswered()
	}
}

// find returns what is kept for a canonical name, and the request that asks about it. It is called with mu held.
func (c *Cache) find(full string, auth *apiv1.RegistryAuth) (*name, *nodev1.PrepareImageRequest) {
	key := sandbox.ImageKeyOf(full, auth)
	n := c.names[key]
	if n == nil {
		for other := range c.names { // in no order
			if len(c.names) < maxNames {
				break
			}
			delete(c.names, other)
		}
		n = &name{answer: unanswered()}
		c.names[key] = n
	}
	return n, &nodev1.PrepareImageRequest{Image: full, RegistryAuth: auth, Known: n.known}
}

// look begins to renew a name's answer if that is due. The channel is nil unless the caller should wait for it.
func (c *Cache) look(image string, auth *apiv1.RegistryAuth, pull *apiv1.Pull) (*name, <-chan struct{}) {
	full := canonical(image)
	c.mu.Lock()
	defer c.mu.Unlock()
	n, req := c.find(full, auth)
	age, life := time.Since(n.answeredAt), renewUnreadyAfter
	if n.isGood() {
		life = min(renewAfter, max(n.goodUntil.Sub(n.answeredAt)/2, renewUnreadyAfter))
	}
	isFixed := n.isGood() && !sandbox.HasCredentials(auth) && isDigest(full)
	if isFixed && (age < life || slices.Contains(c.fleet.Collectors(n.image.Cell), n.image.Collectors[0])) {
		life = renewFixedAfter
	}
	outdated := n.isBefore(pull) || pull != nil && n.err != nil && !n.err.Retryable
	if n.asking == nil && (age >= life || outdated) {
		asking := make(chan struct{})
		n.asking = asking
		go func() {
			if c.renew(n, req).isBefore(pull) { // another collector answered the pull, and this one has yet to look
				req.Recheck = true
				c.renew(n, req)
			}
			c.mu.Lock()
			defer c.mu.Unlock()
			n.asking = nil
			close(asking)
		}()
	}
	if age >= 2*life && !isFixed || outdated {
		return n, n.asking
	}
	return n, nil
}

func (a answer) isGood() bool { return a.image != nil && time.Now().Before(a.goodUntil) }

// isBefore reports whether a pull, which may be nil, has found a later image.
func (a answer) isBefore(pull *apiv1.Pull) bool {
	return a.image != nil && a.image.ConfirmedMs < pull.GetConfirmedMs() && a.image.Digest != pull.GetDigest()
}

func (c *Cache) await(ctx context.Context, n *name, asking <-chan struct{}) answer {
	if asking != nil {
		select {
		case <-asking:
		case <-ctx.Done():
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if n.image != nil && !n.isGood() {
		return unanswered()
	}
	return n.answer
}

// renew asks a collector, and returns its answer. An image that was ready is kept unless the name stands for a later one,
// or for none. So creates go on while the store or the registry is down. While collectors are down nobody asks the registry,
// so a tag is kept only for as long as it stays in use.
func (c *Cache) renew(n *name, req *nodev1.PrepareImageRequest) answer {
	timeout := askTimeout
	c.mu.Lock()
	if n.image == nil {
		timeout = askUnreadyTimeout
	}
	inUse := time.Since(n.answeredAt) < unusedAfter && n.goodUntil.After(n.answeredAt)
	c.mu.Unlock()
	next, answered := c.ask(req, timeout)
	c.mu.Lock()
	defer c.mu.Unlock()
	n.answeredAt, next.waitingSince = time.Now(), time.Now()
	if n.err == nil && !n.status.Ready {
		next.waitingSince = n.waitingSince
	}
	moved := next.status.GetDigest() != "" && next.status.Digest != n.image.GetDigest()
	switch {
	case n.image == nil:
		n.answer = next
	case next.image != nil && next.image.ConfirmedMs < n.image.ConfirmedMs:
		// It has come late, or from a cell that has not seen the latest. The registry has been asked all the same.
		n.goodUntil = next.goodUntil
	case next.image != nil || moved || next.err != nil && !next.err.Retryable:
		n.answer = next
	case next.err != nil && (answered || inUse || isDigest(req.Image)) && time.Until(n.goodUntil) < goodInOutage:
		n.goodUntil = time.Now().Add(goodInOutage)
	}
	withdrawn := n.err != nil && !n.err.Retryable && n.status.GetDigest() == ""
	if n.image != nil || withdrawn {
		n.known = n.image
	}
	return next
}

func (c *Cache) ask(req *nodev1.PrepareImageRequest, timeout time.Duration) (_ answer, answered bool) {
	all := c.collectors()
	if req.Known == nil || req.Recheck { // it may have layers to share out
		req.Collectors = all
	}
	why := "no collector is known"
	for peers := c.choose(all, req.Image); len(peers) > 0; peers = peers[1:] {
		r := c.askFirst(peers, req, timeout)
		cell, address, resp := r.peer.Cell, r.peer.Address, r.resp
		switch {
		case r.err != nil:
			why = apiv1.ErrorOf(r.err).Message
			continue
		case resp.Error != nil:
			return answer{err: resp.Error, status: resp.Status}, true
		case resp.Image == nil:
			status := cmp.Or(resp.Status, &apiv1.Image{})
			status.Ready = false
			return answer{status: status}, true
		}
		others := slices.DeleteFunc(slices.Clone(c.fleet.Collectors(cell)), func(other string) bool { return other == address })
		resp.Image.Cell, resp.Image.Collectors = cell, append([]string{address}, others...)
		found := answerWith(resp.Image)
		found.goodUntil = r.askedAt.Add(time.Duration(resp.GoodForMs) * time.Millisecond)
		return found, true
	}
	return answer{err: sandbox.Unavailable("image %s cannot be prepared now: %s", req.Image, why)}, false
}

// choose returns the collectors to ask about a name, in order.
func (c *Cache) choose(all []*nodev1.Peer, image string) []*nodev1.Peer {
	ranked := images.Rank(all, image, collectorsOfName)
	slices.SortStableFunc(ranked, func(a, b *nodev1.Peer) int { return c.failures.Compare(a.Address, b.Address) })
	return ranked[:min(collectorsAsked, len(ranked))]
}

// collectors leaves out those of a silent cell that have failed, since no ledger is there to strike them off.
func (c *Cache) collectors() []*nodev1.Peer {
	all := c.Collectors(func(uint32) bool { return true })
	likely := slices.DeleteFunc(slices.Clone(all), func(p *nodev1.Peer) bool {
		return c.failures.Has(p.Address) && c.fleet.IsAbsent != nil && c.fleet.IsAbsent(p.Cell)
	})
	if len(likely) == 0 {
		return all
	}
	return likely
}

// Collectors returns those of some cells.
func (c *Cache) Collectors(wanted func(cell uint32) bool) (all []*nodev1.Peer) {
	for cell := range uint32(c.fleet.Cells()) {
		if !wanted(cell) {
			continue
		}
		for _, address := range c.fleet.Collectors(cell) {
			all = append(all, &nodev1.Peer{Cell: cell, Address: address})
		}
	}
	return all
}
