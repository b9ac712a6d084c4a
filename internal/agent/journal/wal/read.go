package wal

import (
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/block"
)

const (
	// BatchBytes is the size at which Read stops adding records to a batch.
	BatchBytes = 1 << 20
	// A record of this many events, or of half of BatchBytes, is shipped as it is stored. Merging
	// decodes and encodes it again, while appends wait.
	shippedEvents = 512
	// A record of this many events gains too little from compaction.
	packedEvents = 8 << 10
)

// Batch is consecutive saved events as one block, without the ids that are local.
type Batch struct {
	End   Position
	Block []byte
	// Merged has the events in place of Block, if they come from several records. The caller releases it.
	Merged *Buffer
}

// Note is told of the events, from first to last, that each record gives to a batch. c holds those events, with their
// ids, only if the record is Mixed or has local ids. It is valid only during the call.
type Note func(r *Record, first, last event.Seq, c *event.Columns)

// reaches reports whether the record has so many events, or half of BatchBytes.
func (r *Record) reaches(events int) bool { return r.Count >= events || r.length >= BatchBytes/2 }

// Read returns the next batch after seq, with no event beyond through, where seq < through ≤ Saved. If the event after
// seq cannot be read, the error is a *Damage.
func (l *Log) Read(seq, through event.Seq, note Note) (Batch, error) {
	s := l.From(seq)[0]
	records, err := l.Records(s, seq)
	if err != nil {
		return Batch{}, err
	}
	n, events := 1, records[0].Count
	for ; n < len(records) && !records[0].reaches(shippedEvents) && !records[n].reaches(shippedEvents) && records[n].endOffset()-records[0].offset <= BatchBytes; n++ {
		if events += records[n].Count; events > event.MaxColumnEvents {
			break
		}
	}
	var b Batch
	if n == 1 && records[0].First == seq+1 && records[0].Last() <= through {
		var data []byte
		err = l.blocks(s, records[:1], &data, func(r *Record, body []byte) (bool, error) {
			b, err = wholeRecord(r, body, note)
			return false, err
		})
		return b, err
	}
	w := GetBuffer()
	err = l.blocks(s, records[:n], &w.data, func(r *Record, body []byte) (bool, error) {
		if err := decode(r, body, 0, &w.Decoded); err != nil {
			return false, err
		}
		end := r.End()
		if through < end.Seq {
			w.Decoded.Truncate(int(through - r.First + 1))
			end = Position{through, r.Before.After(r.First, r.Shipped(&w.Decoded).Fingerprints(nil))}
		}
		if seq >= r.First {
			w.Decoded.Drop(int(seq - r.First + 1))
		}
		ids := w.Decoded.IDs
		if r.LocalIDs() {
			w.Decoded.IDs = event.IDs{}
		}
		merged := w.merge()
		if w.Decoded.IDs = ids; !merged {
			return false, nil
		}
		b.End = end
		note(r, max(r.First, seq+1), end.Seq, &w.Decoded)
		return end.Seq < through, nil
	})
	if w.Len() == 0 {
		w.Release()
		return Batch{}, err
	}
	b.Merged = w
	return b, nil
}

// wholeRecord returns the batch of one record, and decodes no more of it than it must.
func wholeRecord(r *Record, body []byte, note Note) (b Batch, err error) {
	b = Batch{End: r.End(), Block: body}
	w := GetBuffer()
	defer w.Release()
	if r.LocalIDs() || r.Mixed() {
		if err := decode(r, body, 0, &w.Decoded); err != nil {
			return b, err
		}
	}
	note(r, r.First, r.Last(), &w.Decoded)
	if r.LocalIDs() && r.Is(FlagIDs) {
		b.Block, err = withoutIDs(r, body)
	}
	return b, err
}

// withoutIDs returns a copy of a record's block that has no ids.
func withoutIDs(r *Record, body []byte) ([]byte, error) {
	w := GetBuffer()
	defer w.Release()
	head := block.BeforeIDs(body, &w.Decoded)
	if head == nil {
		return nil, fmt.Errorf("events %d to %d: %w", r.First, r.Last(), block.ErrMalformed)
	}
	return slices.Concat(head, []byte(block.NoIDs)), nil
}

// Waiting describes the saved events after seq: when the first was saved, and about how many
// bytes they take.
func (l *Log) Waiting(seq event.Seq) (savedAt event.Time, bytes int64, err error) {
	segments := l.From(seq)
	if len(segments) == 0 {
		return event.Unset, 0, nil
	}
	records, err := l.Records(segments[0], seq)
	if err != nil {
		return event.Unset, 0, err
	}
	for _, s := range segments {
		bytes += s.bytes
	}
	return records[0].SavedAt, max(bytes-records[0].offset, 1), nil
}

// SavedBefore returns when the last record was saved that has an event after seq, and at least so many bytes after it.
// It returns Unset if there is none. It reads no file.
func (l *Log) SavedBefore(seq event.Seq, bytes int64) event.Time {
	for _, s := range slices.Backward(l.From(seq)) {
		n := sort.Search(len(s.index), func(i int) bool { return s.bytes-s.index[i].endOffset() < bytes })
		if n > 0 && s.index[n-1].Last() > seq {
			return s.index[n-1].SavedAt
		}
		bytes -= s.bytes
	}
	return event.Unset
}

// WalkFrom is Walk for all the present epoch's records that hold an event after seq.
func (l *Log) WalkFrom(seq event.Seq, visit func(*Record, *event.Columns) error) error {
	for _, s := range l.From(seq) {
		records, err := l.Records(s, seq)
		if err == nil {
			err = l.Walk(s, records, seq, visit)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Probe is what the journal knows about the position after one event.
type Probe struct {
	Sum    event.Sum
	Known  bool    // false inside damaged or trimmed events
	Damage *Damage // set if the next event cannot be read
}

// Probe examines the position at seq, which must not be beyond Saved.
func (l *Log) Probe(seq event.Seq) (Probe, error) {
	p := Probe{Sum: l.Saved().Sum, Known: true}
	for i, s := range l.From(seq) {
		records, err := l.Records(s, seq)
		if err != nil {
			return p, err
		}
		if i == 0 {
			if err := l.Walk(s, records[:1], seq, func(r *Record, c *event.Columns) error {
				p.examine(s, r, c, seq)
				return nil
			}); err != nil {
				return p, err
			}
			records = records[1:]
		}
		for k := range records {
			if r := &records[k]; p.Damage == nil || !r.IsHole() || p.Damage.To+1 != r.First {
				return p, nil
			}
			p.Damage.To = records[k].Last()
		}
	}
	return p, nil
}

// examine takes the record that holds the event after seq, and its events from there on.
func (p *Probe) examine(s *Segment, r *Record, c *event.Columns, seq event.Seq) {
	if c == nil {
		p.Sum, p.Known = r.Before, r.First == seq+1
		p.Damage = &Damage{File: s.Name(), From: seq + 1, To: r.Last()}
		return
	}
	// The checksum is a sum of terms, so those after seq can be taken off the end.
	p.Sum = r.Sum - event.Sum(0).After(seq+1, r.Shipped(c).Fingerprints(nil))
}

// IsDamage reports whether err says that saved events cannot be read.
func IsDamage(err error) bool {
	_, ok := errors.AsType[*Damage](err)
	return ok
}
