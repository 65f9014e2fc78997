package gateway

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/memory/budget"
	"github.com/swarmbox/swarmbox/internal/memory/decodecost"
	"github.com/swarmbox/swarmbox/internal/rpc/port"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/scheduler/gateway/e2b"
	"github.com/swarmbox/swarmbox/internal/scheduler/gateway/runcode"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

const (
	bodyTimeout = time.Minute
	// An answer is written in pieces, to see whether its reader keeps up.
	writePieceBytes = 64 << 10
	// firstChunkBytes is the room that a body of unknown length starts with.
	firstChunkBytes = 1 << 10

	runCodePath = "/run_code"
	// These are for a patient call. With one more wait in Hold.Take, they fit the shortest time that verl allows.
	patientWait, patientPause, discardTimeout = 4 * time.Second, 50 * time.Millisecond, 2 * time.Second
)

// bounded gives a request its hold, and reads and weighs its body before next sees it.
func (d door) bounded(l limit, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		conn := port.OfRequest(r)
		if l.patient {
			r = runcode.WithArrival(r)
		}
		hold := l.open(d.calls, conn)
		for hold == nil && l.waitsAgain(r) {
			hold = l.open(d.calls, conn)
		}
		if hold == nil {
			l.discardBody(w, r)
			refuse(w, r, budget.ErrShort)
			return
		}
		defer hold.Close()
		conn.SetBusy(true)
		defer conn.SetBusy(false)
		serveBounded(w, r, l, hold, next)
	})
}

var errHungUp = apiv1.Errorf(apiv1.Error_unavailable, "the caller closed its connection before the call began")

// unlessHungUp drops a call whose caller has given up on it, since that caller's later calls may have been done by now.
// The request's context would end too, but only after the call has begun. A late kill undoes nothing, so it goes on.
func unlessHungUp(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodDelete && port.OfRequest(r).HungUp() {
			refuse(w, r, errHungUp)
			return
		}
		next.ServeHTTP(w, r)
	})
}

var errStopping = apiv1.Errorf(apiv1.Error_unavailable, "the scheduler is stopping")

// answeredAtStop is for verl and E2B's SDKs, which score a broken connection as the program's failure. A drain waits
// for their calls, and those that are still open at the stop get an error.
func (d door) answeredAtStop(config Config, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if config.DelayStop != nil {
			defer config.DelayStop()()
		}
		ctx, cancel := context.WithCancelCause(r.Context())
		defer cancel(nil)
		defer context.AfterFunc(d.stopping, func() { cancel(errStopping) })()
		next.ServeHTTP(w, r.WithContext(ctx))
	})
}

// refuse answers a request that did not reach its handler, in the way that its caller understands.
func refuse(w http.ResponseWriter, r *http.Request, err error) {
	switch {
	case r.URL.Path == runCodePath:
		runcode.WriteError(w, err)
	case e2b.IsConnect(r):
		e2b.WriteConnectError(w, r, err)
	default:
		writeError(w, err)
	}
}

// waitsAgain pauses, and reports whether a call that found no room is to look again.
func (l limit) waitsAgain(r *http.Request) bool {
	return l.patient && time.Since(runcode.Arrival(r)) < patientWait && ctxtime.Sleep(r.Context(), patientPause)
}

// discardBody lets a patient caller finish sending, or it would never read the answer.
func (l limit) discardBody(w http.ResponseWriter, r *http.Request) {
	if l.patient && r.ContentLength != 0 {
		_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(discardTimeout))
		_, _ = io.Copy(io.Discard, r.Body) // the answer is the same either way
	}
}

func serveBounded(w http.ResponseWriter, r *http.Request, l limit, hold *budget.Hold, next http.Handler) {
	r = r.WithContext(budget.With(r.Context(), hold))
	out := &boundedWriter{ResponseWriter: w, hold: hold, keptBytes: callBytes, streams: l.streams}
	if r.ContentLength != 0 {
		// The server clears this deadline at the end of the body, so a long call outlives it.
		_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(bodyTimeout))
		if err := out.takeBody(r, l); err != nil {
			hold.Set(callBytes)
			hold.AwaitPeer()
			l.discardBody(w, r)
			w.Header().Set("Connection", "close") // rather than wait for the rest
			refuse(w, r, err)
			return
		}
	}
	// curl calls its JSON a form, and a form's body would be taken for query parameters.
	if l.count == nil {
		r.Header.Set("Content-Type", "application/json")
	}
	next.ServeHTTP(out, r)
}

