package collector

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swarmbox/swarmbox/internal/async/progress"
	"github.com/swarmbox/swarmbox/internal/results/segment"
	"github.com/swarmbox/swarmbox/internal/store"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// readerPatience is how long a scheduler waits for a read.
const readerPatience = 8 * time.Second

var ailing = &nodev1.Extent{Segment: &nodev1.Segment{Nonce: 1}, Offset: 10, Length: 6, Lengths: []uint32{2, 2, 2}}

// An ailingStore has objects that are all ones. It takes some time to read the byte at offset 12 of one, and then gives an error, if it has any.
type ailingStore struct {
	store.Store
	takes   time.Duration
	err     error
	mended  atomic.Bool
	putErr  error
	touched atomic.Int32
	// others has the other objects, with the error that each gives at once.
	others map[string]error
}

func (s *ailingStore) Find(_ context.Context, _, prefix string) (names []string, err error) {
	for name := range s.others {
		if strings.HasPrefix(name, prefix) {
			names = append(names, name)
		}
	}
	return names, nil
}

func (s *ailingStore) Put(context.Context, string, string, []byte) error { return s.putErr }

func (s *ailingStore) Get(ctx context.Context, _, name string, offset int64, into []byte) error {
	for i := range into {
		into[i] = 1
	}
	if err := s.others[name]; err != nil && !s.mended.Load() {
		return err
	}
	if name != segment.Name(ailing.Segment) || offset > 12 || offset+int64(len(into)) <= 12 || s.mended.Load() {
		return nil
	}
	s.touched.Add(1)
	select {
	case <-time.After(s.takes):
		return s.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// readerOf needs synctest's time.
func readerOf(t *testing.T, s store.Store) *collector {
	c := &collector{Config: Config{Logger: slog.New(slog.DiscardHandler)}, ctx: t.Context(), reads: newReads(), sizes: newSizes(), latest: &nodev1.AnnounceResponse{CellId: "id"}}
	c.store = &guardedStore{Store: s, folder: c.folder(), cellID: c.cellID, foreign: func(error) {}}
	return c
}

// keepReading tries as a scheduler does, for a minute. It returns nil if no read succeeds.
func keepReading(c *collector, extent *nodev1.Extent) []byte {
	for end := time.Now().Add(time.Minute); time.Now().Before(end) && c.ctx.Err() == nil; {
		ctx, cancel := context.WithTimeout(c.ctx, readerPatience)
		resp, err := c.Read(ctx, extent)
		if err == nil {
			cancel()
			return resp.Data
		}
		<-ctx.Done()
		cancel()
	}
	return nil
}

func TestARecordThatKeepsFailingCostsNoOtherAndCanBeMended(t *testing.T) {
	for _, takes := range []time.Duration{0, 13 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			s := &ailingStore{takes: takes, err: syscall.EIO}
			c, began := readerOf(t, s), time.Now()
			require.Equal(t, []byte{1, 1, 0, 0, 1, 1}, keepReading(c, ailing))
			require.GreaterOrEqual(t, time.Since(began), damagedAfter)

			s.mended.Store(true)
			time.Sleep(keptFor + time.Second)
			require.Equal(t, []byte{1, 1, 1, 1, 1, 1}, keepReading(c, ailing))
		})
	}
}

func TestAnOutageIsNotDamage(t *testing.T) {
	for name, s := range map[string]*ailingStore{
		"the store takes no writes either": {err: syscall.EIO, putErr: syscall.EIO},
		"it asks for fewer reads":          {err: errors.New("slow down")},
		"it does not answer":               {takes: time.Hour},
	} {
		synctest.Test(t, func(t *testing.T) { require.Nil(t, keepReading(readerOf(t, s), ailing), name) })
	}
}

// otherSegments are an hour apart.
func otherSegments(sound, failing int) map[string]error {
	others := map[string]error{}
	for i := range sound + failing {
		name := segment.Name(&nodev1.Segment{BornMs: int64(i+1) * time.Hour.Milliseconds()})
		others[name] = nil
		if i >= sound {
			others[name] = syscall.EIO
		}
	}
	return others
}

func TestAnOutageOfPartOfAStoreIsNotDamage(t *testing.T) {
	for _, others := range []map[string]error{otherSegments(20, 2), otherSegments(0, 1), {segment.Name(ailing.Segment): syscall.EIO}} {
		synctest.Test(t, func(t *testing.T) {
			s := &ailingStore{err: syscall.EIO, others: others}
			c := readerOf(t, s)
			require.Nil(t, keepReading(c, ailing))
			s.mended.Store(true)
			require.Equal(t, []byte{1, 1, 1, 1, 1, 1}, keepReading(c, ailing))
		})
	}
}

func TestOneOtherDamagedSegmentIsNoOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &ailingStore{err: syscall.EIO, others: otherSegments(2, 1)}
		require.Equal(t, []byte{1, 1, 0, 0, 1, 1}, keepReading(readerOf(t, s), ailing))
	})
}

func TestARecordThatFailsBrieflyIsNotGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &ailingStore{err: syscall.EIO}
		time.AfterFunc(damagedAfter-time.Second, func() { s.mended.Store(true) })
		require.Equal(t, []byte{1, 1, 1, 1, 1, 1}, keepReading(readerOf(t, s), ailing))
	})
}

func TestAReadThatOutlastsItsReaderIsNotBegunAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &ailingStore{takes: 2*readerPatience + time.Second}
		require.Len(t, keepReading(readerOf(t, s), ailing), int(ailing.Length))
		require.EqualValues(t, 1, s.touched.Load())
	})
}

func TestAnObjectThatHangsLeavesRoomForOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := readerOf(t, &ailingStore{takes: time.Hour})
		for i := range uint32(4 * maxReads) {
			go keepReading(c, &nodev1.Extent{Segment: ailing.Segment, Length: 13 + i})
		}
		synctest.Wait()
		began := time.Now()
		require.NotNil(t, keepReading(c, &nodev1.Extent{Segment: &nodev1.Segment{Nonce: 2}, Length: 1}))
		require.Zero(t, time.Since(began))
	})
}

func TestAServersErrorForOneObjectIsNotDamageUntilItHasOutlastedAReboot(t *testing.T) {
	for _, takes := range []time.Duration{0, 13 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			s := &ailingStore{takes: takes, err: minio.ErrorResponse{StatusCode: http.StatusInternalServerError}, others: otherSegments(20, 0)}
			c := readerOf(t, s)
			for began := time.Now(); time.Since(began) < serverErrorsFor-2*time.Minute; {
				require.Nil(t, keepReading(c, ailing))
			}
			began := time.Now()
			_, err := c.Read(t.Context(), ailing)
			require.Equal(t, codes.DataLoss, status.Code(err), "so that the feed goes on")
			require.LessOrEqual(t, time.Since(began), failingPatience)

			time.Sleep(3 * time.Minute)
			require.Equal(t, []byte{1, 1, 0, 0, 1, 1}, keepReading(c, ailing))
		})
	}
}

func TestEveryFeedGoesOnPastAnObjectThatManyRunsShare(t *testing.T) {
	for name, s := range map[string]*ailingStore{
		"it fails slowly": {takes: 13 * time.Second, err: minio.ErrorResponse{StatusCode: http.StatusInternalServerError}},
		"it hangs":        {takes: time.Hour},
	} {
		synctest.Test(t, func(t *testing.T) {
			c := readerOf(t, s)
			const runs = 100
			var toldToGoOn atomic.Int32
			var group sync.WaitGroup
			for i := range uint32(runs) {
				group.Go(func() {
					told := sync.OnceFunc(func() { toldToGoOn.Add(1) })
					for end := time.Now().Add(40 * time.Second); time.Now().Before(end); time.Sleep(2 * time.Second) {
						ctx, cancel := context.WithTimeout(c.ctx, readerPatience)
						_, err := c.Read(ctx, &nodev1.Extent{Segment: ailing.Segment, Length: 13 + i})
						if status.Code(err) == codes.DataLoss && ctx.Err() == nil {
							told()
						}
						cancel()
					}
				})
			}
			group.Wait()
			require.EqualValues(t, runs, toldToGoOn.Load(), name)
		})
	}
}

func TestOnlyAnExtentsOwnServerErrorsCountTowardsDamage(t *testing.T) {
	serverError := minio.ErrorResponse{StatusCode: http.StatusInternalServerError}
	own, other := extentKey{"object", 0, 1}, extentKey{"object", 1, 1}
	for name, before := range map[string]func(*failures){
		"it hung":               func(fs *failures) { fs.note(own, progress.ErrStalled) },
		"another extent failed": func(fs *failures) { fs.note(other, serverError) },
	} {
		synctest.Test(t, func(t *testing.T) {
			var fs failures
			for began := time.Now(); time.Since(began) <= serverErrorsFor; time.Sleep(time.Minute) {
				before(&fs)
			}
			require.Zero(t, fs.note(own, serverError), name)
			time.Sleep(time.Minute)
			require.Equal(t, time.Minute, fs.note(own, serverError), name)
		})
	}
}

// A deafStore is like a filesystem, in that no context ends its reads.
type deafStore struct{ store.Store }

func (s deafStore) Get(ctx context.Context, folder, name string, offset int64, into []byte) error {
	return s.Store.Get(context.WithoutCancel(ctx), folder, name, offset, into)
}

