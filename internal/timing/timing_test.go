package timing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestEachDeadlineLeavesRoomForWhatMustComeBeforeIt(t *testing.T) {
	for _, rule := range []struct {
		claim       string
		first, then time.Duration
	}{
		// If one of these fails, an answer can be wrong.
		{"the sandboxes are dead when promised", Lease + KillTime + Spare, FenceWithin},
		{"no verdict comes before they are dead", FenceWithin + clockError, min(LostAfter, HurriedLostAfter)},
		{"nor before they are dead after an extension", Extension + KillTime + Spare + clockError, SuspectFor},
		{"state that is too old says so", StaleAfter + clockError, StatusLag},
		{"no read says running once it should say lost", OverdueAfter + clockError, LostWithin},
		{"a pause that goes unreported is within the lag", NoticedPause + 2*PublishEvery, StatusLag},
		{"/run_code answers before verl gives up", RunCodeGrace + Spare, VerlGrace},

		// If one of these fails, reads fail or sandboxes are lost for no good reason.
		{"a silent worker's verdict comes before its state is overdue", PublishEvery + LostAfter + FollowerDelay + CommitTime, OverdueAfter},
		{"the wait for extensions delays no verdict", SuspectAfter + FollowerDelay + CommitTime + SuspectFor, HurriedLostAfter},
		{"an extension outlasts two lost requests", 3*PublishEvery + CommitTime, Extension - AcceptMargin},
		{"a hurried verdict comes before the state is overdue too", HurryAge + FollowerDelay + CommitTime, OverdueAfter},
		{"the latest renewal does not put that off", EchoAge + HurriedLostAfter, HurryAge},
		{"a read that waits for a verdict outlasts it", HurriedLostAfter + FollowerDelay + CommitTime, VerdictNearAfter + VerdictWait},
		{"an idle worker's publishes renew its lease", PublishEvery + CommitTime, EchoAge},
		{"a KillRun that fails kills nothing that is accepted afterwards", CancelWindow + HearCancelWithin + 2*clockError, CancelTimeout},
		{"a storm of KillRun calls stops no create on the slowest links", PublishEvery + 5*SlowRoundTrip, HearCancelWithin},
		{"an idle worker is not stale", 2*PublishEvery + CommitTime, StaleAfter},
		{"nor quiet, though it misses a publish", 2*PublishEvery + CommitTime, QuietAfter},
		{"one idle worker keeps the log from pausing", PublishEvery, LogPause},
		{"a lease outlasts a harmless cut, a dial and two commits", PublishEvery + HarmlessCut + RedialEvery + 2*CommitTime + Spare, Lease},
		{"a worker accepts sandboxes all through that cut", PublishEvery + HarmlessCut + RedialEvery + 2*CommitTime, Lease - AcceptMargin},
		{"over slow links, an echo is still fresh", SlowRoundTrip + PublishEvery, EchoAge},
		{"and a publish through a follower renews in time", PublishEvery + 3*SlowRoundTrip, Lease - AcceptMargin},
	} {
		assert.LessOrEqual(t, rule.first, rule.then, rule.claim)
	}
}
