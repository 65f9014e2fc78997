// Package registry reads images from OCI registries. Its errors are those of package sandbox: unavailable
// if the registry may do better later, and otherwise a bad request. None of them holds the credentials.
package registry

import (
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/url"
	"path"
	"runtime"
	"slices"
	"strings"

	"github.com/google/go-containerregistry/pkg/authn"
	"github.com/google/go-containerregistry/pkg/name"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/remote"
	"github.com/google/go-containerregistry/pkg/v1/remote/transport"
	"github.com/google/go-containerregistry/pkg/v1/types"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

const (
	maxConfigBytes = 4 << 20
	// maxUsedConfigBytes bounds the part of a config that goes to a worker with every create.
	maxUsedConfigBytes = 32 << 10
	maxLayers          = 256
	maxIndexes         = 3
	maxMessageBytes    = 600
	// dockerZstdLayer is what BuildKit calls a zstd layer unless it is asked for OCI's types.
	dockerZstdLayer = "application/vnd.docker.image.rootfs.diff.tar.zstd"
)

var platform = v1.Platform{OS: "linux", Architecture: runtime.GOARCH}

// A Client reads from any registry.
type Client struct {
	transport    guard
	openLoopback bool
	mirrors      []mirror
	limits       rateLimits
}

// NewClient returns a client that uses plain HTTP and local addresses only for the listed registries, and for
// any on loopback if openLoopback is set. realms lets registries have their tokens on other hosts, as REGISTRY=HOST.
func NewClient(insecure []string, openLoopback bool, realms ...string) *Client {
	transport := newGuard(insecure)
	transport.realms = slices.Concat(wellKnownRealms, realms)
	return &Client{transport: transport, openLoopback: openLoopback}
}

// A Source is one image's name, and one client's credentials for it. It is not safe for concurrent use.
type Source struct {
	transport guard
	ref       name.Reference
	auth      *apiv1.RegistryAuth
	puller    *remote.Puller // keeps the registry's token
	mirrors   []*Source
}

// Source checks a name, and does not yet ask the registry.
func (c *Client) Source(image string, auth *apiv1.RegistryAuth) (*Source, error) {
	var options []name.Option
	if host, _, _ := strings.Cut(image, "/"); slices.Contains(c.transport.insecure, host) {
		options = append(options, name.Insecure)
	}
	ref, err := name.ParseReference(image, options...)
	if err != nil { // which would repeat the name, and a wrong one may have a password in it
		return nil, sandbox.BadRequest("image must be [HOST[:PORT]/]NAME[:TAG|@DIGEST], with NAME in lower case")
	}
	source := c.source(ref, auth)
	if !sandbox.HasCredentials(auth) { // a mirror is never sent credentials, nor asked to judge them
		source.mirrors = c.mirrorsOf(ref)
	}
	return source, nil
}

func (c *Client) source(ref name.Reference, auth *apiv1.RegistryAuth) *Source {
	transport := c.transport
	transport.local = c.openLoopback && isLoopback(&url.URL{Host: ref.Context().RegistryStr()})
	transport.registry, transport.limit = strings.TrimSuffix(ref.Context().RegistryStr(), ":443"), c.limits.of(ref.Context(), auth)
	return &Source{transport: transport, ref: ref, auth: auth}
}

// Name returns the name in full.
func (s *Source) Name() string { return s.ref.Name() }

// Repository returns the name without its tag or digest, and with its registry.
func (s *Source) Repository() string { return s.ref.Context().Name() }

// Registry returns the name's HOST[:PORT].
func (s *Source) Registry() string { return s.ref.Context().RegistryStr() }

// Auth returns the credentials, which may be nil.
func (s *Source) Auth() *apiv1.RegistryAuth { return s.auth }

// IsDigest reports whether the name has a digest, and so cannot come to stand for another image.
func (s *Source) IsDigest() bool {
	_, isDigest := s.ref.(name.Digest)
	return isDigest
}

// Fixed reports whether the registry could never give another answer: no tag can move, and no password expire.
func (s *Source) Fixed() bool { return s.IsDigest() && !sandbox.HasCredentials(s.auth) }

func (s *Source) authenticator() authn.Authenticator {
	if !sandbox.HasCredentials(s.auth) {
		return authn.Anonymous
	}
	if s.auth.Username == sandbox.IdentityTokenUser {
		return authn.FromConfig(authn.AuthConfig{IdentityToken: s.auth.Password})
	}
	return &authn.Basic{Username: s.auth.Username, Password: s.auth.Password}
}

func (s *Source) newPuller() *remote.Puller {
	puller, _ := remote.NewPuller( // only an option that is not used here can fail
		remote.WithAuth(s.authenticator()), remote.WithTransport(s.transport), remote.WithUserAgent("swarmbox"),
		remote.WithRetryBackoff(remote.Backoff{Steps: 1}), // our callers retry
	)
	return puller
}

// Digest asks the registry what the name stands for now. Registries do not count this as a pull.
// An error says that the name is withdrawn only if the registry itself refused it. Any other may come from
// a proxy, from DNS or from an expired certificate, and says nothing about the name.
func (s *Source) Digest(ctx context.Context) (digest string, withdrawn bool, err error) {
	if err := s.transport.limit.checkOutage(); err != nil {
		return "", false, err
	}
	defer func() { s.transport.limit.noteOutage(err) }()
	if s.puller == nil {
		s.puller = s.newPuller()
	}
	found, err := s.puller.Head(ctx, s.ref)
	if err == nil && isManifestType(found.MediaType) {
		return found.Digest.String(), false, nil
	}
	// A refusal of HEAD has no body to say whose it is, and some registries leave the digest out of the headers.
	if err == nil || !isOutage(err) {
		s.puller = s.newPuller() // or else it failed for keeping too many scopes
		digest, err = s.digestOfManifest(ctx)
	}
	if err != nil {
		s.puller = nil // it would remember a failed greeting
		// A token server may refuse a password in words of its own, and no proxy would.
		badPassword := sandbox.HasCredentials(s.auth) && statusOf(err) == http.StatusUnauthorized
		return "", badPassword || isWithdrawal(err), s.Explain(err)
	}
	return digest, false, nil
}

func (s *Source) digestOfManifest(ctx context.Context) (string, error) {
	found, err := s.puller.Get(ctx, s.ref)
	if err != nil {
		return "", err
	}
	// Its type proves little, since a cache can keep the headers and lose the body.
	manifest, err := v1.ParseManifest(bytes.NewReader(found.Manifest))
	if err != nil || manifest.SchemaVersion == 0 && !isManifestType(found.MediaType) {
		return "", errors.New("the registry's answer is not a manifest")
	}
	return found.Digest.String(), nil
}

func isManifestType(kind types.MediaType) bool {
	return kind.IsImage() || kind.IsIndex() || kind.IsSchema1()
}

// isWithdrawal reports whether an error is a refusal with the body that the OCI specification gives it.
func isWithdrawal(err error) bool {
	refusal, ok := errors.AsType[*transport.Error](err)
	return ok && slices.ContainsFunc(refusal.Errors, func(d transport.Diagnostic) bool { return withdraws(refusal.StatusCode, d.Code) })
}

// withdraws believes a denial with a code that it does not know, so that no image outlasts the right to it.
// It does not believe such a 404, since gateways give errors of the same form.
func withdraws(status int, code transport.ErrorCode) bool {
	const harborsNotFound = "NOT_FOUND"
	switch status {
	case http.StatusUnauthorized, http.StatusForbidden:
		return code != "" && code != transport.UnavailableErrorCode && code != transport.TooManyRequestsErrorCode
	case http.StatusNotFound:
		return slices.Contains([]transport.ErrorCode{
			transport.ManifestUnknownErrorCode, transport.NameUnknownErrorCode, transport.NameInvalidErrorCode,
			transport.UnauthorizedErrorCode, transport.DeniedErrorCode, harborsNotFound,
		}, code)
	}
	return false
}

// An Image is what a manifest describes.
type Image struct {
	Config *apiv1.ImageConfig
	// Volumes are absolute, and in order.
	Volumes []string
	// Layers has the lowest first.
	Layers []v1.Descriptor
	// Bytes is the size of the layers as they are sent.
	Bytes int64
}

// Open reads the manifest with a digest, and its config. It may be called while Digest is.
func (s *Source) Open(ctx context.Context, digest string) (*Image, error) {
	for _, mirror := range s.mirrors {
		if image, err := mirror.Open(ctx, digest); err == nil {
			return image, nil
		}
	}
	image, err := s.findImage(ctx, digest)
	if err != nil {
		return nil, err
	}
	manifest, err := image.Manifest()
	if err != nil {
		return nil, err
	}
	if size := manifest.Config.Size; size <= 0 || size > maxConfigBytes || len(manifest.Layers) > maxLayers {
		return nil, fmt.Errorf("it must have a config of at most %d bytes, and at most %d layers", maxConfigBytes, maxLayers)
	}
	opened := &Image{Layers: manifest.Layers}
	for _, layer := range manifest.Layers {
		if len(layer.URLs) > 0 || !layer.MediaType.IsLayer() && layer.MediaType != dockerZstdLayer || layer.Size < 0 || layer.Size > 1<<50 || layer.Digest.Algorithm != "sha256" {
			return nil, fmt.Errorf("its layer %s is not a filesystem that the registry itself holds", layer.Digest)
		}
		opened.Bytes += layer.Size
	}
	file, err := image.ConfigFile()
	if err != nil {
		return nil, fmt.Errorf("its config: %w", err)
	}
	for _, volume := range slices.Sorted(maps.Keys(file.Config.Volumes)) {
		opened.Volumes = append(opened.Volumes, path.Join("/", volume))
	}
	if all := strings.Join(opened.Volumes, ""); len(all) > maxUsedConfigBytes || strings.ContainsRune(all, 0) {
		return nil, fmt.Errorf("the names of its volumes have a NUL, or over %d bytes", maxUsedConfigBytes)
	}
	opened.Config, err = configOf(file)
	return opened, err
}

// findImage follows indexes to the image for this machine. The library would too, but to any depth, and
// it takes a manifest that is sent as Docker's signed kind on trust, whatever digest the index gives it.
func (s *Source) findImage(ctx context.Context, digest string) (v1.Image, error) {
	puller := s.newPuller()
	for range maxIndexes + 1 {
		described, err := puller.Get(ctx, s.ref.Context().Digest(digest))
		if err != nil {
			return nil, err
		}
		if !described.MediaType.IsIndex() {
			return described.Image() // which refuses that kind
		}
		index, err := v1.ParseIndexManifest(bytes.NewReader(described.Manifest))
		if err != nil {
			return nil, err
		}
		i := choose(index.Manifests)
		if i < 0 {
			return nil, fmt.Errorf("its index has no image for %s", platform)
		}
		digest = index.Manifests[i].Digest.String()
	}
	return nil, fmt.Errorf("it is more than %d indexes deep", maxIndexes)
}

// choose prefers an image for this platform to one that names none, as containerd does. It passes over those for later
// variants of the architecture, such as amd64/v3, which some workers may be unable to run.
func choose(manifests []v1.Descriptor) int {
	i := slices.IndexFunc(manifests, func(d v1.Descriptor) bool {
		return d.Platform != nil && d.Platform.Satisfies(platform) && slices.Contains([]string{"", "v1", "8", "v8", "v8.0"}, d.Platform.Variant)
	})
	if i < 0 {
		return slices.IndexFunc(manifests, func(d v1.Descriptor) bool { return d.Platform == nil })
	}
	return i
}

func configOf(file *v1.ConfigFile) (*apiv1.ImageConfig, error) {
	if file.OS != "" && file.OS != "linux" || file.Architecture != "" && file.Architecture != runtime.GOARCH {
		return nil, fmt.Errorf("it is for %s/%s, and this cluster runs linux/%s", file.OS, file.Architecture, runtime.GOARCH)
	}
	config := &apiv1.ImageConfig{
		Command: slices.Concat(file.Config.Entrypoint, file.Config.Cmd), Env: map[string]string{},
		WorkingDir: path.Join("/", file.Config.WorkingDir), User: file.Config.User, EntrypointWords: uint32(len(file.Config.Entrypoint)),
		Shell: file.Config.Shell, OnBuild: file.Config.OnBuild,
	}
	for _, pair := range file.Config.Env {
		if name, value, ok := strings.Cut(pair, "="); ok && name != "" {
			config.Env[name] = value
		}
	}
	if config.SizeVT() > maxUsedConfigBytes {
		return nil, fmt.Errorf("its command and environment are over %d bytes", maxUsedConfigBytes)
	}
	all := slices.Concat([]string{config.WorkingDir, config.User}, config.Command)
	if sandbox.CheckCommand(all, config.Env) != nil {
		return nil, errors.New("its config has a NUL in it")
	}
	return config, nil
}

// AsUnavailable tells a client that an error may pass.
func (s *Source) AsUnavailable(err error) *apiv1.Error {
	return sandbox.Unavailable("image %s cannot be fetched now: %s", s.ref, s.censor(err))
}

// Explain turns any error in reading or converting the image into one for a client.
func (s *Source) Explain(err error) *apiv1.Error {
	switch status := statusOf(err); {
	case status == http.StatusNotFound:
		return sandbox.BadRequest("image %s does not exist, or a part of it is missing from its registry", s.ref)
	case status == http.StatusUnauthorized || status == http.StatusForbidden:
		return sandbox.BadRequest("image %s does not exist, or needs other credentials: see registry_auth", s.ref)
	case isOutage(err):
		return s.AsUnavailable(err)
	}
	return sandbox.BadRequest("image %s cannot be used: %s", s.ref, s.censor(err))
}

// censor is for errors that quote a registry, which may have quoted the request.
func (s *Source) censor(err error) string {
	text, _, _ := strings.Cut(err.Error(), "\n") // then comes the answer from a URL of the registry's choosing
	if status := statusOf(err); status != 0 {
		text = fmt.Sprintf("the registry answered %d %s", status, http.StatusText(status))
	}
	if password := s.auth.GetPassword(); password != "" {
		basic := base64.StdEncoding.EncodeToString([]byte(s.auth.Username + ":" + password))
		text = strings.NewReplacer(password, "***", basic, "***").Replace(text)
	}
	return strings.ToValidUTF8(text[:min(len(text), maxMessageBytes)], "?")
}

func statusOf(err error) int {
	if refusal, ok := errors.AsType[*transport.Error](err); ok {
		return refusal.StatusCode
	}
	return 0
}

// An Outage is an error that is not the image's fault, and may pass.
type Outage struct{ error }

// AsOutage marks an error, unless it is nil or the end of a file.
func AsOutage(err error) error {
	if err == nil || err == io.EOF {
		return err
	}
	return Outage{err}
}

func isOutage(err error) bool {
	if status := statusOf(err); status != 0 {
		return status >= 500 || status == http.StatusTooManyRequests || status == http.StatusRequestTimeout
	}
	outage, marked := errors.AsType[Outage](err)
	if lookup, ok := errors.AsType[*net.DNSError](outage.error); ok && lookup.IsNotFound {
		return false
	}
	return marked || errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled)
}
