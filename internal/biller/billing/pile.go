package billing

import (
	"encoding/binary"
	"iter"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/biller/billing/lines"
	"github.com/larchpoint/plimsoll/internal/format/varint"
)

// entry is an Unresolved, or else a listing with its amount, which is not 0. A listing's window is For.
// Numbers are varints, and a text is a length and bytes.
//
//	entry  for | amount | reason text | tenant text | sandbox text | cell text | detail text
type entry struct {
	Unresolved
	amount int64
}

func (e *entry) append(dst []byte) []byte {
	dst = binary.AppendVarint(binary.AppendVarint(dst, int64(e.For)), e.amount)
	for _, text := range [...]string{string(e.Reason), e.Tenant, e.Sandbox, e.Cell, e.Detail} {
		dst = varint.AppendSized(dst, text)
	}
	return dst
}

// read leaves the texts in the reader's bytes.
func (e *entry) read(r *varint.Reader) {
	e.For, e.amount = event.Time(r.Int()), r.Int()
	e.Reason = Reason(ident.Borrow(r.Sized()))
	for _, text := range [...]*string{&e.Tenant, &e.Sandbox, &e.Cell, &e.Detail} {
		*text = ident.Borrow(r.Sized())
	}
}

// entries yields some, or ends with an error.
type entries = iter.Seq2[*entry, error]

// pile is entries on tapes, each of which is in one order. A copy of a pile does not change with it.
type pile struct {
	order func(a, b *entry) int
	tapes []piledTape
}

type piledTape struct {
	*lines.Tape
	merges int // that its entries have been through
}

// add sorts some entries, and makes a tape of them.
func (p *pile) add(room *lines.Room, some []entry) error {
	const fanIn = 16
	slices.SortFunc(some, func(a, b entry) int { return p.order(&a, &b) })
	next := func(yield func(*entry, error) bool) {
		for i := 0; i < len(some) && yield(&some[i], nil); i++ {
		}
	}
	for merges := 0; ; merges++ {
		tape, err := record(room, next)
		if err != nil {
			return err
		}
		p.tapes = append(slices.Clip(p.tapes), piledTape{tape, merges})
		first := len(p.tapes) - fanIn
		if first < 0 || p.tapes[first].merges != merges {
			return nil
		}
		next, p.tapes = pile{p.order, p.tapes[first:]}.all, p.tapes[:first]
	}
}

func record(room *lines.Room, from entries) (*lines.Tape, error) {
	tape := room.NewTape()
	var data []byte
	for e, err := range from {
		if err == nil {
			data = e.append(data[:0])
			err = tape.Add(data, lines.List{})
		}
		if err != nil {
			return nil, err
		}
	}
	return tape, tape.Finish()
}

// entryReader goes through a tape.
type entryReader struct {
	tape *lines.TapeReader
	entry
}

// next reads an entry, and reports false at the end.
func (r *entryReader) next() (bool, error) {
	data, _, err := r.tape.Next()
	if data != nil {
		r.read(new(varint.NewReader(data)))
	}
	return data != nil, err
}

// all yields the entries in order. Each is valid until the next, but its texts stay so.
func (p pile) all(yield func(*entry, error) bool) {
	var heads []*entryReader // the last is the least
	advance := func(r *entryReader) error {
		more, err := r.next()
		if more {
			at, _ := slices.BinarySearchFunc(heads, r, func(head, r *entryReader) int { return p.order(&r.entry, &head.entry) })
			heads = slices.Insert(heads, at, r)
		}
		return err
	}
	var err error
	for i := 0; i < len(p.tapes) && err == nil; i++ {
		err = advance(&entryReader{tape: p.tapes[i].Reader()})
	}
	for err == nil && len(heads) > 0 {
		least := heads[len(heads)-1]
		if heads = heads[:len(heads)-1]; !yield(&least.entry, nil) {
			return
		}
		err = advance(least)
	}
	if err != nil {
		yield(nil, err)
	}
}

// only returns a pile with those of the entries that meet a condition.
func (p pile) only(room *lines.Room, meets func(*entry) bool) (pile, error) {
	found := false
	tape, err := record(room, func(yield func(*entry, error) bool) {
		for e, err := range p.all {
			if err != nil || meets(e) {
				if found = true; !yield(e, err) {
					return
				}
			}
		}
	})
	if !found {
		return pile{order: p.order}, err
	}
	return pile{p.order, []piledTape{{tape, p.tapes[0].merges + 1}}}, err
}
