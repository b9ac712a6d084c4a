package feed

import (
	"github.com/larchpoint/plimsoll/internal/store/catalog"
	"github.com/larchpoint/plimsoll/internal/store/seglog"
)

// History is the short cuts through a log's finished segments. The zero value has none. Where one
// fails the entries are read, and that read meets any damage and has it repaired.
type History struct {
	Log   *seglog.Log
	Index *catalog.Index
	// Definitions is needed for pages and searches of numbered blocks.
	Definitions *Definitions
}

// packed reports whether an entry has to be rebuilt to be read.
func (h History) packed(index uint64) bool {
	if h.Log == nil {
		return false
	}
	s, _ := h.Log.Holder(index)
	return s.Packed
}

// stride returns the stand-in for the run of entries that has index, if it has a live one.
func (h History) stride(index uint64) (catalog.Stride, bool) {
	if h.Log == nil {
		return catalog.Stride{}, false
	}
	s, ok := h.Index.Stride(index)
	return s, ok && len(s.Data) > 0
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
	if index := w.src.History().Index; index != nil && w.at.Offset == 0 && w.readUntil <= lo && lo < whole && !w.wanted.All() {
		if w.search == nil {
			w.search = index.Search(w.wanted, w.id.Window)
		}
		var strides []catalog.Stride
		strides, w.readUntil = w.search.Skip(lo, whole)
		for _, s := range strides {
			w.ahead = append(w.ahead, Record{Index: s.Last, Data: s.Data})
		}
	}
	if lo < w.readUntil {
		return min(hi, w.readUntil)
	}
	return hi
}

// scanning reports whether the walk's next reads are costly, and for no registered biller: a read of packed
// entries or of earlier definitions, or one that selects events or cuts out ids well behind the log's end.
func (w *walk) scanning() bool {
	if w.biller {
		return false
	}
	sifts := !w.wanted.All() || w.wanted.NoIDs
	return w.lookingBack || sifts && w.at.Index+maxSifted < w.src.Applied() || w.src.History().packed(w.at.Index)
}
