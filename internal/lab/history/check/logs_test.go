package check_test

import (
	"github.com/swarmbox/swarmbox/internal/lab/history"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func logs(s *story) bugs {
	s.run("w0", 10, 100)
	s.fault("kill", 20, 22, "w1")
	whole := add(s, &history.Logs{ID: "a", Sent: at(10), Returned: at(12)})
	lost := add(s, &history.Logs{ID: "b", Sent: at(19), Returned: at(35), Code: apiv1.Error_lost})
	return bugs{
		"logs.true: a piece came twice":      func() { whole.Differs = true },
		"logs.true: lost before any fault":   func() { whole.Code = apiv1.Error_lost },
		"logs.true: a loss reads as its end": func() { lost.Code = apiv1.Error_conflict },
	}
}
