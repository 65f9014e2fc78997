package check

import "github.com/swarmbox/swarmbox/internal/lab/history"

// pausesHold excuses no fault, since a pause whose sandbox was lost is not recorded.
func (j *judge) pausesHold(pauses []*history.Pause) {
	for _, pause := range pauses {
		j.require(pauseHolds, !pause.Ran, "it ran while it was paused", pause)
		j.require(pauseHolds, !pause.Escaped, "a create that raced its run's pause was not paused", pause)
		j.require(pauseHolds, !pause.Stuck, "it was paused after a confirmed resume", pause)
		j.require(pauseHolds, pause.Stuck || pause.Completed && pause.Frozen >= pause.Until.Sub(pause.From), "its command did not survive the pause, or did not report it", pause)
	}
}
