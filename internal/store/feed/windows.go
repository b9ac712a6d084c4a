package feed

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/httpapi"
)

const (
	maxListedWindows = 10_000
	// A list that has found something ends after this long, since a log with no index is slow to search.
	listTime = time.Second
)

func (s *server) windows(w http.ResponseWriter, r *http.Request) {
	list, err := s.listWindows(r)
	if err != nil {
		httpapi.Fail(w, err)
		return
	}
	httpapi.Reply(w, list)
}

func (s *server) listWindows(r *http.Request) (cell.Windows, error) {
	query := r.URL.Query()
	if err := httpapi.CheckParams(query, "from", "to", "limit", httpapi.LevelParam); err != nil {
		return cell.Windows{}, err
	}
	wanted, err := parseFilter(query)
	if err != nil {
		return cell.Windows{}, err
	}
	limit, err := httpapi.Limit(query, defaultLimit)
	if err != nil {
		return cell.Windows{}, err
	}
	return Windows(r.Context(), s.src, wanted.From, wanted.To, min(limit, maxListedWindows))
}

// Windows lists up to limit windows that have events or losses and overlap the times [from, to).
// Either time may be Unset. It is linearizable.
func Windows(ctx context.Context, src Source, from, to event.Time, limit int) (cell.Windows, error) {
	id, err := src.Identity()
	if err != nil {
		return cell.Windows{}, err
	}
	if _, err := barrier(ctx, src, barrierTimeout); err != nil {
		return cell.Windows{}, err
	}
	if from = from.Window(id.Window); to == event.Unset {
		to = event.MaxTime
	}
	open, err := src.Unsealed(from, to, limit+1)
	if err != nil {
		return cell.Windows{}, err
	}
	list := cell.Windows{Windows: []cell.Manifest{}, Watermark: open.Watermark}
	if sealedTo := min(to, open.Watermark.Window(id.Window)); from < sealedTo {
		err := outlastRetention(ctx, src, from == event.Unset, func() error {
			list.Windows = list.Windows[:0]
			return listSealed(ctx, src, id, &list, from, sealedTo, limit)
		})
		if err != nil {
			return cell.Windows{}, err
		}
	}
	if list.Next == event.Unset {
		for _, w := range open.withLosses(from, to, id.Window, limit+1) {
			list.Windows = append(list.Windows, entry.Describe(w, id.Window, open.Losses, id.Cursor(open.Index+1)))
		}
	}
	if len(list.Windows) > limit {
		list.Windows, list.Next = list.Windows[:limit], list.Windows[limit].Start
	}
	return list, nil
}

// withLosses returns u.Windows, in order, with the first limit of those in [from, to) that have losses.
func (u Unsealed) withLosses(from, to event.Time, length time.Duration, limit int) []*wire.Window {
	var lossy []*wire.Window
	next := max(from, u.Watermark.Window(length))
	for _, loss := range slices.SortedFunc(slices.Values(u.Losses), func(a, b *wire.Loss) int { return cmp.Compare(a.From, b.From) }) {
		next = max(next, event.Time(loss.From).Window(length))
		for ; next <= event.Time(loss.To) && next < to && len(lossy) < limit; next = next.Add(length) {
			lossy = append(lossy, &wire.Window{Start: int64(next)})
		}
	}
	all := slices.Concat(u.Windows, lossy) // of two with one start, the first is kept
	slices.SortStableFunc(all, func(a, b *wire.Window) int { return cmp.Compare(a.Start, b.Start) })
	return slices.CompactFunc(all, func(a, b *wire.Window) bool { return a.Start == b.Start })
}

// listSealed adds the windows that start in [from, to), all of which are sealed, until there are more than limit.
func listSealed(ctx context.Context, src Source, id Identity, list *cell.Windows, from, to event.Time, limit int) (err error) {
	w := &walk{src: src, id: id, at: id.Cursor(src.FirstIndex()), readBytes: minReadBytes, wanted: entry.NoEvents}
	if from != event.Unset {
		if w.at.Index, _, err = sealing(ctx, src, from, id.Window, &w.entry); err != nil {
			return err
		}
	}
	for began := time.Now(); w.watermark.Window(id.Window) < to && len(list.Windows) <= limit && ctx.Err() == nil; {
		if n := len(list.Windows); n > 0 && time.Since(began) > listTime {
			list.Next = list.Windows[n-1].End
			return nil
		}
		s, ok, err := w.peek()
		if err == nil && !ok {
			err = w.await(ctx, pollPatience, barrierTimeout) // the ledger can be a moment ahead of Applied
		}
		if err != nil {
			return err
		}
		if !ok {
			if w.at.Index > src.Applied() { // no retained entry has a watermark
				return nil
			}
			continue
		}
		for _, m := range s.AppendManifests(nil, id.Window, id.Cursor(s.Index+1)) {
			if from <= m.Start && m.Start < to {
				list.Windows = append(list.Windows, m)
			}
		}
		first := max(from, event.Time(s.WatermarkBefore).Window(id.Window), event.Unset.Add(id.Window))
		if first < to && first.Add(id.Window) <= event.Time(min(s.Watermark, s.SealedBefore)) {
			list.Resealed = cmp.Or(list.Resealed, first)
		}
		w.pass(s)
	}
	return ctx.Err()
}
