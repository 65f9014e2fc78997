package ledger

import (
	"cmp"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/ledger/state"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// markIn does what a collector does with a store's marks.
func (l loneLedger) markIn(marks *[]uint64) {
	resp, err := l.Announce(l.t.Context(), &nodev1.AnnounceRequest{})
	require.NoError(l.t, err)
	own := cmp.Or(resp.StoreMark, resp.Founding)
	*marks = append(*marks, own)
	for range 2 { // the second time, the ledger knows the list
		l.announce(&nodev1.AnnounceRequest{ListedUnder: own, StoredFoundings: *marks, StoreReceiptRead: true})
		time.Sleep(time.Second)
	}
}

func (l loneLedger) leave(name string, joined *nodev1.JoinResponse) {
	_, err := l.Publish(l.t.Context(), &nodev1.PublishRequest{Incarnation: joined.Incarnation, Name: name, Number: 1, Leaving: true})
	require.NoError(l.t, err)
}

func TestALedgerThatRestartsWithoutItsWorkersWaitsForOneOrForConsent(t *testing.T) {
	for _, comesBack := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			var marks []uint64
			old := startLoneLedger(t, Config{}, nil)
			live := old.found()
			old.markIn(&marks)
			left, err := old.joinAs("left", &nodev1.JoinRequest{Nonce: 1})
			require.NoError(t, err)
			old.leave("left", left)

			l := startLoneLedger(t, Config{}, old.Snapshot())
			l.markIn(&marks)
			time.Sleep(time.Second)
			require.ErrorContains(t, l.read(), "rolled back", "the store knows nothing of sandboxes that have not exited")
			for name, receipt := range map[string][]byte{"new": nil, "w": nil, "left": left.Receipt} {
				_, err := l.joinAs(name, &nodev1.JoinRequest{Nonce: 2, Receipt: receipt})
				require.ErrorContains(t, err, "rolled back", "%s could not show a rollback", name)
			}
			time.Sleep(time.Minute)
			l.requireServes("accept-loss")

			if comesBack {
				_, err = l.join(&nodev1.JoinRequest{Nonce: 3, Receipt: live.Receipt})
				require.NoError(t, err)
			} else {
				l.consent()
				l.markIn(&marks)
			}
			l.requireServes("")
			joined, err := l.joinAs("new", &nodev1.JoinRequest{Nonce: 4})
			require.NoError(t, err)
			require.Equal(t, comesBack, joined.Panel.Life == live.Panel.Life)
			require.NoError(t, l.read())
		})
	}
}

func TestAWorkerThatWasCutOffBeforeABackupCannotVouchForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		old := startLoneLedger(t, Config{}, nil)
		cutOff := old.found()
		time.Sleep(6 * time.Second)
		heard, err := old.joinAs("heard", &nodev1.JoinRequest{Nonce: 1})
		require.NoError(t, err)

		l := startLoneLedger(t, Config{}, old.Snapshot())
		time.Sleep(10 * time.Second)
		back := &nodev1.JoinRequest{Nonce: 2, Receipt: cutOff.Receipt}
		_, err = l.join(back)
		require.ErrorContains(t, err, "rolled back")
		require.ErrorContains(t, l.read(), "rolled back")

		_, err = l.joinAs("heard", &nodev1.JoinRequest{Nonce: 3, Receipt: heard.Receipt})
		require.NoError(t, err)
		_, err = l.join(back)
		require.NoError(t, err)
	})
}

func TestTheStoreVouchesForALedgerWhoseWorkersHadAllLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		old := startLoneLedger(t, Config{}, nil)
		old.leave("w", old.found())
		l := startLoneLedger(t, Config{}, old.Snapshot())
		time.Sleep(time.Minute)
		_, err := l.joinAs("new", &nodev1.JoinRequest{Nonce: 1})
		require.ErrorContains(t, err, "rolled back")
		require.ErrorContains(t, l.read(), "rolled back")
		l.announce(&nodev1.AnnounceRequest{StoreReceiptRead: true})
		require.NoError(t, l.read())
	})
}

func TestTheDisksOfAnEarlierRepairFromTheSameBackupStop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var marks []uint64
		old := startLoneLedger(t, Config{}, nil)
		receipt := old.found().Receipt
		old.markIn(&marks)
		backup := old.Snapshot()
		repair := func() loneLedger {
			l := startLoneLedger(t, Config{}, backup)
			l.generation.Add(1)
			time.Sleep(time.Minute)
			require.True(t, peek(l.ledger, (*state.State).FollowsALoss))
			_, err := l.join(&nodev1.JoinRequest{Nonce: 1, Receipt: receipt})
			require.ErrorContains(t, err, "record that in the store")
			l.markIn(&marks)
			l.requireServes("")
			return l
		}
		first := repair().Snapshot()
		repair()
		back := startLoneLedger(t, Config{}, first)
		back.markIn(&marks)
		back.requireServes("has been rolled back")
	})
}
