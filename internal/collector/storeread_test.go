package collector

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"slices"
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
	touched atomic.Int32
	// others has the other objects, with the error that each gives at once.
	others map[string]error
}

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
func keepReading(c *collector, extent *nodev1.Extent) *nodev1.ReadResponse {
	for end := time.Now().Add(time.Minute); time.Now().Before(end) && c.ctx.Err() == nil; {
		ctx, cancel := context.WithTimeout(c.ctx, readerPatience)
		resp, err := c.Read(ctx, extent)
		if err == nil {
			cancel()
			return resp
		}
		<-ctx.Done()
		cancel()
	}
	return nil
}

func TestNoErrorOfTheStoreMakesAResultLost(t *testing.T) {
	for name, err := range map[string]error{
		"a bad sector": syscall.EIO, "a server's error": minio.ErrorResponse{StatusCode: http.StatusInternalServerError},
		"a refusal": minio.ErrorResponse{StatusCode: http.StatusForbidden}, "a stale file": syscall.ESTALE,
	} {
		for _, takes := range []time.Duration{0, 13 * time.Second} {
			synctest.Test(t, func(t *testing.T) {
				s := &ailingStore{takes: takes, err: err}
				c, alone := readerOf(t, s), &nodev1.Extent{Segment: ailing.Segment, Offset: 12, Length: 2, Lengths: []uint32{2}}
				for range 20 {
					got := keepReading(c, ailing)
					require.Equal(t, []byte{1, 1, 0, 0, 1, 1}, got.GetData(), name)
					require.Equal(t, []uint32{1}, got.Unreadable, name)
					require.Nil(t, keepReading(c, alone), name)
				}
				began := time.Now()
				_, err := readOnce(c, alone)
				require.Equal(t, codes.DataLoss, status.Code(err), "so that the feed goes on past %s", name)
				require.LessOrEqual(t, time.Since(began), failingPatience)

				s.mended.Store(true)
				require.Equal(t, []byte{1, 1}, keepReading(c, alone).GetData())
				require.Empty(t, keepReading(c, ailing).Unreadable)
			})
		}
	}
}

func TestABadSectorAmongManyRecordsCostsFewReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &ailingStore{err: syscall.EIO}
		extent := &nodev1.Extent{Segment: ailing.Segment, Length: 4096, Lengths: slices.Repeat([]uint32{1}, 4096)}
		require.Equal(t, []uint32{12}, keepReading(readerOf(t, s), extent).Unreadable)
		require.EqualValues(t, 13, s.touched.Load())
	})
}

func TestAnOutageOfTheWholeStoreMakesNoGaps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		down := errors.New("connection refused")
		_, err := readOnce(readerOf(t, &ailingStore{err: down, others: map[string]error{idPrefix + "id": down}}), ailing)
		require.Equal(t, codes.Unavailable, status.Code(err))
	})
}

func TestAReadThatOutlastsItsReaderIsNotBegunAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &ailingStore{takes: 2*readerPatience + time.Second}
		require.Len(t, keepReading(readerOf(t, s), ailing).GetData(), int(ailing.Length))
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
		require.Equal(t, []byte{1, 1, 1, 1, 1, 1}, keepReading(c, ailing).GetData())
	})
}

func TestAFileThatIsSlowerThanTheTimeoutIsStillRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &ailingStore{takes: readTimeout + 15*time.Second}
		require.Len(t, keepReading(readerOf(t, deafStore{s}), ailing).GetData(), int(ailing.Length))
		require.EqualValues(t, 1, s.touched.Load())
	})
}

func TestTheFirstReaderOfAFailingRecordIsToldAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const takes = time.Second
		c, began := readerOf(t, &ailingStore{err: syscall.EIO, takes: takes}), time.Now()
		_, err := readOnce(c, ailing)
		require.Equal(t, codes.DataLoss, status.Code(err), "so that the feed goes on")
		require.LessOrEqual(t, time.Since(began), takes+failingPatience)
	})
}
