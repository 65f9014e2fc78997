package scratch

import (
	"os"
	"strconv"
	"sync"
	"time"
)

// ReadQueueTimes returns how long a device has had any request in flight, and the sum of its requests' times.
// They are 0 for a filesystem that is not on one block device.
func ReadQueueTimes(statistics *os.File) (busy, queued time.Duration) {
	const busyMs, queuedMs = 9, 10 // in Documentation/block/stat.rst of Linux
	fields := ReadStatistics(statistics)
	if len(fields) <= queuedMs {
		return 0, 0
	}
	field := func(i int) time.Duration {
		ms, _ := strconv.ParseInt(fields[i], 10, 64)
		return time.Duration(ms) * time.Millisecond
	}
	return field(busyMs), field(queuedMs)
}

// Queues adds up the times of some devices' requests, each for as long as it is a member. Its zero value has none.
type Queues struct {
	mu      sync.Mutex
	members map[*os.File]time.Duration // by their statistics: the last reading
	total   time.Duration
}

func (q *Queues) Add(statistics *os.File) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.members == nil {
		q.members = map[*os.File]time.Duration{}
	}
	_, q.members[statistics] = ReadQueueTimes(statistics)
}

func (q *Queues) Remove(statistics *os.File) {
	q.Queued()
	q.mu.Lock()
	defer q.mu.Unlock()
	delete(q.members, statistics)
}

// Queued never falls.
func (q *Queues) Queued() time.Duration {
	q.mu.Lock()
	defer q.mu.Unlock()
	for statistics, last := range q.members {
		if _, now := ReadQueueTimes(statistics); now > last {
			q.members[statistics], q.total = now, q.total+now-last
		}
	}
	return q.total
}
