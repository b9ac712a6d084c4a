package compare

import (
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/format/wire"
)

func (c *Comparison) readFrame(frame *wire.ReadFrame) error {
	var e entry.Entry
	for _, logged := range frame.Entries {
		if err := e.Parse(logged.Entry); err != nil {
			return err
		}
		for i := range e.Landings {
			if l := &e.Landings[i]; l.Count > 0 && string(l.Host) == c.Request.Host {
				if err := c.readLanding(l); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func (c *Comparison) readLanding(l *entry.Landing) error {
	landed, err := fingerprints(l.Block)
	if err != nil {
		return err
	}
	for _, b := range c.branches {
		if b.epoch == l.Epoch {
			b.match(l.FirstSeq, landed)
		}
	}
	for _, s := range c.stretches {
		if event.Epoch(s.Epoch) == l.Epoch {
			if err := c.compareStretch(s, l.FirstSeq-1, landed); err != nil {
				return err
			}
		}
	}
	return nil
}

// compareStretch compares the events that follow seq after in the stretch's epoch.
func (c *Comparison) compareStretch(s *wire.Stretch, after event.Seq, landed []event.Fingerprint) error {
	from, end := event.Seq(s.LandedAfter), after+event.Seq(len(landed))
	if end <= from {
		return nil
	}
	passed := runs.Between(event.Seq(s.After), min(event.Seq(s.After)+(end-from), event.Seq(s.Through)))
	here := passed.Within(c.pending).Without(runs.Between(0, event.Seq(s.After)+max(after, from)-from))
	c.pending = c.pending.Without(passed)
	var equal runs.Ranges
	firstDiffering := c.differ.Before(0)
	err := eachFingerprint(c.j, here, func(seq event.Seq, own event.Fingerprint) {
		landedSeq := seq - event.Seq(s.After) + from
		switch other := landed[landedSeq-after-1]; {
		case other == own:
			equal.Add(seq-1, seq)
		case seq <= firstDiffering:
			firstDiffering, c.usurper = seq, other
		}
	})
	c.equal, c.differ = c.equal.With(equal), c.differ.With(here.Without(equal))
	return err
}

// eachFingerprint visits some readable events as they would be shipped, which may be without their ids.
func eachFingerprint(j *journal.Journal, events runs.Ranges, visit func(event.Seq, event.Fingerprint)) error {
	for _, r := range events {
		for seq := r.After; seq < r.Through; {
			batch, err := j.Read(seq, r.Through)
			if err != nil {
				return err
			}
			prints, err := fingerprints(batch.Block)
			if err != nil {
				return err
			}
			for _, f := range prints {
				seq++
				visit(seq, f)
			}
		}
	}
	return nil
}

func fingerprints(data []byte) ([]event.Fingerprint, error) {
	var columns event.Columns
	if err := block.View(data, &columns); err != nil {
		return nil, err
	}
	return columns.Fingerprints(nil), nil
}
