package main

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

const (
	minResultBytes, maxResultBytes = 10_000, 30_000
	poolBytes                      = 64 << 20
	// The first run has hotShare of the results, and the others share the rest.
	runs, hotShare = 8, 0.7
	// A worker's share falls with its rank, to this power.
	workerSkew = 0.5
	offerers   = 4
)

// traffic is every exit, drawn in advance from a fixed seed. An exit's index is its key.
type traffic struct {
	start time.Time
	exits []exit
	pool  []byte // random bytes, of which each output is a slice
}

type exit struct {
	due            time.Duration
	worker, run    int
	seq            uint64
	offset, length int
}

func newTraffic(perS int, duration time.Duration, workers int) *traffic {
	source := rand.NewChaCha8([32]byte{})
	random, t := rand.New(source), &traffic{pool: make([]byte, poolBytes)}
	_, _ = source.Read(t.pool)
	shares, total := make([]float64, workers), 0.0
	for rank := range shares {
		total += math.Pow(float64(rank+1), -workerSkew)
		shares[rank] = total
	}
	seqs := make([]uint64, workers)
	for due := time.Duration(0); due < duration; due += time.Duration(random.ExpFloat64() * float64(time.Second) / float64(perS)) {
		e := exit{due: due, offset: random.IntN(poolBytes - maxResultBytes), length: minResultBytes + random.IntN(maxResultBytes-minResultBytes)}
		e.worker, _ = slices.BinarySearch(shares, random.Float64()*total)
		if random.Float64() > hotShare {
			e.run = 1 + random.IntN(runs-1)
		}
		seqs[e.worker]++
		e.seq = seqs[e.worker]
		t.exits = append(t.exits, e)
	}
	return t
}

func runName(run int) string { return "run-" + strconv.Itoa(run) }

func (t *traffic) output(e exit) []byte { return t.pool[e.offset:][:e.length] }

// offer records each exit when it is due, whether or not the earlier ones have got anywhere.
func (t *traffic) offer(ctx context.Context, workers []*worker) {
	var offering sync.WaitGroup
	for offerer := range offerers {
		offering.Go(func() {
			for i, e := range t.exits {
				if e.worker%offerers == offerer && ctx.Err() == nil {
					time.Sleep(time.Until(t.start.Add(e.due)))
					workers[e.worker].record(e.seq, &apiv1.Result{Run: runName(e.run), Key: strconv.Itoa(i), Stdout: t.output(e)})
				}
			}
		})
	}
	offering.Wait()
}