func readOnce(c *collector, extent *nodev1.Extent) ([]byte, error) {
	ctx, cancel := context.WithTimeout(c.ctx, readerPatience)
	defer cancel()
	resp, err := c.Read(ctx, extent)
	return resp.GetData(), err
}

func TestAFileThatHangsIsPassedOverAndTakesFewThreads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const hangsFor = 20 * time.Minute
		s := &ailingStore{takes: hangsFor}
		c, began := readerOf(t, deafStore{s}), time.Now()
		var group sync.WaitGroup
		for i := range uint32(2 * maxReads) {
			group.Go(func() {
				for time.Since(began) < hangsFor-time.Minute {
					askedAfter := time.Since(began)
					_, err := readOnce(c, &nodev1.Extent{Segment: ailing.Segment, Length: 13 + i})
					if askedAfter > readTimeout {
						assert.Equal(t, codes.DataLoss, status.Code(err), "so that the feed goes on")
					}
					time.Sleep(10 * time.Second)
				}
			})
		}
		group.Wait()
		require.LessOrEqual(t, int(s.touched.Load()), maxReadsOfObject+maxBackgroundBytes/minBackgroundBytes)
		s.mended.Store(true)
		time.Sleep(hangsFor)
		require.Equal(t, []byte{1, 1, 1, 1, 1, 1}, keepReading(c, ailing))
	})
}

func TestAFileThatIsSlowerThanTheTimeoutIsStillRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &ailingStore{takes: readTimeout + 15*time.Second}
		require.Len(t, keepReading(readerOf(t, deafStore{s}), ailing), int(ailing.Length))
		require.EqualValues(t, 1, s.touched.Load())
	})
}

func TestAReaderThatComesSeldomHearsOfDamage(t *testing.T) {
	serverError := minio.ErrorResponse{StatusCode: http.StatusInternalServerError}
	for _, tc := range []struct {
		err          error
		takes, every time.Duration
		visits       int
	}{
		{syscall.EIO, 0, time.Minute, 2},
		{syscall.EIO, 13 * time.Second, time.Hour, 2},
		{serverError, 0, time.Minute, 12},
		{serverError, 13 * time.Second, time.Hour, 12},
	} {
		synctest.Test(t, func(t *testing.T) {
			c := readerOf(t, &ailingStore{err: tc.err, takes: tc.takes})
			for range tc.visits - 1 {
				_, err := readOnce(c, ailing)
				require.Error(t, err)
				time.Sleep(tc.every)
			}
			data, _ := readOnce(c, ailing)
			require.Equal(t, []byte{1, 1, 0, 0, 1, 1}, data, "%+v", tc)
		})
	}
}

func TestAnOldVerdictIsNotRepeatedOnceSomethingHasChanged(t *testing.T) {
	for name, change := range map[string]func(*ailingStore){
		"the object is mended":      func(s *ailingStore) { s.mended.Store(true) },
		"the store takes no writes": func(s *ailingStore) { s.putErr = syscall.EIO },
		"it fails other objects":    func(s *ailingStore) { s.others = otherSegments(20, 2) },
		"it fails in another way":   func(s *ailingStore) { s.err = errors.New("slow down") },
	} {
		synctest.Test(t, func(t *testing.T) {
			s := &ailingStore{err: syscall.EIO}
			c := readerOf(t, s)
			_, err := readOnce(c, ailing)
			require.Error(t, err)
			time.Sleep(time.Minute)
			synctest.Wait()
			change(s)
			data, _ := readOnce(c, ailing)
			require.NotContains(t, data, byte(0), name)
		})
	}
}

func TestAnOldVerdictIsNotRepeatedOfARecordThatIsBackAndSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &ailingStore{err: syscall.EIO}
		c := readerOf(t, s)
		_, err := readOnce(c, ailing)
		require.Error(t, err)
		time.Sleep(time.Hour)
		synctest.Wait()
		s.err, s.takes = nil, recheckPatience+time.Second
		require.Equal(t, []byte{1, 1, 1, 1, 1, 1}, keepReading(c, ailing))
	})
}

// A widelyAilingStore treats so many of its object's first bytes as it does the one at offset 12, and no others.
type widelyAilingStore struct {
	*ailingStore
	bytes int64
}

func (s widelyAilingStore) Get(ctx context.Context, folder, name string, offset int64, into []byte) error {
	if offset < s.bytes {
		return s.ailingStore.Get(ctx, folder, name, 12, into)
	}
	return s.ailingStore.Get(ctx, folder, name, 13, into)
}

