package feed

import (
	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// A numbered block needs the definitions of its generation, which may be anywhere in its entry's lookback. A reader that
// takes such blocks is sent those definitions first. For any other reader the replica keeps them, in its Definitions.

// Oldest returns the first entry from which every event can be read. Retention may have dropped the definitions of earlier ones.
func Oldest(src Source) (uint64, error) {
	first, end := src.FirstIndex(), src.Applied()+1
	var e entry.Entry
	// The entries before lo cannot be read, and those from hi on can. Steps double until one finds such an entry, so no far entry is read.
	lo, hi := first, end
	for step := uint64(0); first > 1 && lo < hi; step = 2*step + 1 {
		at := lo + min(step, (hi-lo)/2)
		index, found, err := seek(src, at, hi, &e)
		switch {
		case err != nil:
			return 0, err
		case found && e.DefinedFrom(index) < first:
			lo = index + 1
		default:
			hi = at
		}
	}
	if first < lo && lo == end {
		return 0, cell.Errorf(cell.Unavailable, "this replica lacks the definitions of all the entries that it has")
	}
	return lo, nil
}

// checkRetained fails with cell.CursorExpired if an entry is before the Oldest.
func checkRetained(src Source, index uint64) error {
	first := src.FirstIndex()
	if index < first {
		return errExpired
	}
	if first <= 1 {
		return nil
	}
	var e entry.Entry
	index, found, err := seek(src, index, src.Applied()+1, &e)
	if err == nil && found && e.DefinedFrom(index) < first {
		return errExpired
	}
	return err
}

// Position reads the cursor of a reader that registers, which must be one that a read can begin at. An empty text means the Oldest.
func Position(src Source, id Identity, text string) (cell.Cursor, error) {
	if text == "" {
		oldest, err := Oldest(src)
		return id.Cursor(oldest), err
	}
	at, err := cell.ParseCursor(text)
	if err == nil {
		at, err = id.Accept(at)
	}
	switch {
	case err != nil:
	case at.Index > src.Applied()+1:
		err = cell.Errorf(cell.BadCursor, "the cursor is beyond the end of the log")
	case cell.CodeOf(checkRetained(src, at.Index)) == cell.CursorExpired: // an entry that is only damaged must still be kept
		err = cell.Errorf(cell.CursorExpired, "the events at the cursor are past retention and have been deleted")
	}
	return at, err
}

// lookBackBytes is read in much less than a heartbeat.
const lookBackBytes = 4 << 20

// lookBack visits the live entries from lo up to hi, or about lookBackBytes of them, and returns where it got to. It may
// pass over those that have no landing of the wanted host.
func (w *walk) lookBack(lo, hi uint64, visit func(span)) (next uint64, err error) {
	back := &walk{src: w.src, id: w.id, at: w.id.Cursor(lo), until: w.id.Cursor(hi), wanted: entry.Wanted{Host: w.wanted.Host}, readBytes: maxReadBytes}
	for more := true; more; more = len(back.ahead) > 0 || back.bytes < lookBackBytes {
		s, ok, err := back.peek()
		if err != nil {
			return 0, err
		}
		if !ok {
			break
		}
		if !s.isStandIn() {
			visit(s)
		}
		back.pass(s)
	}
	return back.at.Index, nil
}

// sendsNumbered reports whether a stream's reader gets numbered blocks as they are stored.
func (w *walk) sendsNumbered() bool { return w.wanted.Host == "" && w.wanted.AllShapes() }

// preface adds to a frame some of the definitions that the reader lacks for a span, and reports whether it lacked any.
func (st *Stream) preface(s span, frame *wire.ReadFrame, size *frameSize) (lacked bool, err error) {
	w, from := st.walk, max(st.definedTo, s.DefinedFrom(s.Index))
	if w.lookingBack = !s.isStandIn() && from < min(s.Index, w.unnumberedFrom); !w.lookingBack || len(frame.Entries) > 0 {
		return w.lookingBack, nil
	}
	st.definedTo, err = w.lookBack(from, s.Index, func(earlier span) {
		if data := earlier.Prefaces(); data != nil {
			frame.Prefaces = append(frame.Prefaces, &wire.Logged{Index: earlier.Index, Entry: data})
			size.bytes += len(data)
		}
	})
	return true, err
}

// define gives a Table to each numbered landing of a span that the walk may want. If that takes earlier definitions, it
// does only a part of the work, and reports false.
func (w *walk) define(s span) (done bool, err error) {
	if s.from == s.to || !s.HasNumbered(w.wanted.Host) {
		return true, nil
	}
	if s.DefinedFrom(s.Index) < w.src.FirstIndex() {
		return false, errExpired
	}
	done, err = w.src.History().Definitions.define(w, s)
	w.lookingBack = !done
	return done, err
}

// maxMentions is how many generations a walk remembers having searched. A large cell has a quarter as many open.
const maxMentions = 1 << 16

// mentions says, by generation.Table.Serial, which generations define the tenant and sandbox that a walk wants.
type mentions map[uint64]mention

type mention struct {
	subjects int // that have been searched
	found    bool
}

// mayHave is false only if a landing, which define has seen, has no event with the wanted tenant and sandbox.
func (w *walk) mayHave(l *entry.Landing) bool {
	if l.Table == nil || w.wanted.AllShapes() {
		return true
	}
	m := w.mentions[l.Table.Serial()]
	if m.found || m.subjects >= l.Table.Subjects() {
		return m.found
	}
	for tenant, sandbox := range l.Table.Names(m.subjects) {
		m.found = m.found || w.wanted.Shape(&event.Shape{Tenant: tenant, Sandbox: sandbox})
	}
	if w.mentions == nil || len(w.mentions) >= maxMentions {
		w.mentions = mentions{}
	}
	w.mentions[l.Table.Serial()] = mention{l.Table.Subjects(), m.found}
	return m.found
}
