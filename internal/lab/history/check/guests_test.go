package check_test

import "github.com/swarmbox/swarmbox/internal/lab/history"

func guests(s *story) bugs {
	s.run("w0", 10, 100)
	s.fault("kill", 20, 22, "w1")
	const want = "completed 3 gVisor"
	scored := add(s, &history.Guest{ID: "a", Worker: "w0", Sent: at(19), Read: at(21), Want: want, Got: want})
	lost := add(s, &history.Guest{ID: "b", Worker: "w1", Sent: at(19), Read: at(35), Want: want})
	return bugs{
		"isolation.true: it has the host's kernel":       func() { scored.Got = "completed 3 " },
		"isolation.no-escape: another worker has failed": func() { scored.Got = "" },
		"isolation.no-escape: its worker fails later":    func() { lost.Sent, lost.Read = at(11), at(12) },
	}
}
