package gateway

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"os"
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/memory/budget"
	"github.com/swarmbox/swarmbox/internal/memory/decodecost"
	"github.com/swarmbox/swarmbox/internal/rpc/port"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/scheduler/tenants"
)

const (
	bodyTimeout = time.Minute
	// An answer is written in pieces, to see whether its reader keeps up.
	writePieceBytes = 64 << 10
	// firstChunkBytes is the room that a body of unknown length starts with.
	firstChunkBytes = 1 << 10
)

// bounded gives a request its hold, and reads and weighs its body before next sees it.
func (d door) bounded(l limit, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		conn := port.OfRequest(r)
		hold := l.open(d.calls, tenants.CallerOf(r.Context()), conn)
		if hold == nil {
			writeError(w, budget.ErrShort)
			return
		}
		defer hold.Close()
		conn.SetBusy(true)
		defer conn.SetBusy(false)
		serveBounded(w, r, l, hold, next)
	})
}

func serveBounded(w http.ResponseWriter, r *http.Request, l limit, hold *budget.Hold, next http.Handler) {
	r = r.WithContext(budget.With(r.Context(), hold))
	out := &boundedWriter{ResponseWriter: w, hold: hold, keptBytes: callBytes}
	if r.ContentLength != 0 {
		// The server clears this deadline at the end of the body, so a long call outlives it.
		_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(bodyTimeout))
		if err := out.takeBody(r, l); err != nil {
			hold.Set(callBytes)
			hold.AwaitPeer()
			w.Header().Set("Connection", "close") // rather than wait for the rest
			writeError(w, err)
			return
		}
	}
	if tenants.IsRevoked(r.Context()) { // while its body came
		writeError(w, tenants.ErrRevoked)
		return
	}
	// curl calls its JSON a form, and a form's body would be taken for query parameters.
	r.Header.Set("Content-Type", "application/json")
	next.ServeHTTP(out, r)
}

// takeBody leaves a request with a body that is within its limits, and which there is room to decode.
func (w *boundedWriter) takeBody(r *http.Request, l limit) error {
	data, drawn, err := readBody(r, l, w.hold)
	if err != nil {
		return err
	}
	price, err := l.checkCount(decodecost.JSON(data))
	if err != nil {
		return err
	}
	r.Body, w.keptBytes, w.behindBytes = readyBody{bytes.NewBuffer(data)}, callBytes+drawn+price.decodedBytes, price.behindBytes
	return w.hold.Take(r.Context(), price.decodedBytes)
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
			if err := hold.Take(r.Context(), more); err != nil {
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
}

func (w *boundedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// sending brackets a write that may wait for the client.
func (w *boundedWriter) sending(bytes int) (done func()) {
	w.hold.Set(w.keptBytes)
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

// FlushError is what http.ResponseController looks for.
func (w *boundedWriter) FlushError() error {
	defer w.sending(0)()
	return http.NewResponseController(w.ResponseWriter).Flush()
}
