package state

import "slices"

// A worker that has been taken over can join as often as its share of the log allows. Replicas keep each join, pass over
// the live ones many times a second, and send them to every scheduler. So each certificate has only so many. A cluster
// without credentials has no certificates, and no bounds.
const (
	// maxLive is several times the workers of the largest machine.
	maxLive = 2048
	// Beyond maxEnded, a certificate's oldest incarnations are forgotten before keptWholeFor has passed.
	maxEnded = 16 << 10
	// maxAbsentKinds bounds what Absent says of one certificate's workers.
	maxAbsentKinds = 16
)

// HasTooManyWorkers reports whether a join with this certificate is refused.
func (s *State) HasTooManyWorkers(certificate string) bool {
	live := 0
	for _, inc := range s.live {
		if inc.Certificate == certificate {
			live++
		}
	}
	return certificate != "" && live >= maxLive
}

// surplus returns the ended incarnations that are too many to remember.
func (s *State) surplus() map[*incarnation]bool {
	surplus, ended := map[*incarnation]bool{}, map[string]int{}
	for _, number := range slices.Backward(s.Incarnations()) {
		if inc := s.incarnations[number]; inc.Ended && inc.Certificate != "" {
			ended[inc.Certificate]++
			if ended[inc.Certificate] > maxEnded {
				surplus[inc] = true
			}
		}
	}
	return surplus
}
