package feed

import (
	"context"
	"maps"
	"slices"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// Window returns the manifest of the window that begins at start. It is linearizable.
// One that is resealed may contradict an earlier answer, so it is refused unless the caller allows that.
func Window(ctx context.Context, src Source, start event.Time, allowResealed bool) (cell.Manifest, error) {
	id, err := src.Identity()
	if err != nil {
		return cell.Manifest{}, err
	}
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

	m, err := sealed(ctx, src, id, start)
	if m.Resealed && !allowResealed {
		return cell.Manifest{}, cell.Errorf(cell.Resealed, "the window at %s was sealed again after a recovery of the cell, and its first manifest is gone: "+
			"if you have closed the window, keep what you closed; if not, ask with resealed=true", start)
	}
	return m, err
}

// sealed finds the entry that sealed a window: the first whose watermark reaches its end.
func sealed(ctx context.Context, src Source, id Identity, start event.Time) (cell.Manifest, error) {
	ctx, cancel := context.WithTimeout(ctx, barrierTimeout)
	defer cancel()
	var e entry.Entry
	end, passed := start.Add(id.Window), false
	for lo := src.FirstIndex(); ; {
		top := src.Applied() + 1
		for hi := top; lo < hi; {
			mid := lo + (hi-lo)/2
			index, found, err := seek(src, mid, hi, &e)
			switch {
			case err != nil:
				return cell.Manifest{}, err
			case !found || event.Time(e.WatermarkBefore) >= end:
				hi, passed = mid, passed || found
			case event.Time(e.Watermark) < end:
				lo = index + 1
			default:
				return e.Manifest(start, id.Window, id.Cursor(index+1)), nil
			}
		}
		if passed {
			return cell.Manifest{}, cell.Errorf(cell.CursorExpired, "the window at %s is sealed and no longer retained", start)
		}
		// OpenWindow can know of an entry a moment before Applied does.
		if err := src.WaitApplied(ctx, top); err != nil {
			return cell.Manifest{}, cell.Errorf(cell.Unavailable, "this replica has not applied the entry that seals the window: %v", err)
		}
	}
}
