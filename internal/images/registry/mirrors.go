package registry

import (
	"context"
	"errors"
	"net/url"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/google/go-containerregistry/pkg/name"
)

// mirrorsPatience is how long a registry's mirrors have in all to say what a name stands for, which leaves time to ask the registry.
const mirrorsPatience = 4 * time.Second

type mirror struct {
	registry string
	url      *url.URL
}

func parseMirror(text string) (mirror, error) {
	host, address, named := strings.Cut(text, "=")
	if !named {
		host, address = name.DefaultRegistry, text
	}
	registry, err := name.NewRegistry(host, name.StrictValidation)
	u, urlErr := url.Parse(address)
	if err != nil || urlErr != nil || u.Host == "" || u.User != nil || u.RawQuery != "" || u.Scheme != "https" && u.Scheme != "http" {
		return mirror{}, errors.New("a mirror must be [REGISTRY=]URL, where the URL is http[s]://HOST[:PORT][/PATH]") // it may have a password in it
	}
	return mirror{registry.RegistryStr(), u}, nil
}

// CheckMirrors checks a list of [REGISTRY=]URL.
func CheckMirrors(mirrors []string) error {
	for _, text := range mirrors {
		if _, err := parseMirror(text); err != nil {
			return err
		}
	}
	return nil
}

// WithMirrors gives a new client some mirrors that have been checked.
func (c *Client) WithMirrors(mirrors []string) *Client {
	for _, text := range mirrors {
		m, _ := parseMirror(text)
		c.mirrors = append(c.mirrors, m)
		if m.url.Scheme == "http" {
			c.transport.insecure = append(slices.Clip(c.transport.insecure), m.url.Host)
		}
	}
	return c
}

func (c *Client) mirrorsOf(ref name.Reference) (sources []*Source) {
	for _, m := range c.mirrors {
		if m.registry != ref.Context().RegistryStr() {
			continue
		}
		options := []name.Option{name.WithDefaultRegistry(m.url.Host)} // which need not look like a host
		if m.url.Scheme == "http" {
			options = append(options, name.Insecure)
		}
		registry, _ := name.NewRegistry("", options...) // the default is not checked
		repository := registry.Repo(strings.TrimPrefix(path.Join(m.url.Path, ref.Context().RepositoryStr()), "/"))
		var mirrored name.Reference = repository.Tag(ref.Identifier())
		if _, isDigest := ref.(name.Digest); isDigest {
			mirrored = repository.Digest(ref.Identifier())
		}
		sources = append(sources, c.source(mirrored, nil))
	}
	return sources
}

// An Answer is what a name stands for, and the repository that said so, in the registry or in a mirror.
type Answer struct{ Digest, From string }

// Resolve is Digest, but asks the mirrors first. last is the answer before, if there was one.
// A mirror that differs from that may be ahead or behind, so the registry decides. If it cannot, only the mirror that gave
// the last answer is known not to be behind.
func (s *Source) Resolve(ctx context.Context, last Answer) (_ Answer, withdrawn bool, err error) {
	var moved Answer
	for _, mirror := range s.mirrors {
		ctx, cancel := context.WithTimeout(ctx, mirrorsPatience/time.Duration(len(s.mirrors)))
		digest, _, err := mirror.Digest(ctx)
		cancel()
		if err != nil {
			continue
		}
		said := Answer{digest, mirror.Repository()}
		if last.Digest == "" || digest == last.Digest {
			return said, false, nil
		}
		if last.From == "" || last.From == said.From {
			moved = said
			break
		}
	}
	digest, withdrawn, err := s.Digest(ctx)
	if err != nil && moved.Digest != "" {
		return moved, false, nil
	}
	return Answer{digest, s.Repository()}, withdrawn, err
}
