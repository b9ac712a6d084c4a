package dedupe

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/frames"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retryid"
	"github.com/larchpoint/plimsoll/internal/agent/journal/stamp"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// The horizon of the ids goes by when they were saved, so it does not cover one whose retry would be dated in the
// future. Such times are synced to a file of their own before their events. If the ids are then lost, only
// those times need be refused.

const (
	// AheadFile has the future times that retries can have.
	AheadFile = "ahead"
	// MaxAheadSpans keeps the file within a page. Beyond it, the nearest are joined.
	MaxAheadSpans = 32
)

// aheadSpan is the times from the first to the second, both included.
type aheadSpan [2]event.Time

// ahead is the future times that retries can have. Its file has the exported fields.
type ahead struct {
	Spans       []aheadSpan `json:"spans"`                  // in order, with no overlap
	UnknownUpTo event.Time  `json:"unknown_up_to,omitzero"` // ids that were saved by then can have had any

	inherited      []aheadSpan // Spans at the start: no later id can have been lost
	used           bool        // some id has been saved since then
	changes, filed int
}

// load takes a file that is lost or damaged, or that release 0.2 did not write, to say nothing of the ids that are gone.
func (a *ahead) load(files disk.FS, dir string, forgotten, floor event.Time) error {
	path := filepath.Join(dir, AheadFile)
	data, err := disk.ReadFile(files, path)
	if err == nil {
		err = frames.Decode(data, a)
	}
	switch {
	case err == nil:
		a.inherited = slices.Clone(a.Spans)
	case !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, frames.ErrUnreadable):
		return fmt.Errorf("%s: %w", path, err)
	case forgotten == retryid.Unknown:
		a.loseUpTo(floor)
	default:
		a.loseUpTo(max(forgotten, floor))
	}
	return nil
}

func (a *ahead) loseUpTo(t event.Time) { a.UnknownUpTo, a.changes = max(a.UnknownUpTo, t), a.changes+1 }

func covers(spans []aheadSpan, t event.Time) bool {
	return slices.ContainsFunc(spans, func(s aheadSpan) bool { return s[0] <= t && t <= s[1] })
}

// mayBeOfLostID reports whether a future time can be that of an id which has been lost since a time.
func (a *ahead) mayBeOfLostID(t, since event.Time) bool {
	return a.UnknownUpTo >= since || covers(a.inherited, t)
}

// note takes a new id's own time, if any, and the wall clock's, by which a retry may be dated otherwise. Times up to past are not ahead.
func (a *ahead) note(dated, wall, past event.Time) {
	a.used = true
	if wall > past && !covers(a.Spans, wall) {
		a.add(aheadSpan{wall.Add(-justShown), wall.Add(stamp.CeilingLead)}, past)
	}
	if dated > past && !covers(a.Spans, dated) {
		a.add(aheadSpan{dated, dated}, past)
	}
}

func (a *ahead) add(span aheadSpan, past event.Time) {
	spans := append(slices.DeleteFunc(a.Spans, func(s aheadSpan) bool { return s[1] <= past }), span)
	slices.SortFunc(spans, func(x, y aheadSpan) int { return cmp.Compare(x[0], y[0]) })
	for len(spans) > 1 {
		gap := func(i int) event.Time { return spans[i][0] - spans[i-1][1] }
		i := 1
		for k := 2; k < len(spans); k++ {
			if gap(k) < gap(i) {
				i = k
			}
		}
		if gap(i) > 0 && len(spans) <= MaxAheadSpans {
			break
		}
		spans[i-1][1] = max(spans[i-1][1], spans[i][1])
		spans = slices.Delete(spans, i, i+1)
	}
	a.Spans, a.changes = spans, a.changes+1
}

// AheadWrite is a version of the file. The zero value writes nothing.
type AheadWrite struct {
	files   disk.FS
	path    string
	data    []byte
	changes int
}

// nextWrite returns what must be synced before the ids that have been noted.
func (a *ahead) nextWrite(files disk.FS, dir string) AheadWrite {
	if !a.used || a.filed == a.changes {
		return AheadWrite{}
	}
	return AheadWrite{files, filepath.Join(dir, AheadFile), frames.Encode(a), a.changes}
}

// Run writes in place, which a full disk allows. A torn file only makes more times refused.
func (w AheadWrite) Run() error {
	if w.data == nil {
		return nil
	}
	return frames.Overwrite(w.files, w.path, w.data)
}

func (a *ahead) wrote(w AheadWrite) { a.filed = max(a.filed, w.changes) }
