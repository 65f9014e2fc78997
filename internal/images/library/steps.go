package library

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/internal/images"
	"github.com/swarmbox/swarmbox/internal/images/convert"
	"github.com/swarmbox/swarmbox/internal/images/edit"
	"github.com/swarmbox/swarmbox/internal/images/registry"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// The cache of builds is a root for each step. It lasts for keepFor after its last use. That is noted in a record beside the root,
// since to write the root again could undo what another collector has just done to it.
const usePrefix = "use-"

const (
	// maxSteps may be under way or waiting, and fewer of one tenant's edits. A call waits for one for stepPatience.
	maxSteps, maxTenantEdits  = 96, 64
	stepPatience, stepTimeout = 2 * time.Second, time.Hour
)

// steps are those under way. They go on without their callers, so a call through another scheduler joins them.
type steps struct {
	mu     sync.Mutex
	byRoot map[string]*step
	edits  map[string]int // by tenant
}

type step struct {
	done chan struct{}
	resp *nodev1.BuildStepResponse
	err  error
}

// BuildStep finds a step's image, or makes it if the request has a parent. After a conflict, the step's pieces must be sent again.
func (l *Library) BuildStep(ctx context.Context, req *nodev1.BuildStepRequest) (*nodev1.BuildStepResponse, error) {
	if !sandbox.IsBuiltRoot(req.Root) || !rootPattern.MatchString(req.Root) {
		return nil, sandbox.BadRequest("%.100q is not the root of a step", req.Root)
	}
	if req.Replace && req.Parent != nil { // it ends with its call, or a collector that had been paused would undo a later one
		return l.replaceStep(ctx, req)
	}
	s, err := l.joinStep(req)
	switch {
	case err != nil:
		return nil, err
	case s == nil && req.Replace:
		return &nodev1.BuildStepResponse{}, l.once(ctx, req.Root, req.Key, func() error { return l.removeBuilt(ctx, req) })
	case s == nil:
		return l.findStep(ctx, req)
	}
	select {
	case <-s.done:
		return s.resp.CloneVT(), s.err
	case <-time.After(stepPatience):
		return &nodev1.BuildStepResponse{UnderWay: true}, nil
	}
}

func (l *Library) replaceStep(ctx context.Context, req *nodev1.BuildStepRequest) (resp *nodev1.BuildStepResponse, err error) {
	err = l.once(ctx, req.Root, req.Key, func() (err error) {
		resp, err = l.makeStep(ctx, req)
		return err
	})
	if resp == nil && err == nil {
		return l.findStep(ctx, req)
	}
	return resp, err
}

// joinStep returns nil if the step is not under way, and the request only looks.
func (l *Library) joinStep(req *nodev1.BuildStepRequest) (*step, error) {
	all, edits := &l.steps, min(len(req.Edits), 1)
	all.mu.Lock()
	defer all.mu.Unlock()
	switch s := all.byRoot[req.Root]; {
	case s != nil || req.Parent == nil:
		return s, nil
	case len(all.byRoot) == maxSteps || all.edits[req.Tenant]+edits > maxTenantEdits:
		return nil, sandbox.Refused("the collector has as many steps of builds as it may")
	case all.byRoot == nil:
		all.byRoot, all.edits = map[string]*step{}, map[string]int{}
	}
	s := &step{done: make(chan struct{})}
	all.byRoot[req.Root] = s
	all.edits[req.Tenant] += edits
	go func() {
		defer close(s.done)
		ctx, cancel := context.WithTimeout(l.ctx, stepTimeout)
		defer cancel()
		s.resp, s.err = l.makeStep(ctx, req)
		all.mu.Lock()
		defer all.mu.Unlock()
		delete(all.byRoot, req.Root)
		if all.edits[req.Tenant] -= edits; all.edits[req.Tenant] == 0 {
			delete(all.edits, req.Tenant)
		}
	}()
	return s, nil
}

func (l *Library) findStep(ctx context.Context, req *nodev1.BuildStepRequest) (*nodev1.BuildStepResponse, error) {
	record, err := l.shelf.firstCopy(ctx, rootPrefix+req.Root, isAny)
	if record == nil {
		return &nodev1.BuildStepResponse{}, unavailable(err)
	}
	image := record.Image
	until, err := l.shelf.keptUntil(ctx, req.Root, record)
	if err != nil || time.Now().After(until) {
		return &nodev1.BuildStepResponse{}, unavailable(err)
	}
	layers := layersOf(image.File)
	if !req.IsNamed { // the steps before it have looked at the others
		layers = layers[max(len(layers)-1, 0):]
	}
	state, err := l.conditionOf(ctx, layers)
	if err != nil || state == beyondRepair {
		return &nodev1.BuildStepResponse{Lost: true}, unavailable(err)
	}
	if time.Until(until) < keepFor-touchEvery {
		l.shelf.noteUse(ctx, req.Root, image)
	}
	return &nodev1.BuildStepResponse{Image: image}, nil
}

// keptUntil returns when a step's root expires, to within touchEvery.
func (s *shelf) keptUntil(ctx context.Context, root string, record *nodev1.ImageRecord) (time.Time, error) {
	if until := time.Unix(record.UntilS, 0); time.Until(until) >= keepFor-touchEvery {
		return until, nil
	}
	use, err := s.readCopies(ctx, usePrefix+root)
	return time.Unix(max(record.UntilS, use.GetUntilS()), 0), err
}

