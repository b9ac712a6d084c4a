package actor

import (
	"sync"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/sim/report"
)

// Past maxUnlanded waiting runs of events, a host's next ones are timed with the earlier due time of
// the last one queued, which errs high.
const maxUnlanded = 1 << 16

// landings times a host's events from when they were due until they have landed.
type landings struct {
	histogram *report.Histogram

	mu      sync.Mutex
	epoch   event.Epoch
	seq     event.Seq
	waiting []unlanded
}

// unlanded is count events that were due together, of which the last has this seq.
type unlanded struct {
	epoch event.Epoch
	seq   event.Seq
	due   time.Duration
	count int64
}

func (l *landings) saved(run unlanded, now time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch n := len(l.waiting); {
	case run.epoch == l.epoch && run.seq <= l.seq:
		l.histogram.Record(now-run.due, run.count)
	case n == maxUnlanded:
		l.waiting[n-1] = unlanded{run.epoch, run.seq, l.waiting[n-1].due, l.waiting[n-1].count + run.count}
	default:
		l.waiting = append(l.waiting, run)
	}
}

func (l *landings) landed(epoch event.Epoch, seq event.Seq, now time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.epoch, l.seq = epoch, seq
	for ; len(l.waiting) > 0; l.waiting = l.waiting[1:] {
		// An event of an earlier epoch went through fork recovery, and is not timed.
		if e := l.waiting[0]; e.epoch > epoch || e.epoch == epoch && e.seq > seq {
			break
		} else if e.epoch == epoch {
			l.histogram.Record(now-e.due, e.count)
		}
	}
}
