package execs

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

const floodPieces = 4 * minKeptBytes / pieceBytes

// launchFollowed starts a command that may drop its output, through a call of the follower "first" that breaks at once.
func (b *bench) launchFollowed() *fake {
	req := request("k")
	req.DropUnread, req.Follower = true, "first"
	require.ErrorIs(b.t, b.Exec(b.t.Context(), req, func(*apiv1.ExecEvent) error { return errBroken }), errBroken)
	return b.fake("k")
}

// followAs counts all of the output, and takes so long for each event.
func (b *bench) followAs(name string, pause time.Duration) (bytes int, err error) {
	err = b.Attach(b.t.Context(), &apiv1.AttachExecRequest{Key: "k", Follower: name}, func(event *apiv1.ExecEvent) error {
		bytes += len(event.Stdout)
		time.Sleep(pause)
		return nil
	})
	return bytes, err
}

func TestAFollowerLosesNothingToABrokenCallOrAFasterReader(t *testing.T) {
	for _, others := range [][]string{nil, {"second"}, {""}} {
		run(t, func(t *testing.T, b *bench) {
			b.launchFollowed().flood(floodPieces)
			for _, name := range others {
				go b.followAs(name, 0)
			}
			time.Sleep(holdFor - time.Second)
			bytes, err := b.followAs("first", time.Second)
			require.NoError(t, err)
			require.Equal(t, floodPieces*pieceBytes, bytes)
		})
	}
}

func TestNobodyWaitsForAFollowerThatHasLeftOrStaysAway(t *testing.T) {
	for _, others := range [][]string{nil, {"second"}} {
		for _, saysSo := range []bool{true, false} {
			run(t, func(t *testing.T, b *bench) {
				taken := b.launchFollowed().flood(floodPieces)
				for _, name := range others {
					go b.followAs(name, 0)
				}
				synctest.Wait()
				require.Less(t, int(taken.Load()), floodPieces)
				if saysSo {
					for _, unfollow := range []bool{true, false} { // the second is a late call
						req := &apiv1.AttachExecRequest{Key: "k", Follower: "first", FromEnd: true, Unfollow: unfollow}
						require.ErrorIs(t, b.Attach(t.Context(), req, func(*apiv1.ExecEvent) error { return errBroken }), errBroken)
					}
				} else {
					time.Sleep(holdFor)
				}
				synctest.Wait()
				require.EqualValues(t, floodPieces, taken.Load())
			})
		}
	}
}