// takeBody leaves a request with a body that is within its limits, and which there is room to decode.
func (w *boundedWriter) takeBody(r *http.Request, l limit) error {
	data, drawn, err := readBody(r, l, w.hold)
	if err != nil {
		return err
	}
	count := decodecost.JSON
	if l.count != nil {
		count = l.count
	}
	price, err := l.checkCount(count(data))
	if err != nil {
		return err
	}
	r.Body, w.keptBytes, w.behindBytes = readyBody{bytes.NewBuffer(data)}, callBytes+drawn+price.decodedBytes, price.behindBytes
	return l.take(r, w.hold, price.decodedBytes)
}

// take draws on a hold. Hold.Take waits a little for room, and a patient call waits on.
func (l limit) take(r *http.Request, hold *budget.Hold, amount int64) error {
	for {
		err := hold.Take(r.Context(), amount)
		if !errors.Is(err, budget.ErrShort) || !l.waitsAgain(r) {
			return err
		}
	}
}

// A readyBody lets a decoder have its bytes without copying them.
type readyBody struct{ *bytes.Buffer }

func (readyBody) Close() error { return nil }

// readBody returns a body, and what it has drawn for it.
func readBody(r *http.Request, l limit, hold *budget.Hold) (data []byte, cost int64, err error) {
	if err := l.checkBytes(r.ContentLength); err != nil {
		return nil, 0, err
	}
	for err == nil {
		if len(data) == cap(data) {
			room := max(r.ContentLength+1, 2*int64(cap(data)), firstChunkBytes) // one more, to read its end
			room = min(room, l.maxBytes()+1)
			more := beyondIncluded(requestCopies*room) - cost
			hold.Busy()
			if err := l.take(r, hold, more); err != nil {
				return nil, 0, err
			}
			hold.AwaitPeer()
			data, cost = append(make([]byte, 0, room), data...), cost+more
		}
		var n int
		n, err = r.Body.Read(data[len(data):cap(data)])
		hold.Moved(n)
		data = data[:len(data)+n]
		if err := l.checkBytes(int64(len(data))); err != nil {
			return nil, 0, err
		}
	}
	hold.Busy()
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return nil, 0, sandbox.Unavailable("the body did not arrive in %v", bodyTimeout)
	}
	if !errors.Is(err, io.EOF) {
		return nil, 0, sandbox.BadRequest("reading the body: %v", err)
	}
	return data, cost, nil
}

// A boundedWriter charges a call for its answer, in place of what it drew to build it.
type boundedWriter struct {
	http.ResponseWriter
	hold                   *budget.Hold
	keptBytes, behindBytes int64
	streams                bool
}

func (w *boundedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// sending brackets a write that may wait for the client.
func (w *boundedWriter) sending(bytes int) (done func()) {
	if !w.streams {
		w.hold.Set(w.keptBytes)
	}
	cost := w.behindBytes + unsentCost(bytes)
	w.hold.Add(cost)
	w.hold.AwaitPeer()
	return func() {
		w.hold.Busy()
		w.hold.Add(-cost)
	}
}

func (w *boundedWriter) Write(p []byte) (written int, err error) {
	defer w.sending(len(p))()
	for piece := range slices.Chunk(p, writePieceBytes) {
		n, err := w.ResponseWriter.Write(piece)
		written += n
		if err != nil {
			return written, err
		}
		w.hold.Moved(n)
	}
	return written, nil
}

// Flush is what Connect looks for. The next write reports a failure.
func (w *boundedWriter) Flush() { _ = w.FlushError() }

// FlushError is what http.ResponseController looks for.
func (w *boundedWriter) FlushError() error {
	defer w.sending(0)()
	return http.NewResponseController(w.ResponseWriter).Flush()
}
