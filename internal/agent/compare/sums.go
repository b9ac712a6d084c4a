package compare

import (
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// compareSums settles what the log no longer has, as far as the ledger's checksums reach.
func (c *Comparison) compareSums() error {
	for _, s := range c.stretches {
		if s.First == nil || s.Last == nil || len(c.unknown().Within(runs.Between(event.Seq(s.After), event.Seq(s.Through)))) == 0 {
			continue
		}
		equal, err := c.vouchedBy(s)
		if err != nil {
			return err
		}
		c.equal = c.equal.With(equal.Within(c.unknown()))
	}
	return nil
}

// vouchedBy returns the events of a stretch that its checksums show to be the journal's own.
func (c *Comparison) vouchedBy(s *wire.Stretch) (runs.Ranges, error) {
	after, through := event.Seq(s.After+s.First.Seq-s.LandedAfter), event.Seq(s.After+s.Last.Seq-s.LandedAfter)
	if through > c.saved {
		return nil, nil
	}
	if s.After == s.LandedAfter { // the journal's own checksum may do, which also covers what it has trimmed
		if probe, err := c.j.Probe(through); err != nil || probe.Known && probe.Sum == event.Sum(s.Last.Sum) {
			return runs.Between(event.Seq(s.After), through), err
		}
	}
	events := runs.Between(after, through)
	if unreadable, err := c.j.Unreadable(after); err != nil || len(unreadable.Within(events)) > 0 {
		c.unsummed = c.unsummed.With(events)
		return nil, err
	}
	sum := event.Sum(s.First.Sum)
	err := eachFingerprint(c.j, events, func(seq event.Seq, f event.Fingerprint) {
		sum = sum.Next(seq-after+event.Seq(s.First.Seq), f)
	})
	if sum != event.Sum(s.Last.Sum) {
		return nil, err
	}
	return events, err
}
