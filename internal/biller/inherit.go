package biller

import (
	"context"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/transcript"
)

// A biller that takes over in the middle of a window has only its last seconds of events in memory. Its first close would
// wait for the whole book to be saved. But the old leader has stored most of that window's transcript, although no checkpoint
// names it yet. So the leader's streams say how far their transcript is whole, and its successor goes on from there.

// pouredProgress is a transcript.Progress that holds once some pages are stored, and all before them.
type pouredProgress struct {
	*transcript.Progress
	pages []*queuedPage
}

// storedProgress returns the latest Progress that holds, or nil. It is called under the writer's lock. While a window
// waits for its commit, the recorder has begun on the next, but a successor needs that window.
func (w *writer) storedProgress() *transcript.Progress {
	for len(w.poured) > 0 && areStored(w.poured[0].pages) {
		if p := w.poured[0].Progress; p != nil && p.From <= event.Time(w.keptThrough.Load()) {
			w.progress = p
		}
		w.poured[0], w.poured = pouredProgress{}, w.poured[1:]
	}
	return w.progress
}

// inheritance returns what the last leader has stored of a transcript that can extend the last checkpoint, or nil.
// It holds if the session's first commit succeeds.
func (w *writer) inheritance(ctx context.Context) (*transcript.Progress, error) {
	left, err := query(ctx, w.biller, w.session.LeftTranscript)
	if last := w.session.Last(); left == nil || last == nil || !left.Extends(last.Through(), last.Lives) {
		return nil, err
	}
	w.Log.Info("going on with the transcript that the last leader has left", "from", left.From, "through", left.Through)
	return left, nil
}
