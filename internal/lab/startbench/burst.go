package main

import (
	"fmt"
	"slices"
	"time"
)

const burstRounds = 6

func bursts(b *bench) error {
	err := b.withFleet(1, *burst, func(f *fleet) error { return measureBursts("1 worker, empty", f) })
	if err != nil || *live == 0 {
		return err
	}
	return b.withFleet(*workers, (*live+*burst) / *workers + 2 + *atOnce, func(f *fleet) error {
		began := time.Now()
		if err := f.fill(*live); err != nil {
			return err
		}
		fmt.Printf("filled to %d from cold pools at %.0f starts/s\n", *live, float64(*live)/time.Since(began).Seconds())
		if err := measureBursts(fmt.Sprintf("%d workers, %d live", *workers, *live), f); err != nil {
			return err
		}
		_, err := measureRate("when full", *atOnce, f.runBrief)
		return err
	})
}

// measureBursts prints every round. The first finds the pools as a worker has them when it has
// never been that full; the others use its slots again.
func measureBursts(name string, f *fleet) error {
	fmt.Printf("%d at once, %s: p99 to running, ms:", *burst, name)
	defer fmt.Println()
	for round := range burstRounds {
		time.Sleep(time.Second)
		sandboxes, waits := make([]started, *burst), make([]time.Duration, *burst)
		began := time.Now()
		err := each(*burst, *burst, func(i int) (err error) {
			sandboxes[i], err = f.start(sleeper)
			waits[i] = time.Since(began)
			return err
		})
		if err != nil {
			return err
		}
		slices.Sort(waits)
		fmt.Printf(" %.0f", waits[len(waits)*99/100].Seconds()*1000)
		if round == 0 {
			fmt.Print(" (first), then")
		}
		for _, s := range sandboxes {
			s.Kill()
			<-s.done
		}
	}
	return nil
}
