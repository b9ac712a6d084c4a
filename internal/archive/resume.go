package archive

import (
	"context"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/archive/bucket"
)

// findArchived returns the starts of the sealed windows in [from, to) that need no work. An archiver that starts compares
// every retained window with the archive. Asking about each by itself would delay new windows by three requests for every old one.
func (t *windowTask) findArchived(ctx context.Context, from, to event.Time, window time.Duration) (map[event.Time]bool, error) {
	if from >= to {
		return nil, nil
	}
	objects, err := t.archive.listVersions(ctx, commonPrefix(t.archive.windowPrefix(from), t.archive.windowPrefix(to)))
	if err != nil || len(objects) == 0 {
		return nil, err
	}
	var sealed []cell.Manifest
	for next, more := from, true; more; {
		page, err := ask(ctx, func(ctx context.Context) (cell.Windows, error) { return t.Reader.WindowsPage(ctx, next, to) })
		if err != nil {
			return nil, err
		}
		sealed = append(sealed, page.Windows...)
		next, more = page.Next, page.More(to)
		to = min(to, page.Watermark.Window(window))
	}
	return t.archive.wholeWindows(objects, sealed, from, to, window), nil
}

// wholeWindows returns the starts of the windows in [from, to) whose objects are exactly those of the cell's version.
// The cell lists only the windows that have events or losses.
func (a Archive) wholeWindows(objects []bucket.Object, sealed []cell.Manifest, from, to event.Time, window time.Duration) map[event.Time]bool {
	keys := map[event.Time][]string{}
	for _, o := range objects {
		if start, err := startOf(o.Key); err == nil {
			keys[start] = append(keys[start], o.Key)
		}
	}
	manifests := map[event.Time]cell.Manifest{}
	for _, m := range sealed {
		manifests[m.Start] = m
	}
	whole := map[event.Time]bool{}
	for start := from; start < to; start = start.Add(window) {
		m := manifests[start]
		m.Start = start
		stem := a.windowStem(m)
		want := []string{manifestKey(stem)} // listVersions gives manifests first
		if m.Events > 0 {
			want = append(want, stem+eventsExt)
		}
		if slices.Equal(keys[start], want) {
			whole[start] = true
		}
	}
	return whole
}

func commonPrefix(a, b string) string {
	n := 0
	for n < min(len(a), len(b)) && a[n] == b[n] {
		n++
	}
	return a[:n]
}
