package dst

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retryid"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

func holdsIDs(path string) bool { return strings.HasPrefix(path, journalDir+"/ids-") }

// lostID reports whether the disk has neither a readable record of an event, nor its id in a file that no fault has struck.
func (h *host) lostID(f *fact) bool {
	image, key := h.disk.Snapshot(), binary.LittleEndian.AppendUint64(nil, retryid.Key(f.event.ID))
	for _, path := range image.Paths() {
		if holdsIDs(path) && !slices.Contains(h.id.struckIDs, path) {
			data, err := disk.ReadFile(image, path)
			must(err)
			if bytes.Contains(data, key) {
				return false
			}
		}
	}
	for record := range h.readable(image) {
		if record.fact == f {
			return false
		}
	}
	return true
}

// noteSavedAgain records a retry that gave the time asked, and that the journal has just taken for a new event.
func (h *host) noteSavedAgain(f *fact, asked event.Time, saved journal.Saved) {
	h.noteID(f)
	h.check.appends++
	try := &fact{number: f.number, host: f.host, event: f.event, order: h.check.appends, saved: saved, stamp: h.circumstances(), dated: f.retryTime}
	try.event.Time = asked
	try.rivals, try.ungranted = h.rivals(try), h.grantFor(f.event.Tenant) == event.MaxTime
	f.savedAgain = append(f.savedAgain, try)
}

// checkTries returns the earliest try of an event that passes every check of its order, place and time.
// last is the order of what its producer landed before.
func (h *history) checkTries(f *fact, at place, last int) *fact {
	if len(f.savedAgain) == 0 {
		h.checkTry(f, at, last)
		return f
	}
	var reasons []string
	var promise string
	for _, try := range append([]*fact{f}, f.savedAgain...) {
		stamped := h.lastStamped[try.stamp.by]
		failure := failureOf(func() { h.checkTry(try, at, last) })
		if failure == nil {
			if try != f {
				h.check.reached["a later try landed"]++
			}
			return try
		}
		h.lastStamped[try.stamp.by] = stamped
		promise, reasons = failure.Promise, append(reasons, failure.Error())
	}
	fail(promise, "%v lands as none of its tries: %s", f, strings.Join(reasons, "; "))
	return nil
}

func (h *history) checkTry(f *fact, at place, last int) {
	if f.order < last {
		fail("P2", "%v lands as %v seq %d, and is append %d; the last was append %d", f, at.Producer, at.seq, f.order, last)
	}
	h.checkPlace(f, at)
	h.checkTrueTime(f, at)
	h.checkDated(f, at)
	h.checkDuration(f, at)
}

// failureOf returns what a check fails with, or nil.
func failureOf(check func()) (failure *Failure) {
	defer func() {
		r := recover()
		if failure, _ = r.(*Failure); r != nil && failure == nil {
			panic(r)
		}
	}()
	check()
	return nil
}
