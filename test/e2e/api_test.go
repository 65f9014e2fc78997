package e2e

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type object = map[string]any

type sandbox struct {
	ID, Worker, State, Reason, Run string
	Stale, Paused                  bool
	ExitCode                       int `json:"exit_code"`
	Labels                         map[string]string
}

type file struct {
	Path       string `json:"path"`
	Content    []byte `json:"content"`
	Executable bool   `json:"executable"`
}

type result struct {
	ID, Reason, Run, Key string
	ExitCode             int `json:"exit_code"`
	Stdout, Stderr       []byte
	Files                []file
	Truncated            bool
	Labels               map[string]string
	AcceptedUs           int64 `json:"accepted_us,string"`
	StartedUs            int64 `json:"started_us,string"`
	EndedUs              int64 `json:"ended_us,string"`
}

type page struct {
	Results    []result
	Lost       []string
	ResultLost []string `json:"result_lost"`
	Cursor     string
}

func (p page) size() int { return len(p.Results) + len(p.Lost) + len(p.ResultLost) }

func (p page) resultIDs() (ids []string) {
	for _, r := range p.Results {
		ids = append(ids, r.ID)
	}
	return ids
}

type failure struct {
	Code, Message string
	Retryable     bool
}

type response struct {
	status int
	header http.Header
	body   []byte
}

// api calls the schedulers in turn, so every test also shows that any of them will do.
type api struct {
	t    *testing.T
	urls []string
	turn *atomic.Uint32
}

var httpClient = &http.Client{Timeout: 2 * patience}

func newAPI(t *testing.T, urls []string) api { return api{t, urls, new(atomic.Uint32)} }

// subtest runs beside its siblings, on the same cluster.
func (a api) subtest(name string, test func(*testing.T, api)) {
	a.t.Run(name, func(t *testing.T) {
		t.Parallel()
		test(t, newAPI(t, a.urls))
	})
}

// send is safe on any goroutine. A string body is sent as it is, and a broken call has status 0.
func (a api) send(method, path string, body any) response {
	var data []byte
	if text, raw := body.(string); raw {
		data = []byte(text)
	} else if body != nil {
		data, _ = json.Marshal(body)
	}
	req, err := http.NewRequest(method, a.urls[int(a.turn.Add(1))%len(a.urls)]+path, bytes.NewReader(data))
	if err != nil {
		return response{body: []byte(err.Error())}
	}
	resp, err := httpClient.Do(req)
	if err != nil {
		return response{body: []byte(err.Error())}
	}
	defer resp.Body.Close()
	data, err = io.ReadAll(resp.Body)
	if err != nil {
		return response{body: []byte(err.Error())}
	}
	return response{resp.StatusCode, resp.Header, data}
}

func decode[T any](t *testing.T, r response, status int) (v T) {
	t.Helper()
	require.Equal(t, status, r.status, "%.500s", r.body)
	require.NoError(t, json.Unmarshal(r.body, &v), "%.500s", r.body)
	return v
}

func ok[T any](a api, method, path string, body any) T {
	a.t.Helper()
	return decode[T](a.t, a.send(method, path, body), http.StatusOK)
}

// fails checks that a call gets this status, with an error that says whether to retry.
func (a api) fails(status int, method, path string, body any) failure {
	a.t.Helper()
	r := a.send(method, path, body)
	f := decode[failure](a.t, r, status)
	require.NotEmpty(a.t, f.Code)
	require.NotEmpty(a.t, f.Message)
	require.Equal(a.t, status == 429 || status == 503, f.Retryable, f.Message)
	require.Equal(a.t, status == 429, r.header.Get("Retry-After") != "")
	return f
}

// createAtOnce allows no retry.
func (a api) createAtOnce(request object) sandbox {
	a.t.Helper()
	return ok[sandbox](a, "POST", "/v1/sandboxes", request)
}

// create sends the request again while it is told to, as a client would.
func (a api) create(request object) sandbox {
	a.t.Helper()
	return decode[sandbox](a.t, a.persist(request), http.StatusOK)
}

// persist is safe on any goroutine.
func (a api) persist(request object) response {
	for deadline := time.Now().Add(patience); ; time.Sleep(20 * time.Millisecond) {
		r := a.send("POST", "/v1/sandboxes", request)
		if r.status != 429 && r.status != 503 || time.Now().After(deadline) {
			return r
		}
	}
}

func (a api) get(id string) sandbox {
	a.t.Helper()
	return ok[sandbox](a, "GET", "/v1/sandboxes/"+id, nil)
}

func (a api) waitForState(id, state string) (sb sandbox) {
	a.t.Helper()
	within(a.t, patience, id+" to be "+state, func() bool {
		sb = a.get(id)
		return sb.State == state
	})
	return sb
}

func (a api) result(id string) result {
	a.t.Helper()
	var r response
	within(a.t, storedWithin, "the result of "+id, func() bool {
		r = a.send("GET", "/v1/sandboxes/"+id+"/result", nil)
		return r.status != http.StatusNotFound
	})
	return decode[result](a.t, r, http.StatusOK)
}

// run creates a sandbox with a new key, and returns its result.
func (a api) run(request object) result {
	a.t.Helper()
	request = maps.Clone(request)
	request["key"] = rand.Text()
	return a.result(a.create(request).ID)
}

func (a api) page(run, cursor, query string) page {
	a.t.Helper()
	return ok[page](a, "GET", "/v1/runs/"+run+"/results?cursor="+url.QueryEscape(cursor)+query, nil)
}

// feed follows a run from a cursor until it has count entries, and checks that there are no more.
func (a api) feed(run, cursor string, count int) page {
	a.t.Helper()
	all := page{Cursor: cursor}
	within(a.t, storedWithin, fmt.Sprint(count, " entries in the feed"), func() bool {
		return a.extend(&all, run, "") == 0 && all.size() >= count
	})
	require.Equal(a.t, count, all.size())
	return all
}

// extend adds the feed's next page to all, and returns that page's size.
func (a api) extend(all *page, run, query string) int {
	a.t.Helper()
	p := a.page(run, all.Cursor, query)
	*all = page{append(all.Results, p.Results...), append(all.Lost, p.Lost...), append(all.ResultLost, p.ResultLost...), p.Cursor}
	return p.size()
}

// echo is a request whose output is its key.
func echo(run string, key int) object {
	return object{"run": run, "key": fmt.Sprint(key), "command": []string{"echo", "-n", fmt.Sprint(key)}}
}

// createAll returns the IDs of the keys from first up to, but not including, end.
func (a api) createAll(request func(run string, key int) object, run string, first, end int) (ids []string) {
	a.t.Helper()
	for key := first; key < end; key++ {
		ids = append(ids, a.create(request(run, key)).ID)
	}
	require.Len(a.t, slices.Compact(slices.Sorted(slices.Values(ids))), len(ids), "distinct keys get distinct sandboxes")
	return ids
}

// requireEchoes checks that the page has the right result of each of these echoes, once.
func requireEchoes(t *testing.T, p page, ids []string) {
	t.Helper()
	require.ElementsMatch(t, ids, p.resultIDs())
	for _, r := range p.Results {
		require.Equal(t, "completed", r.Reason)
		require.Equal(t, r.Key, string(r.Stdout))
	}
}
