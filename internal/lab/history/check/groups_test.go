package check_test

import (
	"github.com/swarmbox/swarmbox/internal/lab/history"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func groups(s *story) bugs {
	s.run("w2", 10, 100)
	group := func(worker string) *history.Group {
		return add(s, &history.Group{ID: "on-" + worker, Twin: "on-" + worker, Worker: worker, Sent: at(10), Returned: at(13), Want: "all", Found: "all", Scorable: true})
	}
	whole, lost := group("w0"), group("w1")
	s.fault("kill", 12, 14, "w1")
	lost.Code, lost.Found = apiv1.Error_lost, ""
	return bugs{
		"group.whole: a retry starts another":               func() { whole.Twin = "other" },
		"group.whole: a service's loss reads as an outcome": func() { lost.Code = history.OK },
		"group.explained: it is lost with no fault":         func() { whole.Code = apiv1.Error_lost },
	}
}
