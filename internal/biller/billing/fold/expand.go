package fold

import (
	"errors"
	"math"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/format/varint"
)

// Past has the names and terms of a producer's abridged events, for the links of later ones. It takes four bytes
// for each event, and about 80 for each sandbox. The zero value is ready.
type Past struct{ runs []*run }

// run is some consecutive events in one leg.
type run struct {
	start, end event.Time // of that
	first      event.Seq
	at         []uint32 // for each event, one more than where its entry is in text, or 0
	text       []byte   // entries, each of which is a name text and a terms text
}

// Forget lets go of the legs that have ended by a time.
func (p *Past) Forget(t event.Time) {
	p.runs = slices.DeleteFunc(p.runs, func(r *run) bool { return r.end <= t })
}

func (r *run) has(t event.Time) bool { return r.start <= t && t < r.end }

// runFor returns the run that an event is to be added to.
func (p *Past) runFor(seq event.Seq, t event.Time, grid *Grid) *run {
	const mostText = math.MaxUint32 / 2
	if n := len(p.runs); n > 0 {
		if last := p.runs[n-1]; last.has(t) && last.first+event.Seq(len(last.at)) == seq && len(last.text) < mostText {
			return last
		}
	}
	r := &run{first: seq}
	r.start, r.end = grid.LegAt(t)
	p.runs = append(p.runs, r)
	return r
}

// find returns the run that has an event's entry, and one more than where that is. It returns 0 for that if there is none.
func (p *Past) find(seq event.Seq) (*run, uint32) {
	for _, r := range slices.Backward(p.runs) {
		if i := seq - r.first; i < event.Seq(len(r.at)) && r.at[i] != 0 {
			return r, r.at[i]
		}
	}
	return nil, 0
}

func (r *run) entry(at uint32) (name, terms []byte) {
	entry := varint.NewReader(r.text[at-1:])
	return entry.Sized(), entry.Sized()
}

func (r *run) add(name, terms []byte) uint32 {
	at := uint32(len(r.text)) + 1
	r.text = varint.AppendSized(varint.AppendSized(r.text, name), terms)
	return at
}

// NoTenant is the tenant of the usage events in an abridged batch. No event that was saved has it.
const NoTenant = ""

var (
	errMalformed = errors.New("it is malformed")
	errDangling  = errors.New("an event links to one that the transcript lacks")
	someMeters   = []string{"any"}
)

// expander is a worker's memory for the events of one abridged batch.
type expander struct {
	event.Columns
	names []byte
}

// expand decodes an abridged batch, and adds it to its Past. The result is valid until the next call. An event before from
// may link to one that is gone, and then stands as a usage event: nothing of its sandbox has been folded before it.
func (x *expander) expand(batch *Batch, grid *Grid, from event.Time) (*event.Columns, error) {
	x.Reset()
	x.names = x.names[:0]
	r, blank := varint.NewReader(batch.Abridged), -1
	x.readMoves(&r, batch.Encoded.Events)
	var t event.Time
	var to *run
	for seq := batch.FirstSeq; r.Len() > 0 && r.Check(x.Len() < event.MaxColumnEvents); seq++ {
		head := r.Uint()
		if t += event.Time(r.Int()); !r.Check(0 <= t && t <= event.MaxTime) {
			break
		}
		if to == nil || !to.has(t) {
			to = batch.Past.runFor(seq, t, grid)
		}
		kind, at := event.Usage, uint32(0)
		if head != 0 {
			if kind, at = x.readEvent(&r, batch.Past, to, seq, head); at == 0 && t >= from && !r.Bad() {
				return nil, errDangling
			}
		}
		ref := len(x.Shapes) - 1
		if at == 0 {
			if blank < 0 {
				blank = len(x.Shapes)
				x.Shapes = append(x.Shapes, event.Shape{Tenant: NoTenant})
			}
			kind, ref = event.Usage, blank
		}
		x.Times, x.Types, x.Refs, to.at = append(x.Times, t), append(x.Types, kind), append(x.Refs, uint16(ref)), append(to.at, at)
	}
	if !r.Done() || x.Len() != batch.Encoded.Events {
		return nil, errMalformed
	}
	return &x.Columns, nil
}

