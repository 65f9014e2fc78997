package state

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/results/feedindex"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A busyFeed is a cell whose results arrive in full segments, with a collector that files its index files.
type busyFeed struct {
	*testCell
	worker     *testWorker
	runOf      func(seq uint64) string
	seq        uint64
	indexFiles map[uint64][]byte // by nonce; nil to keep none
}

func newBusyFeed(cfg Config, runOf func(seq uint64) string) *busyFeed {
	c := newCell()
	c.apply(New(cfg).ReplaceRetentions(c.Retention(), c.ResultRetention()))
	return &busyFeed{testCell: c, worker: c.join("a"), runOf: runOf}
}

// second stores so many segments of so many results, and lets a second pass.
func (f *busyFeed) second(segments, results int) {
	for range segments {
		req := &nodev1.CommitRequest{Segment: f.newSegment(), Collector: fmt.Sprint("10.0.0.1:", 8000+f.seq%2)}
		for range results {
			f.seq++
			exit := &nodev1.Change{Seq: f.seq, Run: f.runOf(f.seq), State: apiv1.State_exited}
			req.Entries = append(req.Entries, &nodev1.CommitRequest_Entry{Incarnation: f.worker.next.Incarnation, Worker: f.worker.info.Name, Exit: exit, Length: 20_000})
		}
		order := slices.Clone(req.Entries) // the ledger gets them in order of seq, which is quicker with one worker
		slices.SortStableFunc(order, func(a, b *nodev1.CommitRequest_Entry) int { return cmp.Compare(a.Exit.Run, b.Exit.Run) })
		for i, e := range order {
			e.Offset = uint32(i) * e.Length
			f.step(f.incarnations[e.Incarnation], req.Entries[i].Exit)
		}
		req.Entries = order
		f.apply(&ledgerv1.Command{Commit: req})
	}
	f.worker.next.Settled = f.seq + 1
	f.pass(time.Second)
	if after, through := f.DueForFiling(); through > after {
		f.fileIndexFile(after, through)
	}
}

func (f *busyFeed) newSegment() *nodev1.Segment {
	return &nodev1.Segment{BornMs: f.ClockMs(f.now), Nonce: rand.Uint64(), Folder: f.Folder()}
}

func (f *busyFeed) fileIndexFile(after, through uint64) {
	var builder feedindex.Builder
	for at := after; at < through; {
		tail := f.Tail(&nodev1.TailRequest{Origin: nodev1.OriginOf(f.Life()), After: at})
		for _, entry := range tail.Entries {
			if entry.Position <= through {
				builder.Add(entry)
			}
		}
		at = tail.Position
	}
	data, v := builder.Pack(after, through)
	v.Copies = []*nodev1.Segment{f.newSegment(), f.newSegment()}
	if f.indexFiles != nil {
		f.indexFiles[v.Copies[0].Nonce] = data
	}
	f.apply(&ledgerv1.Command{File: v.CloneVT()}, &ledgerv1.Command{File: v})
}

// read returns the sequence numbers in one part of a run's feed.
func (f *busyFeed) read(t *testing.T, req *nodev1.FeedRequest) (seqs []uint64) {
	for more := true; more; {
		resp := f.Feed(req)
		require.False(t, resp.Expired || resp.Foreign)
		req.Origin = resp.Origin
		if resp.Filed != nil {
			at := resp.Filed.Copies[0]
			entries, err := feedindex.Entries(f.indexFiles[at.Segment.Nonce][at.Offset:][:at.Length], req.Run)
			require.NoError(t, err)
			req.After, resp.Position = resp.Position, resp.Filed.Through
			resp.Fill(req, slices.Values(entries))
		}
		for _, entry := range resp.Entries {
			seqs = append(seqs, entry.Results.Seqs...)
		}
		req.After, more = resp.Position, resp.More
	}
	return seqs
}

