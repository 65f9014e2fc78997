package check

import "github.com/swarmbox/swarmbox/internal/lab/history"

// rewards excuses no fault: a program may be lost, but what it returns is true. Equal draws share a bucket.
func (j *judge) rewards(rewards []*history.Reward) {
	drawn := map[string]bool{}
	for _, r := range rewards {
		j.require(preloadTrue, r.Got == r.Want, "a program did not do what it does in a new interpreter", r)
		j.require(preloadTrue, !r.Warm || !r.SaidCold, "a warm program's result says that it ran cold", r)
		if r.Warm {
			j.require(preloadApart, !drawn[r.Draw], "two programs drew the same random number", r)
			drawn[r.Draw] = true
		}
	}
}