func (x *expander) readMoves(r *varint.Reader, events int) {
	var m event.Move
	for i := range r.UpTo(min(events, r.Len())) {
		step, flags := r.UpTo(events), r.UpTo(movedByClock|movedGuessed)
		m = event.Move{Index: m.Index + step, Reported: m.Reported + event.Time(r.Int()), ClockFault: flags&movedByClock != 0, Guessed: flags&movedGuessed != 0}
		r.Check(m.Index < events && (step > 0 || i == 0))
		x.Moves = append(x.Moves, m)
	}
}

// readEvent reads what follows an event's time, and adds its shape. It returns one more than where the
// event's entry is in a run. That is 0, and there is no shape, if the event's link leads nowhere.
func (x *expander) readEvent(r *varint.Reader, past *Past, to *run, seq event.Seq, head uint64) (kind event.Type, at uint32) {
	repeats := head&repeatHead != 0
	kind, link := event.Renew, head>>1
	if !repeats {
		kind, link = event.Type(head%(1<<linkShift)>>typeShift), head>>linkShift
	}
	var name, terms []byte
	if !r.Check(kind.Valid()) {
		return kind, 0
	} else if link == 0 {
		ahead := *r
		ahead.Sized()
		ahead.Sized()
		name = r.Take(r.Len() - ahead.Len())
	} else if linked, where := past.find(seq - event.Seq(link)); where != 0 {
		if name, terms = linked.entry(where); linked == to && repeats {
			at = where
		}
	}
	var shape event.Shape
	var label string
	extras := 0
	if !repeats {
		terms = r.Sized()
		extras, label = readExtras(r, &shape)
	}
	if name == nil || r.Bad() {
		return kind, 0
	}
	if at == 0 {
		at = to.add(name, terms)
	}
	if extras&extraAssumed != 0 {
		x.LabelPool = append(x.LabelPool, event.Label{Name: event.AssumedLabel, Text: label})
		shape.Labels = x.LabelPool[len(x.LabelPool)-1:]
	}
	if extras&extraMeters != 0 {
		x.Amounts = append(x.Amounts, 0)
		shape.Meters = someMeters
	}
	r.Check(x.readName(name, &shape) && x.readTerms(terms, &shape))
	x.Shapes = append(x.Shapes, shape)
	return kind, at
}

func readExtras(r *varint.Reader, s *event.Shape) (extras int, assumed string) {
	extras = r.UpTo(2*extraAssumed - 1)
	s.Note = event.NoteKind(extras & extraNote)
	if extras&extraChange != 0 {
		s.Change = ident.Borrow(r.Sized())
	}
	if extras&extraDown != 0 {
		s.Down = event.Time(r.Int())
	}
	if extras&extraAssumed != 0 {
		assumed = ident.Borrow(r.Sized())
	}
	return extras, assumed
}

func (x *expander) readName(name []byte, s *event.Shape) bool {
	r := varint.NewReader(name)
	for _, text := range []*string{&s.Sandbox, &s.Tenant} {
		at := len(x.names)
		x.names = event.UnpackID(x.names, r.Sized())
		*text = ident.Borrow(x.names[at:])
	}
	return r.Done()
}

func (x *expander) readTerms(terms []byte, s *event.Shape) bool {
	r := varint.NewReader(terms)
	given := r.UpTo((len(builtInSizes)+1)<<builtInShift - 1)
	if s.Tracked = given&termsTracked != 0; s.Tracked {
		s.Boot = event.Boot(ident.Borrow(r.Sized()))
	}
	if at := len(x.LabelPool); given&termsDimensions != 0 {
		for range r.UpTo(event.MaxDimensions) {
			x.LabelPool = append(x.LabelPool, event.Label{Name: ident.Borrow(r.Sized()), Text: ident.Borrow(r.Sized())})
		}
		s.Dimensions = notNil(x.LabelPool[at:])
	}
	if at := len(x.SizePool); given&termsSizes != 0 {
		for range r.UpTo(event.MaxSizes) {
			x.SizePool = append(x.SizePool, event.Value{Name: ident.Borrow(r.Sized()), Amount: r.Int()})
		}
		s.MoreSizes = notNil(x.SizePool[at:])
	}
	at := len(x.SizePool)
	for range given >> builtInShift {
		x.SizePool = append(x.SizePool, event.Value{Name: builtInSizes[r.UpTo(len(builtInSizes)-1)], Amount: r.Int()})
	}
	s.Sizes = x.SizePool[at:]
	return r.Done()
}

// notNil returns a set that is not nil, since an empty set differs from none.
func notNil[T any](set []T) []T {
	if set == nil {
		return []T{}
	}
	return set
}
