package placing

import (
	"math"
	"os"
	"strconv"
	"time"
)

// This file is an experiment: SWARMBOX_RIVAL picks another controller, and two more variables move the constants.
var (
	rival   = os.Getenv("SWARMBOX_RIVAL")
	target  = time.Duration(knob("SWARMBOX_TARGET_MS", 80)) * time.Millisecond
	company = knob("SWARMBOX_COMPANY", 16)
)

func knob(name string, usual int) int {
	if n, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return n
	}
	return usual
}

type rivals struct {
	limit          float64   // aimd
	dropAt         time.Time // codel
	drops          int
	refusing, owed float64 // dagor
	periodAt       time.Time
	seen           int
}

func (l *lane) rivalWindow() (int, bool) {
	switch rival {
	case "none", "dagor":
		return math.MaxInt32, true
	case "fixed":
		return burst * l.least, true
	case "aimd":
		return l.least + int(l.limit), true
	}
	return 0, false
}

func (l *lane) rivalReply(took time.Duration, creates int) {
	if took > target {
		l.limit *= 0.9
	} else if l.full {
		l.limit += float64(creates)
	}
}

// rivalExcess is how many of the queue's oldest to shed.
func (l *lane) rivalExcess(now time.Time) (excess int) {
	if len(l.queue) == 0 || now.Sub(l.queue[0].cameAt) < target/2 {
		l.dropAt, l.drops = now.Add(standingAfter), 0
	}
	for ; excess < len(l.queue) && now.After(l.dropAt); excess++ {
		l.drops++
		l.dropAt = l.dropAt.Add(time.Duration(float64(standingAfter) / math.Sqrt(float64(l.drops))))
	}
	return excess
}

// rivalAdmits admits 5% fewer after a slow period, and 1% more after a prompt one.
func (l *lane) rivalAdmits(now time.Time) bool {
	if l.seen++; l.seen >= 2000 || now.Sub(l.periodAt) > time.Second {
		if l.seen, l.periodAt = 0, now; l.usual > target {
			l.refusing = 1 - 0.95*(1-l.refusing)
		} else {
			l.refusing = max(0, l.refusing-0.01)
		}
	}
	if l.owed += l.refusing; l.owed >= 1 {
		l.owed--
		return false
	}
	return true
}
