package check_test

import "github.com/swarmbox/swarmbox/internal/lab/history"

func networks(s *story) bugs {
	s.run("w0", 10, 100)
	opened := add(s, &history.Network{ID: "a", Sent: at(10), Probed: at(11), Allowed: true, Reached: true})
	closed := add(s, &history.Network{ID: "a", Sent: at(12), Probed: at(13)})
	return bugs{
		"network.holds: a late call closed it":   func() { opened.Reached = false },
		"network.holds: a late call opened it":   func() { closed.Reached = true },
		"network.holds: a connection stays open": func() { closed.Held = true },
	}
}
