package fold

import (
	"encoding/binary"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/varint"
)

// An abridged batch has what later windows need of a batch, once its own windows are closed. It lacks ids, labels and the amounts of
// meters. Its events are at their due times. A plain renew takes about four bytes, since it only links to its sandbox's event before.
//
// A link counts seqs back, so it means the same to every biller. It never leads out of the event's leg; see Grid.LegAt.
// Numbers are varints, a text is a length and bytes, and names are as event.PackID gives them.
//
//	batch  moves | moves × move | any number of: event
//	move   index − that of the move before | clock fault + 2 × guessed | reported time − that of the move before
//	event  head | time − that of the event before | [name] | [terms text | extras]
//	head   2 × link + 1, for a renew with the linked event's terms and no extras; or 0, for a usage event
//	       that has nothing but its time; or else 32 × link + 2 × type. A link of 0 means that a name follows.
//	name   sandbox text | tenant text
//	terms  tracked + 2 × has further sizes + 4 × has dimensions + 8 × built-in sizes | [boot text] |
//	       [count | count × (name text | text)] | [count | count × (name text | amount)] | built-in sizes × (which | amount)
//	extras note + 4 × has meters + 8 × has change + 16 × has down + 32 × assumed | [change text] | [down] | [label text]
const (
	repeatHead = 1
	typeShift  = 1
	linkShift  = 5

	movedByClock, movedGuessed = 1, 2

	termsTracked, termsSizes, termsDimensions, builtInShift = 1, 2, 4, 3

	extraNote, extraMeters, extraChange, extraDown, extraAssumed = 3, 4, 8, 16, 32
)

var builtInSizes = [...]string{event.LeaseMS, event.MemoryMiB, event.VCPUMilli}

// abridging is a producer's part in that.
type abridging struct {
	highest event.Time // of all its events
	// Every event after the seq in barrier has a time from floor on, and before ceiling. A link may lead only to those.
	floor, ceiling event.Time
	barrier        event.Seq
	next           event.Seq // after the last batch that was abridged
}

// wantsAbridged reports whether a batch that is being folded is to be abridged. Once one is, so are the producer's next.
func (w *folder) wantsAbridged(p *producer, batch *Batch) bool {
	p.highest = max(p.highest, batch.Highest)
	return p.highest >= w.AbridgeFrom
}

// admit reports whether the event with a seq and a time may have a link of some length.
func (w *folder) admit(p *producer, seq event.Seq, t event.Time, link uint32) bool {
	if t < p.floor || t >= p.ceiling {
		p.barrier = seq - 1
		if p.floor, p.ceiling = w.config.LegAt(t); w.from <= t {
			p.floor = max(p.floor, w.from)
		} else {
			p.ceiling = min(p.ceiling, w.from)
		}
	}
	return link != 0 && event.Seq(link) < seq-p.barrier
}

// abridge encodes the batch that has just been folded and linked.
func (w *folder) abridge(p *producer, batch *Batch, c *event.Columns) {
	if batch.FirstSeq != p.next {
		p.barrier = batch.FirstSeq - 1
	}
	p.next = batch.FirstSeq + event.Seq(c.Len())
	// A closed window's unresolved entries are found again, and some of them count events.
	counted := len(c.Moves) > 0 && (len(w.closedBefore[p.cell]) > 0 || slices.ContainsFunc(c.Moves, func(m event.Move) bool { return m.Guessed }))
	w.heads = w.heads[:0]
	for i, t := range c.Times {
		ref, kind, link := c.Refs[i], c.Types[i], uint64(w.links[i].Link)
		if !w.admit(p, batch.FirstSeq+event.Seq(i), t, w.links[i].Link) {
			link = 0
		}
		head := link<<linkShift | uint64(kind)<<typeShift
		switch {
		case kind == event.Usage && !counted:
			head = 0
		case link != 0 && !w.changes[i] && w.shapes[ref].marks == 0 && !counted:
			head = link<<1 | repeatHead
		}
		w.heads = append(w.heads, head)
	}
	out, before := appendMoves(w.abridged[:0], c.Moves), event.Time(0)
	for i, head := range w.heads {
		out, before = binary.AppendVarint(binary.AppendUvarint(out, head), int64(c.Times[i]-before)), c.Times[i]
		if head != 0 && head&repeatHead == 0 {
			out = w.appendShape(out, c.Refs[i], c.Types[i], head>>linkShift == 0)
		}
	}
	batch.Abridged, w.abridged = append(w.abridgedRoom.Take(len(out))[:0], out...), out
	if cap(out) > mostKeptText {
		w.abridged = nil
	}
}

