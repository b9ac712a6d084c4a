package tracker

import (
	"reflect"
	"sync"

	"github.com/larchpoint/plimsoll/cell"
)

var (
	errClosed = cell.Errorf(cell.Unavailable, "the tracker is closed")
	errFenced = cell.Errorf(cell.TrackerFenced, "a later tracker has taken over this journal, so this one has stopped for good")
)

// seats has the open tracker of each seat in this process. Two trackers in one seat would each renew what the other has ended.
var seats sync.Map

// seat is a name on a journal.
type seat struct {
	journal any
	name    string
}

// keyOf identifies a journal. A journal's list names the journal through any wrapper that passes the list on.
func keyOf(r Recorder) any {
	if source := r.Running().Source; source != nil {
		return source
	}
	if reflect.ValueOf(r).Comparable() {
		return r
	}
	return new(int)
}

// takeSeat fences the earlier tracker of its seat, if there is one.
func (t *Tracker) takeSeat() {
	if earlier, found := seats.Swap(t.seat, t); found {
		t.log.Warn("the journal's earlier tracker was not closed, and is now fenced")
		earlier.(*Tracker).Fence()
	}
}

// Fence stops the tracker at once, and returns when it can append no more. What it had queued is dropped,
// and every later call gets an error with the code TrackerFenced.
func (t *Tracker) Fence() { t.end(errFenced) }

func (t *Tracker) end(cause error) {
	t.stop(cause)
	<-t.senderDone
	seats.CompareAndDelete(t.seat, t)
}
