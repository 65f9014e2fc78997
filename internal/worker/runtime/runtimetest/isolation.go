package runtimetest

import (
	"context"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// Requiring returns a runtime that gives every sandbox an isolation, as an operator can.
func Requiring(isolation string, r runtime.Runtime) runtime.Runtime { return requiring{r, isolation} }

type requiring struct {
	runtime.Runtime
	isolation string
}

func (r requiring) Enclose(deadline time.Time) (runtime.Enclosure, error) {
	e, err := r.Runtime.Enclose(deadline)
	return requiringEnclosure{e, r.isolation}, err
}

type requiringEnclosure struct {
	runtime.Enclosure
	isolation string
}

func (e requiringEnclosure) Start(ctx context.Context, id sandbox.ID, spec *sandbox.Spec, done func(*apiv1.Result), gone func()) (runtime.Process, error) {
	spec.RequiredIsolation = e.isolation
	return e.Enclosure.Start(ctx, id, spec, done, gone)
}
