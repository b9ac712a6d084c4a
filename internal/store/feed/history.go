package feed

import (
	"time"

	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/store/catalog"
	"github.com/larchpoint/plimsoll/internal/store/pack"
	"github.com/larchpoint/plimsoll/internal/store/seglog"
)

// History is the short cuts through a log's finished segments. The zero value has none. Where one
// fails the entries are read, and that read meets any damage and has it repaired.
type History struct {
	Log   *seglog.Log
	Index *catalog.Index
}

// packed reports whether an entry has to be rebuilt to be read.
func (h History) packed(index uint64) bool {
	return h.holder(index).Packed
}

// joinable reports whether an entry can come as part of a joined run.
func (h History) joinable(index uint64) bool {
	s := h.holder(index)
	return s.Packed && !s.Volume
}

func (h History) holder(index uint64) (s seglog.Segment) {
	if h.Log != nil {
		s, _ = h.Log.Holder(index)
	}
	return s
}

// stride returns the stand-in for the run of entries that has index, if it has a live one.
func (h History) stride(index uint64) (catalog.Stride, bool) {
	if h.Log == nil {
		return catalog.Stride{}, false
	}
	s, ok := h.Index.Stride(index)
	return s, ok && len(s.Data) > 0
}

// skip returns stand-ins for the entries from lo on that have nothing wanted. Each has the index of
// the last that it stands for. If there is none, the entries before readUntil must be read.
func (h History) skip(lo, hi uint64, wanted entry.Wanted, window time.Duration) (standIns []Record, readUntil uint64) {
	if h.Log == nil {
		return nil, 0
	}
	strides, readUntil := h.Index.Skip(lo, hi, wanted, window)
	for _, s := range strides {
		standIns = append(standIns, Record{Index: s.Last, Data: s.Data})
	}
	return standIns, readUntil
}

// join is pack.Join. If it gives nothing, the entries before readUntil must be read.
func (h History) join(lo, hi uint64, shrink func([]entry.Landing)) (run []Record, readUntil uint64) {
	if h.Log == nil {
		return nil, 0
	}
	s, closed := h.Log.Holder(lo)
	switch {
	case !closed:
		return nil, 0
	case !s.Packed || s.Volume:
		return nil, s.Last + 1
	}
	entries, _ := pack.Join(h.Log, lo, hi, shrink)
	if entries == nil {
		return nil, lo + 1
	}
	return Records(entries), 0
}

// Records returns a log's entries as a Source gives them.
func Records(entries []seglog.Entry) []Record {
	records := make([]Record, len(entries))
	for i, e := range entries {
		if records[i] = (Record{Index: e.Index, Term: e.Term}); e.Type == 0 {
			records[i].Data = e.Data
		}
	}
	return records
}

// shortCut fills the walk from its History if it can. If not, it returns where a read should end.
func (w *walk) shortCut(hi uint64) (readUntil uint64) {
	lo, whole := w.at.Index, hi
	if !w.until.IsZero() {
		whole = min(whole, w.until.Index)
	}
	if w.early != nil {
		whole = min(whole, w.early.Index+1)
	}
	switch {
	case w.at.Offset > 0 && w.wanted.Joined:
		return lo + 1
	case w.at.Offset > 0 || lo >= whole || lo < w.readUntil:
	case !w.wanted.All():
		w.ahead, w.readUntil = w.src.History().skip(lo, whole, w.wanted, w.id.Window)
	case w.wanted.Joined && !w.sparing:
		w.ahead, w.readUntil = w.src.History().join(lo, whole, w.cutJoinedIDs)
		w.joined = len(w.ahead) > 0
	}
	if lo < w.readUntil {
		return min(hi, w.readUntil)
	}
	return hi
}

// midJoin reports whether the walk is inside a joined run, where no cursor may be given out.
func (w *walk) midJoin() bool { return w.joined && len(w.ahead) > 0 }

// scanning reports whether the walk's next reads are costly, and for no registered biller: a read of packed
// entries, or one that selects events or cuts out ids well behind the log's end.
func (w *walk) scanning() bool {
	if w.biller {
		return false
	}
	sifts := !w.wanted.All() || w.wanted.NoIDs
	return sifts && w.at.Index+maxSifted < w.src.Applied() || w.src.History().packed(w.at.Index)
}
