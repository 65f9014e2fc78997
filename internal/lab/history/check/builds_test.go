package check_test

import (
	"github.com/swarmbox/swarmbox/internal/lab/history"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func builds(s *story) bugs {
	s.run("w2", 10, 100)
	call := history.BuildCall{Sent: at(10), Returned: at(11), Image: "image", Lot: "7", Log: "a b"}
	calls := add(s, &history.Build{Want: "a b", Calls: []history.BuildCall{call, call}}).Calls
	return bugs{
		"build.finishes: it gives up":              func() { calls[1].Code = apiv1.Error_unavailable },
		"build.finishes: the Dockerfile is blamed": func() { calls[1].Blame = "exit 137" },
		"build.exact: a step is applied twice":     func() { calls[1].Log = "a a b" },
		"build.once: each build runs the step":     func() { calls[1].Lot = "8" },
	}
}