func TestEveryPartOfARunsFeedIsTheSameFromIndexFilesAsFromTheTail(t *testing.T) {
	// The last two have one fingerprint.
	runs := []string{"large", "large", "large", "small", "costarring", "liquid"}
	require.Equal(t, feedindex.Fingerprint(runs[4]), feedindex.Fingerprint(runs[5]))
	want := map[string][]uint64{"never": nil}
	f := newBusyFeed(testConfig, func(seq uint64) string {
		run := runs[rand.N(len(runs))]
		if seq%5000 == 1 {
			run = fmt.Sprint("brief-", seq)
		}
		want[run] = append(want[run], seq)
		return run
	})
	f.indexFiles = map[uint64][]byte{}
	for range 200 {
		f.second(20, 10)
	}
	require.Greater(t, len(f.indexFiles), 2)
	require.Less(t, len(f.tail), 20_000)
	var err error
	f.State, err = Restore(testConfig, f.Checkpoint(), f.now)
	require.NoError(t, err)
	for run, seqs := range want {
		require.Equal(t, seqs, f.read(t, &nodev1.FeedRequest{Run: run, MaxBytes: 1 << 20}), run)
		var parts []uint64
		for part := range uint32(3) {
			parts = append(parts, f.read(t, &nodev1.FeedRequest{Run: run, Part: part, Parts: 3, MaxBytes: 8 << 20})...)
		}
		require.Equal(t, seqs, slices.Sorted(slices.Values(parts)), run)
	}
}

func TestAPositionIsRefusedIfItIsAnotherCellsOrYetToComeOrExpired(t *testing.T) {
	f := newBusyFeed(Config{Cells: 1, Retention: time.Minute, ResultRetention: 20 * time.Second}, func(uint64) string { return "run" })
	f.storeIsDown = true // for notes, so that its only segments are of results
	start := f.Feed(&nodev1.FeedRequest{Run: "run"})
	f.second(1, 1)
	require.True(t, f.Feed(&nodev1.FeedRequest{Run: "run", Origin: start.Origin + 2, After: 1}).Foreign)
	require.True(t, f.Feed(&nodev1.FeedRequest{Run: "run", Origin: start.Origin, After: 2}).Foreign)

	f.pass(time.Minute)
	require.True(t, f.Feed(&nodev1.FeedRequest{Run: "run", Origin: start.Origin, After: start.Position}).Expired, "though it was the very start")
	require.EqualValues(t, 1, f.Feed(&nodev1.FeedRequest{Run: "run", Origin: start.Origin}).Start)
	require.Empty(t, f.read(t, &nodev1.FeedRequest{Run: "run", Origin: start.Origin, After: 1}))
	require.Empty(t, f.read(t, &nodev1.FeedRequest{Run: "run"}))
	require.Empty(t, f.head.Segments)
}

func TestAListingIsBoundedByWhatItsResultsExpandTo(t *testing.T) {
	c := newCell()
	w := c.join("a")
	req := &nodev1.CommitRequest{Segment: &nodev1.Segment{Folder: c.Folder()}}
	for i := range uint32(10) {
		req.Entries = append(req.Entries, &nodev1.CommitRequest_Entry{
			Incarnation: w.next.Incarnation, Worker: w.info.Name, Exit: change(uint64(i+1), apiv1.State_exited), Offset: 10 * i, Length: 10, Size: 2 << 20,
		})
	}
	c.apply(&ledgerv1.Command{Commit: req})
	c.State, _ = Restore(testConfig, c.Checkpoint(), c.now)
	require.Equal(t, []string{"segment 0 at 0+20"}, c.feed())
	require.EqualValues(t, 2<<20, w.status(1).Result.Bytes())
}

func TestTheStateKeepsLittleOfAResultOnceItsRecordHasGone(t *testing.T) {
	f := newBusyFeed(testConfig, func(uint64) string { return fmt.Sprint("run-", rand.N(1000)) })
	sizeAfter := func(seconds int) float64 {
		for indexFiles := len(f.head.IndexFiles); seconds > 0 || len(f.head.IndexFiles) == indexFiles; seconds-- {
			indexFiles = len(f.head.IndexFiles)
			f.second(1, 200)
		}
		return float64(len(f.Checkpoint()))
	}
	size, results := sizeAfter(200), f.seq
	require.Less(t, (sizeAfter(800)-size)/float64(f.seq-results), 2.0, "bytes for each result")
}

