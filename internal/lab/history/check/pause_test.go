package check_test

import (
	"time"

	"github.com/swarmbox/swarmbox/internal/lab/history"
)

func pauses(s *story) bugs {
	s.run("w0", 10, 100)
	pause := add(s, &history.Pause{ID: "a", From: at(10), Until: at(11), Completed: true, Frozen: time.Second})
	return bugs{
		"pause.holds: it runs on":                  func() { pause.Ran = true },
		"pause.holds: a racing create escapes":     func() { pause.Escaped = true },
		"pause.holds: a late copy undoes a resume": func() { pause.Stuck = true },
		"pause.holds: its command dies":            func() { pause.Completed = false },
		"pause.holds: it is not reported":          func() { pause.Frozen /= 2 },
	}
}
