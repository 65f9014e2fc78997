// Package oracle says what the rollouts of a seed do, and judges the record of a run. It calls no cluster.
//
// It is frozen, with workloads/rollouts.json: a change needs a row in journal/replaced-tests.md, and a non-author's verdict.
package oracle

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/swarmbox/swarmbox/internal/lab/bench/workload"
)

// GroupSize is how many rollouts fork from one set-up.
const GroupSize = 8

// Notice is the fault that tells a worker when its machine will be taken away, and then takes it.
const Notice = "notice"

// A Workload has the terms of a run. docs/rollouts.md explains them.
type Workload struct {
	Name       string  `json:"name"`
	About      string  `json:"about"`
	Seed       uint64  `json:"seed"`
	Seconds    float64 `json:"seconds"`
	OneMachine struct {
		Divisor int     `json:"divisor"`
		Seconds float64 `json:"seconds"`
	} `json:"one_machine"`
	Fleet workload.Fleet `json:"fleet"`
	// Sandbox has the fields that every create shares.
	Sandbox json.RawMessage `json:"sandbox"`
	Density struct {
		Live          int     `json:"live"`
		TouchMiB      int     `json:"touch_mib"`
		CPUFraction   float64 `json:"cpu_fraction"`
		WriteMiB      int     `json:"write_mib"`
		LargeFraction float64 `json:"large_fraction"`
		LargeMiB      int     `json:"large_mib"`
		PeakEveryS    float64 `json:"peak_every_s"`
		PeakMiB       int     `json:"peak_mib"`
	} `json:"density"`
	Images struct {
		Bases   int `json:"bases"`
		BaseMB  int `json:"base_mb"`
		Count   int `json:"count"`
		LayerMB int `json:"layer_mb"`
		Files   int `json:"files"`
	} `json:"images"`
	// Store says how long it takes to answer.
	Store struct {
		LeastMs float64 `json:"least_ms"`
		MostMs  float64 `json:"most_ms"`
	} `json:"store"`
	Cold struct {
		Count int `json:"count"`
		Files int `json:"files"`
	} `json:"cold"`
	SetUp struct {
		MB    int `json:"mb"`
		Files int `json:"files"`
	} `json:"set_up"`
	Commands struct {
		EveryS       float64 `json:"every_s"`
		Fewest       int     `json:"fewest"`
		Most         int     `json:"most"`
		TimeoutS     float64 `json:"timeout_s"`
		LoudFraction float64 `json:"loud_fraction"`
		LoudBytes    int     `json:"loud_bytes"`
	} `json:"commands"`
	Grading struct {
		TimeoutS        float64 `json:"timeout_s"`
		FailFraction    float64 `json:"fail_fraction"`
		TimeoutFraction float64 `json:"timeout_fraction"`
		OverrunFraction float64 `json:"overrun_fraction"`
	} `json:"grading"`
	Pause *struct {
		AtS  float64 `json:"at_s"`
		ForS float64 `json:"for_s"`
	} `json:"pause"`
	Tenants *struct {
		FloodFactor float64 `json:"flood_factor"`
		FromS       float64 `json:"from_s"`
		ForS        float64 `json:"for_s"`
	} `json:"tenants"`
	Faults []workload.Fault `json:"faults"`
}

// Parse reads a workload's file.
func Parse(text []byte) (*Workload, error) {
	decoder := json.NewDecoder(bytes.NewReader(bytes.TrimPrefix(text, []byte("\ufeff"))))
	decoder.DisallowUnknownFields()
	w := &Workload{}
	if err := decoder.Decode(w); err != nil {
		return nil, err
	}
	if w.OneMachine.Divisor < 1 || len(w.Fleet.Workers) != 1 {
		return nil, errors.New("it needs one_machine.divisor, and one kind of worker")
	}
	small := w.OnOneMachine()
	switch {
	case min(small.Images.Bases, small.Images.Count, small.Fleet.Workers[0].Count, w.Images.Files, w.SetUp.Files, w.Commands.Fewest) < 1:
		return nil, errors.New("it needs at least one base, image, worker, file and command, on one machine too")
	case w.Commands.Most < w.Commands.Fewest || w.Cold.Files > w.Images.Files || w.Cold.Count > w.Density.Live || w.Density.PeakEveryS <= 0:
		return nil, errors.New("commands.most, images.files, density.live or density.peak_every_s is too small")
	case w.Store.LeastMs < 0 || w.Store.MostMs < w.Store.LeastMs:
		return nil, errors.New("store.least_ms must be from 0 to store.most_ms")
	case small.Cold.Count%GroupSize != 0 || small.Density.Live%GroupSize != 0:
		return nil, fmt.Errorf("cold.count and density.live must be multiples of %d, on one machine too", GroupSize)
	}
	return w, nil
}

// OnOneMachine returns one machine's share of the fleet's workload.
func (w Workload) OnOneMachine() *Workload {
	w.Seconds, w.Fleet.Workers = w.OneMachine.Seconds, []workload.Workers{w.Fleet.Workers[0]}
	for _, count := range []*int{&w.Fleet.Workers[0].Count, &w.Density.Live, &w.Images.Bases, &w.Images.Count, &w.Cold.Count} {
		*count /= w.OneMachine.Divisor
	}
	return &w
}

// Baseline returns the workload at a third of its density, rounded up to whole groups.
func (w Workload) Baseline() *Workload {
	for _, count := range []*int{&w.Density.Live, &w.Cold.Count} {
		*count = (*count/GroupSize + 2) / 3 * GroupSize
	}
	return &w
}
