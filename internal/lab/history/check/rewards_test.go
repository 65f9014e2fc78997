package check_test

import "github.com/swarmbox/swarmbox/internal/lab/history"

func rewards(s *story) bugs {
	s.run("w0", 10, 100)
	add(s, &history.Reward{ID: "a", Sent: at(10), Read: at(11), Want: "a", Got: "a", Draw: "0.1", Warm: true})
	second := add(s, &history.Reward{ID: "b", Sent: at(12), Read: at(13), Want: "b", Got: "b", Draw: "0.2", Warm: true})
	return bugs{
		"preload.true: it sees another's input": func() { second.Got = "a" },
		"preload.true: it is said to be cold":   func() { second.SaidCold = true },
		"preload.apart: it was not seeded":      func() { second.Draw = "0.1" },
	}
}