// noteUse ignores failures, since the next use makes up for them.
func (s *shelf) noteUse(ctx context.Context, root string, image *nodev1.Image) {
	if missing, err := s.adopt(ctx, layersOf(image.File)); err == nil && len(missing) == 0 {
		_ = s.writeCopies(ctx, usePrefix+root, &nodev1.ImageRecord{UntilS: time.Now().Add(keepFor).Unix()})
	}
}

func (l *Library) makeStep(ctx context.Context, req *nodev1.BuildStepRequest) (*nodev1.BuildStepResponse, error) {
	// A tag is written even if it seems to have moved already, since the last try may have written only one of its copies.
	if !req.Replace {
		if found, err := l.findStep(ctx, req); err != nil || found.Image != nil {
			return found, err
		}
	}
	if missing, err := l.shelf.missingPieces(ctx, req); err != nil || len(missing) > 0 {
		return &nodev1.BuildStepResponse{Missing: missing}, unavailable(err)
	}
	image, err := l.editImage(ctx, req)
	if errors.Is(err, edit.ErrChanged) { // so some piece is not what its name says
		err = cmp.Or(unavailable(l.shelf.removePieces(ctx, req)), error(sandbox.Conflict("%v", err)))
	}
	if err != nil {
		return nil, blame(ctx, err)
	}
	missing, err := l.shelf.adopt(ctx, layersOf(image.File))
	if err == nil && len(missing) > 0 {
		err = errors.New("the store lacks a layer of the image: it has lost that, or the cells do not share one store")
	}
	if err == nil {
		record := &nodev1.ImageRecord{Name: req.Name, Image: image, UntilS: time.Now().Add(keepFor).Unix()}
		err = l.changeRoot(ctx, req.Root, func() error { return l.shelf.writeAndStamp(ctx, rootPrefix+req.Root, record) })
	}
	return &nodev1.BuildStepResponse{Image: image}, unavailable(err)
}

// changeRoot keeps two replacements from each writing one of the copies last.
func (l *Library) changeRoot(ctx context.Context, root string, change func() error) error {
	unlock, err := l.shelf.writing.lock(ctx, root)
	if err != nil {
		return err
	}
	defer unlock()
	if err := ctx.Err(); err != nil {
		return err
	}
	return change()
}

// blame gives bad_request for a step's own fault.
func blame(ctx context.Context, err error) error {
	if known, ok := errors.AsType[*apiv1.Error](err); ok {
		return known
	}
	if _, isOutage := errors.AsType[registry.Outage](err); isOutage || errors.Is(err, images.ErrDamaged) || ctx.Err() != nil {
		return unavailable(err)
	}
	return sandbox.BadRequest("%v", err)
}

// editImage adds no layer if the edits change nothing.
func (l *Library) editImage(ctx context.Context, req *nodev1.BuildStepRequest) (*nodev1.Image, error) {
	image := images.WithConfig(req.Parent, cmp.Or(req.Config, req.Parent.Config))
	if len(req.Edits) == 0 {
		return image, nil
	}
	place := &place{registry: req.Tenant} // so one tenant cannot take every place
	if err := l.editing.take(ctx, place); err != nil {
		return nil, err
	}
	defer l.editing.leave(place)
	growLarge := sync.OnceValue(func() error { return l.editing.growLarge(ctx, place) })
	compose := func(file *nodev1.ImageFile) (*convert.Tree, error) {
		manifest, err := images.ManifestOf(file)
		if err != nil {
			return nil, err
		}
		return l.compose(ctx, manifest, l.storedLayers(ctx), growLarge)
	}
	tree, err := compose(image.File)
	if err != nil {
		return nil, err
	}
	spool, err := newSpool()
	if err != nil {
		return nil, unavailable(err)
	}
	defer spool.file.Close()
	writer := convert.NewLayerWriter(spool, l.maxBytes)
	writer.BeforeGrowingLarge = growLarge
	target, err := edit.NewTarget(ctx, tree, writer)
	for i := 0; err == nil && i < len(req.Edits); i++ {
		var from *convert.Tree
		if req.Edits[i].From != nil {
			if from, err = compose(req.Edits[i].From); err != nil {
				return nil, err
			}
			if !req.Edits[i].Restore { // which puts back what a sandbox had
				from.Undress()
			}
		}
		err = target.Apply(req.Edits[i], from, &pieceReader{ctx: ctx, shelf: l.shelf, tenant: req.Tenant, left: edit.Pieces(req.Edits[i])})
	}
	if err != nil {
		return nil, err
	}
	if req.Config != nil {
		if err := target.RestoreEtc(); err != nil {
			return nil, err
		}
		req.Config.WorkingDir = tree.WorkingDir(req.Config.WorkingDir)
	}
	if !target.Changed {
		return image, nil
	}
	layer, err := writer.CloseUnique()
	if err != nil {
		return nil, err
	}
	if err := l.shelf.putLayer(ctx, layer, spool); err != nil {
		return nil, unavailable(err)
	}
	return images.Compose(image, layer)
}
