package e2b

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// A template that has been built is an image with its name for a tag.

const maxKnownTemplates = 16 << 10

// A template's ID is its name, this mark and a build's ID. It stands for the name.
const buildMark = "~"

func nameOf(template string) string {
	name, _, _ := strings.Cut(template, buildMark)
	return name
}

// templates spare most creates a look-up, which reads the store.
type templates struct {
	mu    sync.Mutex
	known map[string]*knownTemplate
}

type knownTemplate struct {
	sync.Mutex
	config  *apiv1.ImageConfig // nil if there is none
	askedAt time.Time
}

func (t *templates) entry(name string) *knownTemplate {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.known == nil || len(t.known) > maxKnownTemplates {
		t.known = map[string]*knownTemplate{}
	}
	if t.known[name] == nil {
		t.known[name] = &knownTemplate{}
	}
	return t.known[name]
}

func (t *templates) forget(name string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.known, nameOf(name))
}

func isTemplateName(name string) bool {
	return name != baseTemplate && sandbox.IsTagged(sandbox.TaggedName(name))
}

// imageOf gives a config only for a template that has been built, or a snapshot. Any other name is an image's.
func (s server) imageOf(ctx context.Context, name string) (image string, _ *apiv1.ImageConfig, _ error) {
	if name = nameOf(name); name == baseTemplate {
		return s.baseImage, nil, nil
	}
	if sandbox.IsSnapshot(name) {
		return s.imageOfSnapshot(ctx, name)
	}
	if !isTemplateName(name) {
		return name, nil, nil
	}
	known, arrivedAt := s.templates.entry(name), time.Now()
	known.Lock()
	defer known.Unlock()
	mayBeNew := known.config == nil && !known.askedAt.After(arrivedAt) // a first build returns without waiting for any cache
	if now := time.Now(); mayBeNew || now.Sub(known.askedAt) > sandbox.TagMovesWithin/2 {
		found, err := s.client.PrepareImage(ctx, sandbox.TaggedName(name), nil)
		if err != nil && !errors.Is(err, client.ErrNotFound) {
			return "", nil, err
		}
		known.config, known.askedAt = found.GetConfig(), now
	}
	if known.config == nil {
		return name, nil, nil
	}
	return sandbox.TaggedName(name), known.config, nil
}

func (s server) imageOfSnapshot(ctx context.Context, name string) (image string, _ *apiv1.ImageConfig, _ error) {
	known := s.templates.entry(name)
	known.Lock()
	defer known.Unlock()
	if known.config == nil {
		found, err := s.client.PrepareImage(ctx, name, nil)
		if err != nil && errorOf(err).Retryable {
			return "", nil, err
		}
		known.config = found.GetConfig() // if it is gone the create says so, unless its key has a sandbox
	}
	return name, known.config, nil
}

// findTemplate is imageOf for a template that must have been built.
func (s server) findTemplate(ctx context.Context, name string) (image string, _ error) {
	s.templates.forget(name)
	image, config, err := s.imageOf(ctx, name)
	if err == nil && (config == nil || sandbox.IsSnapshot(image)) {
		err = sandbox.NotFound("there is no template %.200q", name)
	}
	return image, err
}

func (s server) getTemplate(w http.ResponseWriter, r *http.Request) error {
	_, err := s.findTemplate(r.Context(), r.PathValue("name"))
	if err == nil {
		writeJSON(w, http.StatusOK, map[string]any{"templateID": r.PathValue("name"), "public": false})
	}
	return err
}

// deleteTemplate also takes a snapshot.
func (s server) deleteTemplate(w http.ResponseWriter, r *http.Request) (err error) {
	image := r.PathValue("name")
	defer s.templates.forget(image)
	if !sandbox.IsSnapshot(image) {
		image, err = s.findTemplate(r.Context(), image)
	} else if _, err = s.client.GetSnapshot(r.Context(), image); errors.Is(err, client.ErrExpired) {
		err = sandbox.NotFound("%s is gone", image)
	}
	if err == nil {
		err = s.client.RemoveImage(r.Context(), image, nil)
	}
	if err == nil {
		w.WriteHeader(http.StatusNoContent)
	}
	return err
}
