package client

import (
	"errors"
	"sync/atomic"
	"time"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// createGoodFor is far less than a key's retention, and far more than an attempt is waited for.
const createGoodFor = time.Minute

// A clock dates the creates for one scheduler. It is this machine's own until that scheduler refuses a date.
type clock struct{ aheadUs atomic.Int64 }

func (c *clock) date(bytes int) *apiv1.Date {
	return &apiv1.Date{SentUs: time.Now().UnixMicro() + c.aheadUs.Load(), GoodForS: (createGoodFor + timeToSend(bytes)).Seconds()}
}

func (c *clock) learn(err error) {
	if us := apiv1.ErrorOf(err).GetSchedulerTimeUs(); us != 0 {
		c.aheadUs.Store(us - time.Now().UnixMicro())
	}
}

// untilNotOvertaken dates a call that must not undo a later one, and dates it again whenever another has come first.
func untilNotOvertaken(send func(beganUs int64) error) error {
	err := send(time.Now().UnixMicro())
	for e := new(Error); errors.As(err, &e) && e.Kind == ErrConflict && e.schedulerTimeUs != 0; {
		err = send(e.schedulerTimeUs)
	}
	return err
}
