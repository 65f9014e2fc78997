package build

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/images"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A step makes an image's files from those of its inputs. The first of those is the one that it changes.
type step struct {
	instruction
	inputs []*step
	make   func(ctx context.Context, inputs []*nodev1.Image) (*nodev1.Image, error)

	once  sync.Once
	image *nodev1.Image
	err   error
}

// An instruction is where some steps come from.
type instruction struct {
	line int
	text string
}

func fixedStep(image *nodev1.Image) *step {
	return &step{make: func(context.Context, []*nodev1.Image) (*nodev1.Image, error) { return image, nil }}
}

// take makes a step's image. The first error stops the others.
func (b *builder) take(ctx context.Context, last *step) (*nodev1.Image, error) {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	var take func(s *step) (*nodev1.Image, error)
	take = func(s *step) (*nodev1.Image, error) {
		s.once.Do(func() {
			var group errgroup.Group
			inputs := make([]*nodev1.Image, len(s.inputs))
			for i, input := range s.inputs {
				group.Go(func() (err error) {
					inputs[i], err = take(input)
					return err
				})
			}
			if s.err = group.Wait(); s.err == nil {
				s.image, s.err = s.make(ctx, inputs)
			}
			if s.err != nil {
				stop(blame(s.line, s.err))
			}
		})
		return s.image, s.err
	}
	image, _ := take(last)
	return image, context.Cause(ctx)
}

// keyOf hashes all that a step's image depends on.
func keyOf(parent *nodev1.Image, what ...proto.Message) string {
	hash := sha256.New()
	hash.Write(parent.File.Sha256)
	for _, message := range what {
		encoded, _ := proto.MarshalOptions{Deterministic: true}.Marshal(message) // planning has checked that its text is UTF-8
		fmt.Fprintf(hash, "%s %d %s", proto.MessageName(message), len(encoded), encoded)
	}
	return fmt.Sprintf("%x", hash.Sum(nil))
}

func (b *builder) announce(at instruction, cached bool) {
	note := ""
	if cached {
		note = " (cached)"
	}
	if at.text != "" && b.progress.sayOnce(fmt.Sprint(at), "[line %d] %s%s", at.line, at.text, note) {
		stepsMetric.WithLabelValues(fmt.Sprint(cached)).Inc()
	}
}

// ask returns nil if the request only looks, and the step has no image.
func (b *builder) ask(ctx context.Context, req *nodev1.BuildStepRequest) (*nodev1.Image, error) {
	look := &nodev1.BuildStepRequest{Root: req.Root, IsNamed: req.IsNamed}
	for next := req; ; {
		resp, err := retry(ctx, func() (*nodev1.BuildStepResponse, error) { return b.cluster.Step(ctx, next) })
		switch {
		case codeOf(err) == apiv1.Error_conflict: // the store may have damaged a piece, or another build sent it
			if next = req; !b.progress.sayOnce(req.Root+"/again", "some files did not match their hashes") {
				return nil, errors.New(apiv1.ErrorOf(err).Message)
			}
		case err != nil:
			return nil, err
		case resp.UnderWay:
			next = look
		case resp.Image != nil || req.Parent == nil:
			return resp.Image, nil
		case len(resp.Missing) > 0:
			return nil, need{&apiv1.BuildNeed{Upload: resp.Missing}}
		default: // its collector has failed, or the step did while nobody was looking
			next = req
		}
	}
}

// editRules is in the key of every edit. Change it when an edit comes to give other files, so that the cache gives none of the old.
const editRules = "5 "

// editStep has a collector change the files of parent. Where an edit copies from another step, sources has that at its index.
func (b *builder) editStep(at instruction, parent *step, edits []*nodev1.ImageEdit, sources []*step) *step {
	s := &step{instruction: at, inputs: []*step{parent}}
	var copying []*nodev1.ImageEdit
	for i, source := range sources {
		if source != nil {
			s.inputs, copying = append(s.inputs, source), append(copying, edits[i])
		}
	}
	s.make = func(ctx context.Context, inputs []*nodev1.Image) (*nodev1.Image, error) {
		for i, e := range copying {
			e.From = inputs[1+i].File
		}
		return b.edit(ctx, at, inputs[0], edits)
	}
	return s
}

func (b *builder) edit(ctx context.Context, at instruction, parent *nodev1.Image, edits []*nodev1.ImageEdit) (*nodev1.Image, error) {
	root := sandbox.BuiltRoot(b.tenant, editRules+keyOf(parent, withoutTimes(edits)))
	image, err := b.ask(ctx, &nodev1.BuildStepRequest{Root: root})
	if b.announce(at, image != nil); image != nil || err != nil {
		return image, err
	}
	return b.ask(ctx, &nodev1.BuildStepRequest{Root: root, Parent: parent, Edits: edits, Tenant: b.tenant})
}

// withoutTimes lets two checkouts of the same files share a step, as in Docker.
func withoutTimes(edits []*nodev1.ImageEdit) proto.Message {
	timeless := (&nodev1.BuildStepRequest{Edits: edits}).CloneVT()
	for _, e := range timeless.Edits {
		for _, file := range e.Files {
			file.Source.ModifiedNs = 0
		}
	}
	return timeless
}

// name lets sandboxes be created in some files. It makes their working directory, if a step has removed that.
func (b *builder) name(ctx context.Context, files *nodev1.Image, config *apiv1.ImageConfig, isListed bool) (string, *nodev1.Image, error) {
	name := sandbox.BuiltName(images.WithConfig(files, config).Digest)
	root := sandbox.BuiltRoot(b.tenant, name)
	image, err := b.ask(ctx, &nodev1.BuildStepRequest{Root: root, IsNamed: true})
	if image == nil && err == nil {
		edits := []*nodev1.ImageEdit{{Destination: config.WorkingDir + "/"}}
		req := &nodev1.BuildStepRequest{Root: root, IsNamed: true, Parent: files, Config: config, Edits: edits, Tenant: b.tenant}
		if isListed {
			req.Name = sandbox.Scoped(b.tenant, name)
		}
		image, err = b.ask(ctx, req)
	}
	return name, image, err
}

// tag returns once no scheduler goes by what the tag stood for before. Another call may only just have moved it, so a second
// root has the image for which that wait is over.
func (b *builder) tag(ctx context.Context, image *nodev1.Image) error {
	name := sandbox.TaggedName(b.req.Tag)
	root := sandbox.BuiltRoot(b.tenant, name)
	old, err := b.ask(ctx, &nodev1.BuildStepRequest{Root: root, IsNamed: true})
	if err != nil {
		return err
	}
	settledRoot := sandbox.BuiltRoot(b.tenant, "settled "+b.req.Tag)
	settled, err := b.ask(ctx, &nodev1.BuildStepRequest{Root: settledRoot})
	if err != nil || old.GetDigest() == image.Digest && settled.GetDigest() == image.Digest {
		return err
	}
	if settled != nil { // or a move that is cut short would leave it, to be believed when the tag comes back
		if _, err := b.ask(ctx, &nodev1.BuildStepRequest{Root: settledRoot, Replace: true}); err != nil {
			return err
		}
	}
	if _, err := b.ask(ctx, &nodev1.BuildStepRequest{Root: root, IsNamed: true, Name: sandbox.Scoped(b.tenant, name), Parent: image, Replace: true}); err != nil {
		return err
	}
	if (old != nil || settled != nil) && !ctxtime.Sleep(ctx, sandbox.TagMovesWithin) {
		return ctx.Err()
	}
	_, err = b.ask(ctx, &nodev1.BuildStepRequest{Root: settledRoot, Parent: image, Replace: true})
	return err
}
