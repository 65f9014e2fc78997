package check

import (
	"github.com/swarmbox/swarmbox/internal/lab/history"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func (j *judge) groups(groups []*history.Group) {
	for _, g := range groups {
		j.require(groupWhole, g.Twin == g.ID, "one key gave two groups", g)
		w := j.workers[g.Worker]
		mayBeLost := w != nil && j.during(g.Sent.Add(-lostWithin), g.Returned, w.crashes, w.fences)
		j.require(groupExplained, g.Code == history.OK || g.Code == apiv1.Error_lost && mayBeLost, "a group has no result, and no fault of its worker explains that", g)
		if g.Code == history.OK && g.Scorable {
			j.require(groupWhole, g.Found == g.Want, "a group has a result to score, though a service was cut off, ended early or was another group's", g)
		}
	}
}
