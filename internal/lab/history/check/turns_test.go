package check_test

import "github.com/swarmbox/swarmbox/internal/lab/history"

func turns(s *story) bugs {
	s.run("w0", 10, 100)
	add(s, &history.Turn{ID: "a", Worker: "w0", From: at(10), Until: at(12), Reserved: true, RanOnce: true})
	turn := add(s, &history.Turn{ID: "b", Worker: "w1", From: at(11), Until: at(13), Reserved: true, RanOnce: true})
	return bugs{
		"packing.turns: two run at once":     func() { turn.Worker = "w0" },
		"packing.turns: it is not raised":    func() { turn.Reserved = false },
		"packing.turns: it runs twice":       func() { turn.RanOnce = false },
		"packing.turns: it never gets to go": func() { turn.Stuck = true },
	}
}
