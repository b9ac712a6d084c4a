package intake

import (
	"cmp"
	"fmt"
	"math"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/store/checked"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

const (
	// longestGeneration trades bytes against the log that a new reader must go through first, and that retention keeps for that reader.
	// See journal/1700-hosts-number-their-sandboxes.md.
	longestGeneration = 2 * time.Minute
	// generationSlack lets the blocks that are on their way land, after their hosts should have ended their generations.
	generationSlack = 3 * time.Second
	// A store that is smaller takes no numbered blocks. Retention places a lookback only to the second, and a second of backlog could fill it.
	leastNumberingStore = 1 << 30
	// A lap is this part of the store.
	lapsInStore = 8
)

// lap measures the log in bytes. No generation outlasts the lap after the one in which it began, so that a lookback
// cannot fill the store, however fast a backlog lands.
type lap struct {
	bytes           int64
	began, previous event.Time
}

// advance begins a lap, if the present one has the size.
func (l *lap) advance(size int64, now event.Time) {
	if l.began == event.Unset || l.bytes >= size {
		*l = lap{began: now, previous: l.began}
	}
}

// life is how long a generation can last at the present rate, with a margin.
func (l *lap) life(now event.Time) time.Duration {
	if l.previous == event.Unset {
		return longestGeneration
	}
	return max(l.began.Sub(l.previous), now.Sub(l.began)) * 3 / 4
}

// SetCapacity tells how many bytes the store can hold. Until then it counts as boundless.
func (c *Core) SetCapacity(bytes int64) { c.capacity = max(bytes, 1) }

// generationLife is how long hosts may number their sandboxes in one generation. It is zero if they may not.
func (c *Core) generationLife() time.Duration {
	if c.applied.Level() < cell.FourthLevel || cmp.Or(c.capacity, leastNumberingStore) < leastNumberingStore {
		return 0
	}
	return min(longestGeneration, cmp.Or(c.cfg.RetainMin, c.cfg.Retain)/4)
}

// generationLifeOf is what a session is told. A store that is short of room must be able to drop its log.
func (c *Core) generationLifeOf(s *Session) time.Duration {
	if c.term.room != ample || c.term.compares(s) {
		return 0
	}
	return min(c.generationLife(), c.term.lap.life(c.term.cellClock))
}

// compares reports whether the leader looks for retries among the events of s, as it does for a host with two journals, and during a recovery.
func (t *leaderTerm) compares(s *Session) bool {
	return t.rivalry.watches[s.head.Host] != nil || t.salvager.ReadsLandings()
}

// checkNumbered refuses a numbered batch that cannot land as it is.
func (t *leaderTerm) checkNumbered(b *checked.Batch, s *Session) error {
	if !b.Numbered() {
		return nil
	}
	if t.compares(s) {
		return fmt.Errorf("the batch at seq %d must be compared with other events: %w", b.FirstSeq, checked.ErrNeedsOrdinary)
	}
	return b.FitsNumbered(t.head, s.head)
}

// endGenerations ends those that their hosts have had time to end.
func (c *Core) endGenerations(now clock.Now) {
	t, life := c.term, c.generationLife()
	if t.room == ample {
		t.ampleAt = now.Boot
	} else if now.Boot-max(t.ampleAt, t.began) > generationSlack {
		life = 0
	}
	t.lap.advance(cmp.Or(c.capacity, math.MaxInt64)/lapsInStore, t.cellClock)
	t.head.EndGenerations(max(t.lap.previous, t.head.Clock().Add(-life-life/8-generationSlack)))
}
