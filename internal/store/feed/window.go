package feed

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// Window returns the manifest of the window that begins at start. It is linearizable.
// One that is resealed may contradict an earlier answer, so it is refused unless the caller allows that.
func Window(ctx context.Context, src Source, start event.Time, allowResealed bool) (cell.Manifest, error) {
	id, behind := src.Identity()
	if behind != nil && !id.Confirmed {
		return cell.Manifest{}, behind
	}
	m, err := window(ctx, src, id, start, allowResealed)
	if err == nil && !m.Sealed && behind != nil { // an earlier life may have sealed it
		return cell.Manifest{}, behind
	}
	return m, err
}

func window(ctx context.Context, src Source, id Identity, start event.Time, allowResealed bool) (cell.Manifest, error) {
	if aligned := start.Window(id.Window); aligned != start {
		return cell.Manifest{}, cell.Errorf(cell.Invalid,
			"no window starts at %s: windows are %s long, and the one that holds it starts at %s", start, id.Window, aligned)
	}
	end := start.Add(id.Window)
	if !end.Valid() {
		return cell.Manifest{}, cell.Errorf(cell.Invalid, "the window must end before the year 10000")
	}
	if _, err := barrier(ctx, src, barrierTimeout); err != nil {
		return cell.Manifest{}, err
	}
	if early := src.Early(start); early != nil && start != event.Unset {
		m := entry.Describe(early.Landed, id.Window, early.Losses, id.Cursor(early.Index+1))
		m.HeldTenants = slices.AppendSeq([]string{}, maps.Keys(early.HeldTenants))
		slices.Sort(m.HeldTenants)
		return m, nil
	}
	// Events may land at any moment, so the cursors are taken on either side of the tally.
	before := src.Applied()
	if w, losses, open := src.OpenWindow(start); open {
		if w.GetEvents() == 0 {
			return entry.Describe(&wire.Window{Start: int64(start)}, id.Window, losses, id.Cursor(before+1)), nil
		}
		return entry.Describe(w, id.Window, losses, id.Cursor(max(src.Applied(), w.FirstIndex)+1)), nil
	}

	var e entry.Entry
	_, index, err := sealing(ctx, src, start, id.Window, &e)
	if err != nil {
		return cell.Manifest{}, err
	}
	m := e.Manifest(start, id.Window, id.Cursor(index+1))
	if m.Resealed && !allowResealed {
		return cell.Manifest{}, cell.Errorf(cell.Resealed, "the window at %s was sealed again after a recovery of the cell, and its first manifest is gone: "+
			"if you have closed the window, keep what you closed; if not, ask with resealed=true", start)
	}
	return m, nil
}

// sealing finds the entry that sealed a window, which is the first whose watermark reaches its end.
// It leaves in e that entry, or a stand-in for the entries from first to it.
func sealing(ctx context.Context, src Source, start event.Time, length time.Duration, e *entry.Entry) (first, index uint64, err error) {
	ctx, cancel := context.WithTimeout(ctx, barrierTimeout)
	defer cancel()
	end, passed := start.Add(length), false
	for lo := src.FirstIndex(); ; {
		top := src.Applied() + 1
		for hi := top; lo < hi; {
			first, index, found, err := glance(src, lo+(hi-lo)/2, hi, e)
			switch {
			case err != nil:
				return 0, 0, err
			case !found || event.Time(e.WatermarkBefore) >= end:
				hi, passed = first, passed || found
			case event.Time(e.Watermark) < end:
				lo = index + 1
			default:
				return max(first, src.FirstIndex()), index, nil
			}
		}
		if passed {
			return 0, 0, cell.Errorf(cell.CursorExpired, "the window at %s is sealed and no longer retained", start)
		}
		// The ledger can know of an entry a moment before Applied does.
		if err := src.WaitApplied(ctx, top); err != nil {
			return 0, 0, cell.Errorf(cell.Unavailable, "this replica has not applied the entry that seals the window: %v", err)
		}
	}
}

// glance is seek, except that it opens no segment that has a catalog. e then stands for the entries from first to index.
func glance(src Source, lo, hi uint64, e *entry.Entry) (first, index uint64, found bool, err error) {
	if s, ok := src.History().stride(lo); ok && e.Parse(s.Data) == nil {
		return s.First, s.Last, true, nil
	}
	index, found, err = seek(src, lo, hi, e)
	return lo, index, found, err
}