func appendMoves(dst []byte, moves []event.Move) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(moves)))
	var last event.Move
	for _, m := range moves {
		dst = append(binary.AppendUvarint(dst, uint64(m.Index-last.Index)), byte(bitIf(m.ClockFault, movedByClock)|bitIf(m.Guessed, movedGuessed)))
		dst, last = binary.AppendVarint(dst, int64(m.Reported-last.Reported)), m
	}
	return dst
}

// abridgedForm is what all shapes of one form have in an abridged batch.
type abridgedForm struct {
	text          []byte // the dimensions and further sizes, and then the label; nil until it is needed
	label         int32  // where that begins
	terms, extras byte   // but for the count of built-in sizes
}

func (w *folder) abridgedFormOf(shape uint16) *abridgedForm {
	f := &w.forms.all[w.shapes[shape].form].abridged
	if f.text != nil {
		return f
	}
	s := w.skimmer.Shape(int(shape))
	assumed := slices.IndexFunc(s.Labels, func(l event.Label) bool { return l.Name == event.AssumedLabel })
	f.terms = byte(bitIf(s.Tracked, termsTracked) | bitIf(s.MoreSizes != nil, termsSizes) | bitIf(s.Dimensions != nil, termsDimensions))
	given := bitIf(len(s.Meters) > 0, extraMeters) | bitIf(s.Change != "", extraChange) | bitIf(s.Down != event.Unset, extraDown) | bitIf(assumed >= 0, extraAssumed)
	f.extras = byte(s.Note) | byte(given)
	w.text = appendSets(w.text[:0], s)
	if f.label = int32(len(w.text)); assumed >= 0 {
		w.text = varint.AppendSized(w.text, s.Labels[assumed].Text)
	}
	f.text = append(w.forms.text.Take(len(w.text) + 1)[:0], w.text...)
	return f
}

func appendSets(dst []byte, s *event.Shape) []byte {
	if s.Dimensions != nil {
		dst = append(dst, byte(len(s.Dimensions)))
		for _, d := range s.Dimensions {
			dst = varint.AppendSized(varint.AppendSized(dst, d.Name), d.Text)
		}
	}
	if s.MoreSizes != nil {
		dst = append(dst, byte(len(s.MoreSizes)))
		for _, size := range s.MoreSizes {
			dst = binary.AppendVarint(varint.AppendSized(dst, size.Name), size.Amount)
		}
	}
	return dst
}

func (w *folder) appendShape(dst []byte, shape uint16, kind event.Type, named bool) []byte {
	if named {
		tenant, sandbox := w.skimmer.PackedNames(int(shape))
		dst = varint.AppendSized(varint.AppendSized(dst, sandbox), tenant)
	}
	g, f := &w.skimmer.Gists[shape], w.abridgedFormOf(shape)
	w.text = f.appendTerms(w.text[:0], g, !rules.IsStop(kind) && kind != event.Usage)
	return f.appendExtras(varint.AppendSized(dst, w.text), g)
}

// appendTerms gives only the boot, unless the terms are billed.
func (f *abridgedForm) appendTerms(dst []byte, g *block.Gist, billed bool) []byte {
	var room [len(builtInSizes)]event.Value
	given, sets, sizes := f.terms&termsTracked, f.text[:0], room[:0]
	if billed {
		given, sets, sizes = f.terms, f.text[:f.label], g.Sizes(&room)
	}
	if dst = append(dst, given|byte(len(sizes))<<builtInShift); g.Tracked() {
		dst = varint.AppendSized(dst, g.Boot)
	}
	dst = append(dst, sets...)
	for _, size := range sizes {
		dst = binary.AppendVarint(append(dst, byte(slices.Index(builtInSizes[:], size.Name))), size.Amount)
	}
	return dst
}

func (f *abridgedForm) appendExtras(dst []byte, g *block.Gist) []byte {
	if dst = append(dst, f.extras); f.extras&extraChange != 0 {
		dst = varint.AppendSized(dst, g.Change)
	}
	if f.extras&extraDown != 0 {
		dst = binary.AppendVarint(dst, int64(g.Down))
	}
	return append(dst, f.text[f.label:]...)
}
