package simulated_test

import (
	"testing"

	"github.com/swarmbox/swarmbox/internal/runtime"
	"github.com/swarmbox/swarmbox/internal/runtime/runtimetest"
	"github.com/swarmbox/swarmbox/internal/runtime/simulated"
)

func TestContract(t *testing.T) {
	runtimetest.Contract(t, func(*testing.T) runtime.Runtime { return simulated.New(nil) })
}
