package registry

import (
	"context"
	"crypto/sha256"
	"fmt"
	"hash"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/google/go-containerregistry/pkg/v1/remote/transport"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
)

// A download that breaks is resumed after a pause, until so many tries in a row have got nothing.
const maxFruitlessTries, resumeAfter = 3, 250 * time.Millisecond

// A Layer is a blob of a repository. Reading it to its end checks its digest.
type Layer struct {
	ctx    context.Context
	client http.Client
	url    string
	digest string
	bytes  int64

	body io.ReadCloser // nil between tries
	read int64
	sum  hash.Hash
}

// Layer greets the registry, or the first of its mirrors that has the layer.
func (s *Source) Layer(ctx context.Context, digest string, bytes int64) (*Layer, error) {
	for _, mirror := range s.mirrors {
		if layer, err := mirror.Layer(ctx, digest, bytes); err == nil && layer.CheckAccess() == nil {
			return layer, nil
		}
	}
	repository := s.ref.Context()
	authorized, err := transport.NewWithContext(ctx, repository.Registry, s.authenticator(), transport.NewUserAgent(s.transport, "swarmbox"),
		[]string{repository.Scope(transport.PullScope)})
	return &Layer{
		ctx: ctx, client: http.Client{Transport: authorized}, digest: digest, bytes: bytes, sum: sha256.New(),
		url: fmt.Sprintf("%s://%s/v2/%s/blobs/%s", repository.Scheme(), repository.RegistryStr(), repository.RepositoryStr(), digest),
	}, err
}

// CheckAccess returns nil if the registry would send the layer.
func (l *Layer) CheckAccess() error {
	defer l.Close()
	return l.open(http.MethodHead)
}

func (l *Layer) open(method string) error {
	req, err := http.NewRequestWithContext(l.ctx, method, l.url, nil)
	if err != nil {
		return err
	}
	if l.read > 0 {
		req.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", l.read, l.bytes-1))
	}
	resp, err := l.client.Do(req)
	if err != nil {
		return err
	}
	l.body = resp.Body
	if resp.StatusCode == http.StatusPartialContent && strings.HasPrefix(resp.Header.Get("Content-Range"), fmt.Sprintf("bytes %d-", l.read)) {
		return nil
	}
	if err := transport.CheckError(resp, http.StatusOK); err != nil {
		return err
	}
	_, err = io.CopyN(io.Discard, l.body, l.read) // a registry need not heed a range
	return err
}

func (l *Layer) Read(into []byte) (n int, err error) {
	for try := 1; ; try++ {
		n, err = l.readOnce(into)
		if !isOutage(err) {
			break
		}
		l.Close()
		if n > 0 {
			return n, nil
		}
		if try == maxFruitlessTries || !ctxtime.Sleep(l.ctx, resumeAfter) {
			return 0, err
		}
	}
	if l.read > l.bytes || err == io.EOF && (l.read < l.bytes || fmt.Sprintf("sha256:%x", l.sum.Sum(nil)) != l.digest) {
		return 0, fmt.Errorf("error verifying it: the registry did not send %d bytes with the digest %s", l.bytes, l.digest)
	}
	return n, err
}

func (l *Layer) readOnce(into []byte) (int, error) {
	if l.body == nil && l.read > 0 && l.read == l.bytes {
		return 0, io.EOF
	}
	if l.body == nil {
		if err := l.open(http.MethodGet); err != nil {
			l.Close()
			return 0, err
		}
	}
	n, err := l.body.Read(into)
	l.read += int64(n)
	l.sum.Write(into[:n])
	return n, err
}

// Close may be called twice.
func (l *Layer) Close() {
	if l.body != nil {
		l.body.Close()
		l.body = nil
	}
}
