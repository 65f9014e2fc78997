package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// A shape is what a sandbox asks for.
type shape struct{ cpuMillis, memoryMiB uint32 }

// mixedShapes are the customer's, in their proportions.
var mixedShapes = slices.Concat(slices.Repeat([]shape{{1000, 512}}, 5), slices.Repeat([]shape{{500, 256}}, 4), []shape{{1500, 1024}})

// launch fills a host to 95% at a steady rate, as a run begins. Then it replaces sandboxes at random,
// at the same rate, and last it kills them all.
func launch(b *bench) error {
	began := time.Now()
	return b.withFleet(*workers, *live / *workers * 100 / 95, func(f *fleet) error {
		fmt.Printf("%d workers were ready in %.1f s\n", *workers, time.Since(began).Seconds())
		all := make([]started, *live)
		fill := func(i int) (err error) {
			var s shape
			if *mixed {
				s = mixedShapes[rand.N(len(mixedShapes))]
			}
			all[i], err = f.startOn(i, sleeper, s)
			return err
		}
		if err := paced("launch", *live, fill); err != nil {
			return err
		}
		locks := make([]sync.Mutex, *live)
		replace := func(int) error {
			i := rand.N(*live)
			locks[i].Lock()
			defer locks[i].Unlock()
			all[i].Kill()
			<-all[i].done
			return fill(i)
		}
		for range *holds {
			if err := paced("hold", *live/2, replace); err != nil {
				return err
			}
		}
		stop, err := spin()
		defer stop()
		if err != nil {
			return err
		}
		began = time.Now()
		for _, s := range all {
			s.Kill()
		}
		for _, s := range all {
			<-s.done
		}
		fmt.Printf("killed all at once in %.1f s\n", time.Since(began).Seconds())
		return nil
	})
}

// paced times each call from when it was due.
func paced(name string, count int, call func(i int) error) error {
	var group errgroup.Group
	waits := make([]time.Duration, count)
	began, cpuBefore := time.Now(), hostCPU()
	for i := range count {
		due := began.Add(time.Duration(i) * time.Second / time.Duration(*perSecond))
		time.Sleep(time.Until(due))
		group.Go(func() error {
			defer func() { waits[i] = time.Since(due) }()
			return call(i)
		})
	}
	err := group.Wait()
	fmt.Printf("%-6s %.2f ms of CPU each; p99 of each fifth, ms:", name, (hostCPU()-cpuBefore).Seconds()*1000/float64(count))
	for fifth := range slices.Chunk(waits, (count+4)/5) {
		slices.Sort(fifth)
		fmt.Printf(" %d", fifth[len(fifth)*99/100].Milliseconds())
	}
	fmt.Println()
	return err
}