func TestManyRecordsThatEachFailQuicklyDoNotPassForSlowOnes(t *testing.T) {
	const records = 10 * maxReadsOfObject
	extent := &nodev1.Extent{Segment: ailing.Segment, Length: records, Lengths: slices.Repeat([]uint32{1}, records)}
	for isBack, want := range map[bool]byte{false: 0, true: 1} {
		synctest.Test(t, func(t *testing.T) {
			s := &ailingStore{err: syscall.EIO, takes: recheckPatience / 3, others: otherSegments(20, 0)}
			c := readerOf(t, widelyAilingStore{s, records})
			_, err := readOnce(c, extent)
			require.Error(t, err)
			time.Sleep(time.Hour)
			synctest.Wait()
			if isBack {
				s.err, s.takes = nil, recheckPatience+time.Second
			}
			data, _ := readOnce(c, extent)
			require.Equal(t, slices.Repeat([]byte{want}, records), data)
		})
	}
}

func TestAnOldVerdictIsNotRepeatedOfAStretchOfRecordsThatIsBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const records = 10 * maxReadsOfObject
		extent := &nodev1.Extent{Segment: ailing.Segment, Length: records, Lengths: slices.Repeat([]uint32{1}, records)}
		s := &widelyAilingStore{&ailingStore{err: syscall.EIO, takes: recheckPatience / 3, others: otherSegments(20, 0)}, records}
		c := readerOf(t, s)
		_, err := readOnce(c, extent)
		require.Error(t, err)
		time.Sleep(time.Hour)
		synctest.Wait()
		s.bytes = records / 2
		require.Equal(t, append(make([]byte, records/2), slices.Repeat([]byte{1}, records/2)...), keepReading(c, extent))
	})
}

// One bad sector can hold many small results, and a read of a file cannot be cancelled.
func TestAReaderThatComesSeldomHearsOfManyRecordsThatFailSlowly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const damaged = maxReadsOfObject
		extent := &nodev1.Extent{Segment: ailing.Segment, Length: damaged + 1, Lengths: slices.Repeat([]uint32{1}, damaged+1)}
		s := &ailingStore{err: syscall.EIO, takes: 13 * time.Second, others: otherSegments(20, 0)}
		c := readerOf(t, deafStore{widelyAilingStore{s, damaged}})
		_, err := readOnce(c, extent)
		require.Error(t, err)
		time.Sleep(time.Hour)
		data, _ := readOnce(c, extent)
		time.Sleep(time.Hour) // for the reads that were left behind
		require.Equal(t, append(make([]byte, damaged), 1), data)
	})
}

// A twiceAilingStore also fails the byte at offset 14, until it is healed.
type twiceAilingStore struct {
	*ailingStore
	healed atomic.Bool
}

func (s *twiceAilingStore) Get(ctx context.Context, folder, name string, offset int64, into []byte) error {
	if offset == 14 && !s.healed.Load() {
		return syscall.EIO
	}
	return s.ailingStore.Get(ctx, folder, name, offset, into)
}

func TestAnOldVerdictIsCheckedForEachOfItsRecords(t *testing.T) {
	for _, takes := range []time.Duration{0, 13 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			s := &twiceAilingStore{ailingStore: &ailingStore{err: syscall.EIO, takes: takes}}
			c := readerOf(t, s)
			_, err := readOnce(c, ailing)
			require.Error(t, err)
			time.Sleep(time.Hour)
			s.healed.Store(true)
			require.Equal(t, []byte{1, 1, 0, 0, 1, 1}, keepReading(c, ailing))
		})
	}
}

func TestTheFirstReaderOfABadSectorIsToldAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, began := readerOf(t, &ailingStore{err: syscall.EIO}), time.Now()
		_, err := readOnce(c, ailing)
		require.Equal(t, codes.DataLoss, status.Code(err), "so that the feed goes on")
		require.LessOrEqual(t, time.Since(began), failingPatience)
	})
}

// A slowlyMendedStore is as slow to give its object back as it was to fail it.
type slowlyMendedStore struct {
	*ailingStore
	back atomic.Bool
}

func (s *slowlyMendedStore) Get(ctx context.Context, folder, name string, offset int64, into []byte) error {
	err := s.ailingStore.Get(ctx, folder, name, offset, into)
	if s.back.Load() && err == s.err {
		return nil
	}
	return err
}

func TestAnOldVerdictIsNotRepeatedOfARecordThatFailedSlowlyAndIsBackAsSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &slowlyMendedStore{ailingStore: &ailingStore{err: syscall.EIO, takes: 13 * time.Second}}
		c := readerOf(t, s)
		_, err := readOnce(c, ailing)
		require.Error(t, err)
		time.Sleep(time.Hour)
		s.back.Store(true)
		time.Sleep(2 * time.Minute)
		require.Equal(t, []byte{1, 1, 1, 1, 1, 1}, keepReading(c, ailing))
	})
}
