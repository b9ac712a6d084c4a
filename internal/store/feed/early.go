package feed

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/link"
)

// Which tenants are final is not in the log. The ledger knows it, but only for the entry that it has
// reached. So a walk that has caught up asks the ledger, goes on to that entry and no further, and
// gives the answer with that cursor.

const (
	// earlyEvery is how often a reader is told, beside each time that the frontier moves.
	earlyEvery = time.Second
	// Each earlyPartBytes of an answer puts the next one off by earlyEvery. One that is over maxEarlyBytes is sent in such parts.
	earlyPartBytes, maxEarlyBytes = 4 << 20, link.MaxFrame / 2
)

// earlyDue reports whether a walk that last asked at some time should ask again.
func (w *walk) earlyDue(askedAt time.Time) bool {
	return w.frontierRose || time.Since(askedAt) >= earlyEvery*time.Duration(1+w.earlyBytes/earlyPartBytes)
}

// askEarly reports whether it did ask, which a walk with an end or of one host never does.
func (w *walk) askEarly() bool {
	if w.early != nil || !w.until.IsZero() || w.wanted.Host != "" {
		return false
	}
	w.frontierRose = false
	early := w.src.Early(event.Unset)
	if w.earlyBytes = proto.Size(early); early != nil && early.Index+1 >= w.at.Index {
		w.early = early
	}
	return true
}

// atEarly reports whether the walk has passed just the entries that the ledger's answer is about.
func (w *walk) atEarly() bool { return w.early != nil && w.at.Index > w.early.Index }

// takeEarly returns the answer if it is about the walk's cursor, and lets the walk go on.
func (w *walk) takeEarly() *wire.Early {
	if !w.atEarly() {
		return nil
	}
	early := w.early
	w.early = nil
	if w.at != w.id.Cursor(early.Index+1) {
		return nil
	}
	return early
}

// splitEarly takes a large answer out of the frame that the walk has just made, and returns the frames that must follow in its place.
func (w *walk) splitEarly(frame *wire.ReadFrame) (parts []*wire.ReadFrame, err error) {
	if frame.Early == nil || w.earlyBytes <= maxEarlyBytes {
		return nil, nil
	}
	whole, err := proto.Marshal(frame.Early)
	if err != nil {
		return nil, err
	}
	for part := range slices.Chunk(whole, earlyPartBytes) {
		next := &wire.ReadFrame{EarlyPart: part}
		if err := stamp(next, w); err != nil {
			return nil, err
		}
		parts = append(parts, next)
	}
	frame.Early, parts[len(parts)-1].EarlyEnds = nil, true
	return parts, nil
}