func TestRunsAreListedAPageAtATimeAndIdleOnesAreBounded(t *testing.T) {
	f := newBusyFeed(testConfig, func(seq uint64) string { return fmt.Sprintf("run-%06d", seq) })
	f.indexFiles = map[uint64][]byte{}
	f.second(60, 2000)
	page := f.ListRuns(&apiv1.ListRunsRequest{Cursor: "run-000007", Limit: 2}).Runs
	require.Equal(t, []string{"run-000008", "run-000009"}, []string{page[0].Name, page[len(page)-1].Name})

	for range 90 {
		f.second(0, 0)
	}
	require.Len(t, f.runs, maxIdleRuns)
	require.Empty(t, f.ListRuns(&apiv1.ListRunsRequest{Run: "run-000001"}).Runs)
	require.Equal(t, []uint64{1}, f.read(t, &nodev1.FeedRequest{Run: "run-000001"}), "its feed is still there")
	require.Zero(t, f.ListRuns(&apiv1.ListRunsRequest{Run: "run-000001", WithKeysKept: true}).GetKeysKeptS(), "so it must not pass for a new run")
}

// BenchmarkADay gives a cell its share of 25,000 results a second for 25 hours of virtual time, which
// takes some minutes. Run it with -benchtime 1x.
func BenchmarkADay(b *testing.B) {
	const cells, perSegment, segmentsPerS = 24, 209, 5
	for name, runOf := range map[string]func(seq uint64) uint64{
		"1000-at-once": func(uint64) uint64 { return rand.Uint64N(1000) },
		// A run's jobs are spread over all the cells, and end over about 80 s.
		"new-run-per-100-jobs": func(seq uint64) uint64 { return (seq*cells + uint64(rand.ExpFloat64()*80*25_000)) / 100 },
	} {
		b.Run(name, func(b *testing.B) {
			heap := func() float64 {
				var stats runtime.MemStats
				runtime.GC()
				runtime.ReadMemStats(&stats)
				return float64(stats.HeapAlloc)
			}
			before := heap()
			f := newBusyFeed(Config{Cells: cells, Retention: 15 * time.Minute, ResultRetention: 24 * time.Hour},
				func(seq uint64) string { return fmt.Sprintf("run-%016x", runOf(seq)*0x9e3779b97f4a7c15) })
			for s := range 25 * 3600 {
				f.second(segmentsPerS, perSegment)
				if s%3600 == 3599 {
					b.Logf("hour %d: %.0f MB", s/3600+1, (heap()-before)/1e6)
				}
			}
			b.ReportMetric((heap()-before)/1e6, "heap-MB")
			b.ReportMetric(float64(len(f.Checkpoint()))/1e6, "checkpoint-MB")
			began := time.Now()
			for i := range 1000 {
				f.Feed(&nodev1.FeedRequest{Run: fmt.Sprint("new-", i)})
			}
			b.ReportMetric(float64(time.Since(began).Microseconds())/1000, "us/first-read")
		})
	}
}

func TestOneEntryExpiresOnlySoMuchOfAFeedThatWasNeverFiled(t *testing.T) {
	const results = 3 * maxDrops
	c := newCell()
	w := c.join("a")
	var seqs []uint64
	for seq := range uint64(results) {
		seqs = append(seqs, seq+1)
	}
	w.ship(1, seqs...)
	c.apply(&ledgerv1.Command{Expire: &ledgerv1.Expire{}})
	c.head.ClockMs += 2 * testConfig.ResultRetention.Milliseconds()

	c.apply(&ledgerv1.Command{Expire: &ledgerv1.Expire{}})
	require.Len(t, c.tail, results-maxDrops)
	c.restart(t)
	require.NotNil(t, c.Feed(&nodev1.FeedRequest{Run: "run"}).Entries[0].Results, "what is left can be read")
	for c.head.MoreToExpire {
		c.apply(&ledgerv1.Command{ExpireMore: true})
	}
	require.Empty(t, c.tail)
}

func TestATailSaysWhereRunsEnd(t *testing.T) {
	c, w := joinWith(change(1, apiv1.State_exited), change(2, apiv1.State_exited))
	w.ship(7, 1, 2)
	req := &nodev1.TailRequest{EndsOf: []string{"run", "new"}, Origin: c.Tail(&nodev1.TailRequest{}).Origin}
	require.Equal(t, []uint64{2, 0}, c.Tail(req).Ends)
}
