package journal

import (
	"errors"
	"fmt"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/clue"
)

const (
	// BatchBytes is the size at which Read stops adding records to a batch.
	BatchBytes = 1 << 20
	// A record of this many events, or of half of BatchBytes, is shipped as it is stored. Merging
	// decodes and encodes it again, while appends wait.
	shippedEvents = 512
	// And one of this many gains too little from compaction.
	packedEvents = 8 << 10
)

// Batch is a run of saved events as one block, without the ids that are local.
type Batch struct {
	End   Position
	Block []byte

	clues  clue.Set
	unsure []clue.Key // of the events whose records do not say who dated them
}

func (r *record) reaches(events int) bool { return r.count >= events || r.length >= BatchBytes/2 }

// Read returns the next batch after seq, with no event beyond through, where seq < through ≤ Saved.
// If the event after seq cannot be read, the error is a *Damage.
func (l *eventLog) Read(seq, through event.Seq) (Batch, error) {
	s := l.from(seq)[0]
	records, err := l.records(s, seq)
	if err != nil {
		return Batch{}, err
	}
	n, events := 1, records[0].count
	for ; n < len(records) && !records[0].reaches(shippedEvents) && !records[n].reaches(shippedEvents) && records[n].endOffset()-records[0].offset <= BatchBytes; n++ {
		if events += records[n].count; events > event.MaxColumnEvents {
			break
		}
	}
	var b Batch
	if n == 1 && records[0].first == seq+1 && records[0].last() <= through {
		var data []byte
		err = l.blocks(s, records[:1], &data, func(r *record, body []byte) (bool, error) {
			b, err = wholeRecord(r, body)
			return false, err
		})
		return b, err
	}
	w := getScratch()
	defer w.release()
	err = l.blocks(s, records[:n], &w.data, func(r *record, body []byte) (bool, error) {
		if err := decode(r, body, 0, &w.decoded); err != nil {
			return false, err
		}
		end := r.end()
		if through < end.Seq {
			w.decoded.Truncate(int(through - r.first + 1))
			end = Position{through, r.before.After(r.first, r.shipped(&w.decoded).Fingerprints(nil))}
		}
		if seq >= r.first {
			w.decoded.Drop(int(seq - r.first + 1))
		}
		ids := w.decoded.IDs
		if r.localIDs() {
			w.decoded.IDs = event.IDs{}
		}
		merged := w.merge()
		if w.decoded.IDs = ids; !merged {
			return false, nil
		}
		b.End = end
		b.addClues(r, max(r.first, seq+1), &w.decoded)
		return end.Seq < through, nil
	})
	if w.Len() == 0 {
		return Batch{}, err
	}
	b.Block = block.Append(nil, &w.Columns)
	return b, nil
}

// wholeRecord returns the batch of one record, and decodes no more of it than it must.
func wholeRecord(r *record, body []byte) (b Batch, err error) {
	b = Batch{End: r.end(), Block: body}
	w := getScratch()
	defer w.release()
	if r.localIDs() || r.mixed() {
		if err := decode(r, body, 0, &w.decoded); err != nil {
			return b, err
		}
	}
	if b.addClues(r, r.first, &w.decoded); r.localIDs() && r.is(flagIDs) {
		b.Block, err = withoutIDs(r, body)
	}
	return b, err
}

// withoutIDs returns a copy of a record's block that has no ids.
func withoutIDs(r *record, body []byte) ([]byte, error) {
	w := getScratch()
	defer w.release()
	head := block.BeforeIDs(body, &w.decoded)
	if head == nil {
		return nil, fmt.Errorf("events %d to %d: %w", r.first, r.last(), block.ErrMalformed)
	}
	return slices.Concat(head, []byte(block.NoIDs)), nil
}

// Waiting describes the saved events after seq: when the first was saved, and about how many
// bytes they take.
func (l *eventLog) Waiting(seq event.Seq) (savedAt event.Time, bytes int64, err error) {
	segments := l.from(seq)
	if len(segments) == 0 {
		return event.Unset, 0, nil
	}
	records, err := l.records(segments[0], seq)
	if err != nil {
		return event.Unset, 0, err
	}
	for _, s := range segments {
		bytes += s.bytes
	}
	return records[0].savedAt, max(bytes-records[0].offset, 1), nil
}

// Walk calls visit with each run of saved events after seq, in order. The
// columns are nil for count events that cannot be read, and valid only during the call.
func (l *eventLog) Walk(seq event.Seq, visit func(first event.Seq, count int, c *event.Columns) error) error {
	return l.walkFrom(seq, func(r *record, c *event.Columns) error {
		first := max(r.first, seq+1)
		return visit(first, int(r.last()-first+1), c)
	})
}

func (l *eventLog) walkFrom(seq event.Seq, visit func(*record, *event.Columns) error) error {
	for _, s := range l.from(seq) {
		records, err := l.records(s, seq)
		if err == nil {
			err = l.walk(s, records, seq, visit)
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
func (l *eventLog) Probe(seq event.Seq) (Probe, error) {
	p := Probe{Sum: l.Saved().Sum, Known: true}
	for i, s := range l.from(seq) {
		records, err := l.records(s, seq)
		if err != nil {
			return p, err
		}
		if i == 0 {
			if err := l.walk(s, records[:1], seq, func(r *record, c *event.Columns) error {
				p.examine(s, r, c, seq)
				return nil
			}); err != nil {
				return p, err
			}
			records = records[1:]
		}
		for k := range records {
			if r := &records[k]; p.Damage == nil || !r.is(flagHole) || p.Damage.To+1 != r.first {
				return p, nil
			}
			p.Damage.To = records[k].last()
		}
	}
	return p, nil
}

// examine takes the record that holds the event after seq, and its events from there on.
func (p *Probe) examine(s *segment, r *record, c *event.Columns, seq event.Seq) {
	if c == nil {
		p.Sum, p.Known = r.before, r.first == seq+1
		p.Damage = &Damage{File: s.name(), From: seq + 1, To: r.last()}
		return
	}
	// The checksum is a sum of terms, so those after seq can be taken off the end.
	p.Sum = r.sum - event.Sum(0).After(seq+1, r.shipped(c).Fingerprints(nil))
}

// IsDamage reports whether err says that saved events cannot be read.
func IsDamage(err error) bool {
	_, ok := errors.AsType[*Damage](err)
	return ok
}
