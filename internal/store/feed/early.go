package feed

import (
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
	// An answer larger than this is left out, so its tenants wait for the whole window.
	maxEarlyBytes = link.MaxFrame / 2
)

// earlyDue reports whether a walk that last asked at some time should ask again.
func (w *walk) earlyDue(askedAt time.Time) bool {
	return w.frontierRose || time.Since(askedAt) >= earlyEvery
}

// askEarly reports whether it did ask, which a walk with an end or of one host never does.
func (w *walk) askEarly() bool {
	if w.early != nil || !w.until.IsZero() || w.wanted.Host != "" {
		return false
	}
	w.frontierRose = false
	if early := w.src.Early(event.Unset); early != nil && early.Index+1 >= w.at.Index && proto.Size(early) <= maxEarlyBytes {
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
