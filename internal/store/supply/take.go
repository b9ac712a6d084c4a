package supply

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/internal/store/pack"
	"github.com/larchpoint/plimsoll/internal/store/seglog"
)

var (
	errUnsent = errors.New("the peer did not send its packed file")
	errGone   = errors.New("the peer no longer has its packed file")
	errLate   = errors.New("too many segments were waiting for the peer's packed file")
)

// taking is a file that is being copied from a peer.
type taking struct {
	*seglog.Substitute
	from string
}

// origin says where a segment of the log came from.
type origin struct {
	segment seglog.Segment
	from    string
	file    seglog.Receipt
}

// Origin returns the peer and the receipt of a segment from seglog.Log.Holder, if that is the file that was taken last.
func (w *Worker) Origin(s seglog.Segment) (addr string, file seglog.Receipt, ok bool) {
	o := w.lastTaken.Load()
	if o == nil || o.segment != s || !s.Packed {
		return "", file, false
	}
	return o.from, o.file, true
}

// chooseFile begins to take the oldest file that fits the log, and keeps the Packer from that file's entries.
func (w *Worker) chooseFile(s Situation) {
	if t := w.taking; t != nil && t.First <= w.overdue {
		w.Ended(t.from, t.Receipt, errLate)
		w.endTaking()
	}
	if w.taking != nil {
		return
	}
	from, file := w.oldestFile(s.Peers)
	if from == "" {
		return
	}
	w.limit = min(w.limit, file.First-1)
	if file.Last <= s.Through {
		w.tried[file] = true
		w.taking = &taking{w.log.Substitute(file), from}
	}
}

// oldestFile returns the oldest untried file whose entries the log has not packed, and a peer that offers it, or else an empty address.
// It also forgets the tried files that no peer offers any more.
func (w *Worker) oldestFile(peers []Peer) (from string, oldest seglog.Receipt) {
	segments := w.log.Segments()
	after := max(w.overdue, segments[0].First-1)
	tried := map[seglog.Receipt]bool{}
	for _, p := range peers {
		for _, file := range p.Receipts {
			inTheWay := func(s seglog.Segment) bool {
				return (s.Packed || s.Volume) && s.First <= file.Last && s.Last >= file.First
			}
			switch {
			case w.tried[file]:
				tried[file] = true
			case file.First <= after || file.Last < file.First || from != "" && file.First >= oldest.First:
			case !slices.ContainsFunc(segments, inTheWay):
				from, oldest = p.Addr, file
			}
		}
	}
	w.tried = tried
	return from, oldest
}

// take copies the next part of the file. It returns only the errors of this replica's own disk. After any failure, the file is given up.
func (w *Worker) take(now time.Duration) error {
	t := w.taking
	done, err := w.takePart(t)
	if err == nil && !done {
		return nil
	}
	w.endTaking()
	w.Ended(t.from, t.Receipt, err)
	is := func(target error) bool { return errors.Is(err, target) }
	switch {
	case err == nil:
		w.offer(t.Receipt)
		s, _ := w.log.Holder(t.First)
		w.lastTaken.Store(&origin{s, t.from, t.Receipt})
	case is(errUnsent), is(seglog.ErrBadCopy):
		w.ignored[t.from] = now + restFactor*w.Patience
		delete(w.tried, t.Receipt) // another peer may have taken the same file
	case is(errGone), is(seglog.ErrMismatch), is(seglog.ErrCompacted), is(seglog.ErrUnavailable):
	default:
		return err
	}
	return nil
}

func (w *Worker) takePart(t *taking) (done bool, err error) {
	part, err := w.Fetch(t.from, t.First, t.Parts())
	if err != nil {
		return false, fmt.Errorf("%w: %s", errUnsent, err.Error()) // not wrapped, as the peer's damage is not this log's
	}
	if part == nil {
		return false, errGone
	}
	if whole, err := t.Add(part); !whole {
		return false, err
	}
	if part.Slice == nil {
		if err := pack.Verify(w.log, t.First, t.Last, part.Data); err != nil {
			return false, err
		}
	}
	return true, t.Finish()
}

func (w *Worker) endTaking() {
	if w.taking != nil {
		w.taking.Close()
		w.taking = nil
	}
}
