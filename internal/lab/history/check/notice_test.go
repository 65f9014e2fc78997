package check_test

import (
	"github.com/swarmbox/swarmbox/internal/lab/history"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func notices(s *story) bugs {
	s.run("w2", 10, 100)
	s.fault("notice", 12, 40, "w0")
	saved := add(s, &history.Snapshot{ID: "kept", Worker: "w0", Want: "7", Unconfirmed: "8", Calls: []history.SnapshotCall{
		{Do: history.Recover, Sent: at(13), Returned: at(14), Answer: "8"},
	}})
	return bugs{
		"notice.saved: a confirmed write is missing": func() { saved.Calls[0].Answer = "6" },
		"notice.saved: it has no snapshot":           func() { saved.Calls[0].Code = apiv1.Error_lost },
		"notice.saved: its worker had no notice":     func() { saved.Worker = "w1" },
	}
}
