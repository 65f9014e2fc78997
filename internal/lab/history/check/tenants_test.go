package check_test

import (
	"time"

	"github.com/swarmbox/swarmbox/internal/lab/history"
)

func tenants(s *story) bugs {
	s.meta.Tenants = []history.Tenant{{Name: "default", Share: 1, Until: time.Minute}, {Name: "other", Share: 1, Until: time.Minute}}
	s.meta.Expect.FairWithinS, s.meta.Expect.Floods = new(5.0), [][2]time.Duration{{0, time.Minute}}
	for range 4 {
		s.run("w0", 10, 20)
		s.refuse(10)
		other, refused := s.run("w1", 10, 20), s.refuse(10)
		for _, key := range []*string{&other.create.Key, &other.proc.Key, &other.result.Key, &refused.Key} {
			*key = history.TenantTag("t", 1) + "-" + *key
		}
	}
	tried := add(s, &history.Trespass{ID: "id-k1", Call: "get", Sent: at(11), Returned: at(12), Hidden: true})
	return bugs{
		"tenant.apart: a stranger was told that it has ended": func() { tried.Hidden = false },
		"tenant.apart: a fault is no excuse for showing it":   func() { tried.Hidden, tried.Revealed = false, true; s.fault("pause", 30, 31, "s1") },
		"tenant.fair: a share was ignored":                    func() { s.meta.Tenants[1].Share = 2 },
	}
}
