package check

import (
	"cmp"

	"github.com/swarmbox/swarmbox/internal/lab/history"
)

func (j *judge) allBuilds() {
	for _, b := range j.builds {
		firstLot := ""
		for _, c := range b.Calls {
			built := c.Code == history.OK && c.Blame == ""
			if j.require(buildFinishes, built, "a sound Dockerfile gave no image that runs", b); built {
				firstLot = cmp.Or(firstLot, c.Lot)
				j.require(buildExact, c.Log == b.Want, "an image does not have what its steps wrote", b)
				j.require(buildOnce, c.Lot == firstLot, "equal steps gave different files", b)
			}
		}
	}
}
