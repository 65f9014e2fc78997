// Package imagetest has what tests and benchmarks of images need: a registry, small images made on the spot,
// and a Debian image.
package imagetest

import (
	"context"
	"io"
	"log"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/google/go-containerregistry/pkg/authn"
	"github.com/google/go-containerregistry/pkg/name"
	"github.com/google/go-containerregistry/pkg/registry"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/remote"
)

// A Registry is go-containerregistry's, on a real port. It keeps what is pushed in memory, and counts what is read.
type Registry struct {
	// Host is its HOST:PORT.
	Host string
	// Downloads counts the manifests and blobs that have been sent, and Requests every call but a push's.
	Downloads, Requests atomic.Int64

	server *http.Server
	inner  http.Handler
	blobs  blobs

	mu       sync.Mutex
	password map[string]string // by repository
	tamper   func(http.ResponseWriter, *http.Request) bool
}

// Username goes with every password.
const Username = "tester"

const pusher = "imagetest"

// Listen starts a registry on an address, such as 127.0.0.1:0.
func Listen(address string) (*Registry, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	r := &Registry{Host: listener.Addr().String(), password: map[string]string{}}
	r.blobs.blobStore = registry.NewInMemoryBlobHandler().(blobStore)
	r.inner = registry.New(registry.Logger(log.New(io.Discard, "", 0)), registry.WithBlobHandler(&r.blobs))
	r.server = &http.Server{Handler: r}
	go func() { _ = r.server.Serve(listener) }() // it ends with Close
	return r, nil
}

// Close stops it, as an outage would.
func (r *Registry) Close() { _ = r.server.Close() }

// Protect makes a repository need a password.
func (r *Registry) Protect(repository, password string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.password[repository] = password
}

// Tamper has answer see each read first. If that returns true, it has answered in the registry's place.
func (r *Registry) Tamper(answer func(http.ResponseWriter, *http.Request) bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.tamper = answer
}

func (r *Registry) ServeHTTP(w http.ResponseWriter, req *http.Request) {
	if strings.HasPrefix(req.UserAgent(), pusher) {
		r.inner.ServeHTTP(w, req)
		return
	}
	r.Requests.Add(1)
	repository, _, _ := strings.Cut(strings.TrimPrefix(req.URL.Path, "/v2/"), "/")
	r.mu.Lock()
	wanted, tamper := r.password[repository], r.tamper
	r.mu.Unlock()
	if user, password, _ := req.BasicAuth(); wanted != "" && (user != Username || password != wanted) {
		w.Header().Set("WWW-Authenticate", `Basic realm="imagetest"`)
		w.WriteHeader(http.StatusUnauthorized)
		return
	}
	if tamper != nil && tamper(w, req) {
		return
	}
	if req.Method == http.MethodGet && repository != "" {
		r.Downloads.Add(1)
	}
	r.inner.ServeHTTP(w, req)
}

// Push puts an image in the registry as REPOSITORY:TAG, and returns the name that a create would give.
func (r *Registry) Push(ctx context.Context, tag string, image v1.Image) (string, error) {
	host := strings.NewReplacer("[::]", "127.0.0.1", "0.0.0.0", "127.0.0.1").Replace(r.Host)
	return Push(ctx, host+"/"+tag, image, authn.Anonymous)
}

// Push puts an image in any registry, and returns its name.
func Push(ctx context.Context, full string, image v1.Image, auth authn.Authenticator) (string, error) {
	ref, err := name.ParseReference(full, name.Insecure)
	if err != nil {
		return "", err
	}
	return full, remote.Write(ref, image, remote.WithContext(ctx), remote.WithUserAgent(pusher), remote.WithAuth(auth))
}
