package traffic

import (
	"fmt"
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// An Outcome is what became of every create, and what that took.
type Outcome struct {
	Jobs
	Offers, Dials int
	// Messages counts those of the create path, dials included, in each second.
	Messages []int
	// Fenced counts the workers that lost their leases.
	Fenced         int
	PeakLive, live int64
}

func (w *world) countMessage() {
	if second := int(w.now / time.Second); w.now >= 0 {
		w.Messages = append(w.Messages, make([]int, max(0, second+1-len(w.Messages)))...)
		w.Messages[second]++
	}
}

// MessagesEach divides the messages of some whole seconds among the creates that were first sent in them.
func (o *Outcome) MessagesEach(from, until time.Duration) float64 {
	sum := 0
	for _, count := range o.Messages[from/time.Second : until/time.Second] {
		sum += count
	}
	return float64(sum) / float64(len(o.Sent(from, until)))
}

// A Job is one key.
type Job struct {
	Size, Home                    int
	SentAt, AnsweredAt, StartedAt time.Duration
	// Code is of the last answer, and Errors counts those after which the client sent it again.
	Code                     apiv1.Error_Code
	Errors, Attempts, Starts int
	// Host is where it ran, and FirstHost where it was first offered.
	Host, FirstHost int

	key    sandbox.Key
	votes  [seats]*nodev1.Binding
	logged *nodev1.Binding
}

func (j *Job) offeredTo(host int) {
	j.Attempts++
	if j.Attempts == 1 {
		j.FirstHost = host
	}
}

// Accepted reports whether the client got a sandbox.
func (j *Job) Accepted() bool { return j.AnsweredAt > 0 && j.Code == apiv1.Error_code_unspecified }

// Logged reports whether the ledger was asked to decide its key.
func (j *Job) Logged() bool { return j.logged != nil }

// Refused reports whether its last answer was a refusal.
func (j *Job) Refused() bool { return j.Code == apiv1.Error_refused }

// Jobs are in the order that they were sent.
type Jobs []*Job

// Where returns those that match.
func (jobs Jobs) Where(match func(*Job) bool) Jobs {
	return slices.DeleteFunc(slices.Clone(jobs), func(j *Job) bool { return !match(j) })
}

// Sent returns those that were first sent from one time until another.
func (jobs Jobs) Sent(from, until time.Duration) Jobs {
	return jobs.Where(func(j *Job) bool { return j.SentAt >= from && j.SentAt < until })
}

// Share returns the part of the jobs that match.
func (jobs Jobs) Share(match func(*Job) bool) float64 {
	return float64(len(jobs.Where(match))) / float64(len(jobs))
}

// StartedPerS is the rate of starts from one time until another.
func (jobs Jobs) StartedPerS(from, until time.Duration) float64 {
	started := jobs.Where(func(j *Job) bool { return j.Starts > 0 && j.StartedAt >= from && j.StartedAt < until })
	return float64(len(started)) / (until - from).Seconds()
}

// ToAnswer is a percentile of the time to the last answer.
func (jobs Jobs) ToAnswer(percent int) time.Duration {
	return jobs.percentile(percent, func(j *Job) time.Duration { return j.AnsweredAt })
}

// ToStart is a percentile of the time until those that were accepted were running.
func (jobs Jobs) ToStart(percent int) time.Duration {
	return jobs.Where((*Job).Accepted).percentile(percent, func(j *Job) time.Duration { return j.StartedAt })
}

// percentile counts what never happened as taking an hour.
func (jobs Jobs) percentile(percent int, at func(*Job) time.Duration) time.Duration {
	times := []time.Duration{0}
	for _, j := range jobs {
		if at(j) == 0 {
			times = append(times, time.Hour)
		} else {
			times = append(times, at(j)-j.SentAt)
		}
	}
	slices.Sort(times)
	return times[(len(times)-1)*percent/100]
}

// AttemptsEach is how many workers an accepted create was offered to.
func (jobs Jobs) AttemptsEach() float64 {
	accepted, attempts := jobs.Where((*Job).Accepted), 0
	for _, j := range accepted {
		attempts += j.Attempts
	}
	return float64(attempts) / float64(len(accepted))
}

// PerAccepted divides a count among the accepted creates.
func (o *Outcome) PerAccepted(count int) float64 {
	return float64(count) / float64(len(o.Where((*Job).Accepted)))
}

func (o *Outcome) String() string {
	ms := func(d time.Duration) int64 { return d.Milliseconds() }
	return fmt.Sprintf("%d sent, %.4f accepted; each: %.2f attempts, %.2f offers, %.3f dials; p99 ms: accept %d, refuse %d, running %d; %d peak live, %d fenced",
		len(o.Jobs), o.Share((*Job).Accepted), o.AttemptsEach(), o.PerAccepted(o.Offers), o.PerAccepted(o.Dials),
		ms(o.Where((*Job).Accepted).ToAnswer(99)), ms(o.Where((*Job).Refused).ToAnswer(99)), ms(o.ToStart(99)), o.PeakLive, o.Fenced)
}
