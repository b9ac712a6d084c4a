package journal

import (
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retryid"
	"github.com/larchpoint/plimsoll/internal/agent/journal/stamp"
	"github.com/larchpoint/plimsoll/internal/agent/journal/wal"
	"github.com/larchpoint/plimsoll/internal/format/clue"
	"github.com/larchpoint/plimsoll/internal/format/runs"
)

// A block lacks two facts that another journal of the host needs, to tell a retry from a new event. One is
// whether a time was the caller's own, which a retry must then repeat. The other is a local id, as two
// events can be alike in all else.

// idFlags returns what the record of a new event says of it.
func (j *Journal) idFlags(given, placed *event.Event, at *stamp.Reading) (f wal.Flags) {
	if j.opt.LocalIDs {
		f = wal.FlagLocalIDs
	}
	switch {
	case given.ID == "":
		return f
	case given.Hold == "" && given.Time == placed.FirstTime():
		return f | wal.FlagOwnTimes
	}
	return f | wal.FlagOtherTimes
}

// secureDating syncs the ids up to a place, as they alone will say who dated the events of a mixed record. If that
// fails, a retry after a power cut may give any time.
func (j *Journal) secureDating(through place) {
	if j.failed == nil {
		_ = j.secureIDs(through)
	}
}

// addClues is a wal.Note.
func (b *Batch) addClues(r *wal.Record, first, last event.Seq, c *event.Columns) {
	if r.Dating() == wal.FlagOwnTimes {
		b.clues.OwnTimes.Add(first-1, last)
	}
	if !r.Mixed() && !r.LocalIDs() || len(c.IDs.Packed) == 0 {
		return
	}
	var id []byte
	for i := range c.Len() {
		if len(c.IDs.At(i)) == 0 {
			continue
		}
		id = c.IDs.AppendText(id[:0], i)
		key := clue.Key{Seq: first + event.Seq(i), Hash: retryid.Key(string(id))}
		if r.LocalIDs() {
			b.clues.Keys = append(b.clues.Keys, key)
		}
		if r.Mixed() {
			b.unsure = append(b.unsure, key)
		}
	}
}

// Clues returns those of a batch of any of the journal's epochs. Where a record does not say who dated an
// event, its id does. If that cannot be read, the event ships all the same, and its retry may give any time.
func (j *Journal) Clues(b Batch) clue.Set {
	var own runs.Ranges
	for _, key := range b.unsure {
		first, known, err := j.ids.FindOwn(key.Hash)
		if err != nil {
			break
		}
		if known && first.Asked != 0 {
			own.Add(key.Seq-1, key.Seq)
		}
	}
	if len(own) > 0 {
		b.clues.OwnTimes = b.clues.OwnTimes.With(own)
	}
	return b.clues
}
