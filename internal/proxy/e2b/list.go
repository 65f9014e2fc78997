package e2b

import (
	"cmp"
	"context"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

const (
	defaultListLimit = 100
	// E2B lists by time of start, which only each sandbox's worker knows. So a page asks about every match.
	maxMatches, inspectsAtOnce = 2000, 32
	// awaitFresh outlasts a worker's brief stall, which any large fleet often has.
	awaitFresh, stalePause = 2 * time.Second, 250 * time.Millisecond
)

type listQuery struct {
	labels       map[string]string
	states       string // empty means all
	startedAfter time.Time
	oldestFirst  bool
	limit        int
	last         *info // of the page before
}

func parseListQuery(query url.Values) (listQuery, error) {
	q := listQuery{labels: map[string]string{}, oldestFirst: query.Get("order") == "asc"}
	q.states = strings.Join(query["state"], ",")
	metadata, metadataErr := url.ParseQuery(query.Get("metadata"))
	for name := range metadata { // the SDKs escape each name and value twice
		key, keyErr := url.PathUnescape(name)
		value, valueErr := url.PathUnescape(metadata.Get(name))
		q.labels[key], metadataErr = value, cmp.Or(metadataErr, keyErr, valueErr)
	}
	if query.Has("template") {
		q.labels[templateLabel] = query.Get("template")
	}
	var limitErr, afterErr, tokenErr error
	q.limit, limitErr = strconv.Atoi(cmp.Or(query.Get("limit"), "0"))
	if q.limit <= 0 {
		q.limit = defaultListLimit
	}
	if query.Has("startedAfter") {
		q.startedAfter, afterErr = time.Parse(time.RFC3339, query.Get("startedAfter"))
	}
	if query.Has("nextToken") {
		started, id, _ := strings.Cut(query.Get("nextToken"), ".")
		var startedUs int64
		startedUs, tokenErr = strconv.ParseInt(started, 10, 64)
		q.last = &info{SandboxID: id, StartedAt: time.UnixMicro(startedUs)}
	}
	if err := cmp.Or(metadataErr, limitErr, afterErr, tokenErr); err != nil {
		return q, sandbox.BadRequest("the query cannot be read: %v", err)
	}
	return q, nil
}

func (q listQuery) compare(a, b info) int {
	if !q.oldestFirst {
		a, b = b, a
	}
	return cmp.Or(a.StartedAt.Compare(b.StartedAt), strings.Compare(a.SandboxID, b.SandboxID))
}

func (s server) list(w http.ResponseWriter, r *http.Request) error {
	q, err := parseListQuery(r.URL.Query())
	if err != nil {
		return err
	}
	page, err := s.running(r.Context(), q.labels)
	if err != nil {
		return err
	}
	page = slices.DeleteFunc(page, func(i info) bool {
		inOtherState := q.states != "" && !strings.Contains(q.states, i.State)
		return inOtherState || i.StartedAt.Before(q.startedAfter) || q.last != nil && q.compare(i, *q.last) <= 0
	})
	slices.SortFunc(page, q.compare)
	if len(page) > q.limit {
		page = page[:q.limit]
		last := page[q.limit-1]
		w.Header().Set("X-Next-Token", strconv.FormatInt(last.StartedAt.UnixMicro(), 10)+"."+last.SandboxID)
	}
	writeJSON(w, http.StatusOK, page)
	return nil
}

// running describes the live sandboxes that have these labels.
func (s server) running(ctx context.Context, labels map[string]string) ([]info, error) {
	fresh := s.recent.matching(labels) // first, so that the list has any that have been forgotten
	matches, err := s.matches(ctx, labels)
	if err != nil {
		return nil, err
	}
	matches = append(matches, fresh...)
	slices.SortFunc(matches, func(a, b *apiv1.Sandbox) int { return strings.Compare(a.Id, b.Id) })
	matches = slices.CompactFunc(matches, func(a, b *apiv1.Sandbox) bool { return a.Id == b.Id })
	infos := make([]info, len(matches))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(inspectsAtOnce)
	for i, box := range matches {
		group.Go(func() error {
			details, err := s.inspect(ctx, box.Id)
			if err == nil {
				infos[i] = newInfo(box, details)
			}
			if isDead(box.Id, err) {
				return nil
			}
			return err
		})
	}
	err = group.Wait()
	return slices.DeleteFunc(infos, func(i info) bool { return i.SandboxID == "" }), err
}

var errStaleList = sandbox.Unavailable("a worker's news is late, so the list could lack its sandboxes; ask again in a few seconds")

// matches fails if the list is stale for long, since E2B's has no field for that.
func (s server) matches(ctx context.Context, labels map[string]string) ([]*apiv1.Sandbox, error) {
	for giveUpAt := time.Now().Add(awaitFresh); ; {
		matches, err := s.freshMatches(ctx, labels)
		if err != errStaleList || time.Now().After(giveUpAt) || !ctxtime.Sleep(ctx, stalePause) {
			return matches, err
		}
	}
}

func (s server) freshMatches(ctx context.Context, labels map[string]string) (matches []*apiv1.Sandbox, _ error) {
	for page, err := range s.client.ListPages(ctx, &apiv1.ListRequest{Run: run, State: apiv1.State_running}) {
		if err != nil {
			return nil, err
		}
		if page.Stale {
			return nil, errStaleList
		}
		matches = append(matches, slices.DeleteFunc(page.Sandboxes, func(box *apiv1.Sandbox) bool { return !hasAll(box.Labels, labels) })...)
		if len(matches) > maxMatches {
			return nil, sandbox.BadRequest("over %d sandboxes match: filter by metadata, or use `swarmbox ls --run %s`", maxMatches, run)
		}
	}
	return matches, nil
}

func hasAll(labels, wanted map[string]string) bool {
	for name, value := range wanted {
		if got, has := labels[name]; !has || got != value {
			return false
		}
	}
	return true
}
