package stamp

import (
	"cmp"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/holds"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

const (
	// MaxWalls bounds the file under a clock that steps all the time. The oldest are forgotten.
	MaxWalls = 64
	// LateWithin is how long after a wrong clock has been corrected its times are still expected.
	LateWithin = holds.MaxTTL
)

// wall is a stretch of one boot in which the wall clock did not step, and the journal's view of it did not change.
type wall struct {
	BootID string       `json:"boot_id"`
	Offset clock.Offset `json:"offset,string"`
	// Kept is the offset of the journal's time. It is the true one, unless Unchecked.
	Kept      clock.Offset `json:"kept,string"`
	Unchecked bool         `json:"unchecked,omitzero"`
	// On the boot-time clock: the earliest that it can have begun, when it was first seen, and the latest
	// that it can have ended. The last of a boot ends when it was last seen.
	From time.Duration `json:"from"`
	Seen time.Duration `json:"seen"`
	To   time.Duration `json:"to"`
	// Floor is the journal's when it was last seen, or Unset.
	Floor event.Time `json:"floor,omitzero"`
	// Least and Most bound the offsets that a right clock has had in the stretch. Zero stands for Offset.
	Least clock.Offset `json:"least,omitzero,string"`
	Most  clock.Offset `json:"most,omitzero,string"`
}

// right reports whether the wall clock is known to have had the true time.
func (w *wall) right() bool { return !w.Unchecked && w.Offset == w.Kept }

// offsetsWith returns the least and the most offset that the clock has had in this stretch or the next.
func (w *wall) offsetsWith(next *wall) (least, most clock.Offset) {
	least = min(cmp.Or(w.Least, w.Offset), cmp.Or(next.Least, next.Offset))
	return least, max(cmp.Or(w.Most, w.Offset), cmp.Or(next.Most, next.Offset))
}

// follow gives a right clock's stretch the offset that the clock has now.
func (w *wall) follow(offset clock.Offset) {
	w.Least, w.Most = w.offsetsWith(&wall{Offset: offset})
	w.Offset, w.Kept = offset, offset
}

// continuedBy reports whether next says nothing new. A clock that is right may step, as long as all of its steps
// together stay within the skew. One offset dates the whole stretch, so more would misdate the stretch's start.
func (w *wall) continuedBy(next *wall, skew time.Duration) bool {
	if w.right() && next.right() {
		least, most := w.offsetsWith(next)
		return w.BootID == next.BootID && least.Within(skew, most)
	}
	return w.BootID == next.BootID && w.Unchecked == next.Unchecked && w.Offset.Within(SameClock, next.Offset) && w.Kept.Within(SameClock, next.Kept)
}

// walls is what the host's wall clock has shown, oldest first. It is what callers date their events by.
type walls []wall

// resume adds what the mark says: how long the last stretch went on, or the first, which is not saved by itself.
func (ws *walls) resume(a Basis, v Vitals) {
	if n := len(*ws); n > 0 && (*ws)[n-1].BootID == v.BootID {
		last, offset := &(*ws)[n-1], clock.OffsetOf(v.Time, v.Boot)
		if last.right() && v.Boot > last.To && last.Kept.Within(time.Second, offset) { // a slight drift is not saved
			last.follow(offset)
		}
		last.To = max(last.To, v.Boot)
	} else if n == 0 && a.Time != event.Unset && !a.Borrowed {
		*ws = walls{{BootID: a.BootID, Offset: *cmp.Or(a.WrongWall, new(a.offset())), Kept: a.offset(), Seen: v.Opened, To: max(a.Boot, v.Boot)}}
		if first := &(*ws)[0]; first.right() && v.BootID == a.BootID && v.Least != 0 {
			first.Least = min(v.Least, first.Offset)
		}
	} else if n == 0 && v.Boot > 0 {
		offset := clock.OffsetOf(v.Time, v.Boot)
		*ws = walls{{BootID: v.BootID, Offset: offset, Kept: offset, Unchecked: true, Seen: v.Opened, To: v.Boot}}
	}
}

// note takes a reading, and reports whether it begins a new stretch.
func (ws *walls) note(bootID string, at Reading, skew time.Duration) bool {
	next := wall{
		BootID: bootID, Offset: clock.OffsetOf(at.Wall, at.Boot), Kept: clock.OffsetOf(at.Time, at.Boot), Unchecked: at.Unchecked,
		Seen: at.Boot, To: at.Boot,
	}
	if n := len(*ws); n > 0 && (*ws)[n-1].BootID == bootID {
		last := &(*ws)[n-1]
		if next.From = at.Boot; !last.Offset.Within(SameClock, next.Offset) { // nothing says when it stepped
			next.From = min(last.To, at.Boot)
		}
		if last.To = at.Boot; last.continuedBy(&next, skew) {
			if last.right() {
				last.follow(next.Offset)
			}
			return false
		}
	}
	*ws = append((*ws)[max(len(*ws)+1-MaxWalls, 0):], next)
	return true
}

// check gives every unchecked stretch its true offset, and reports whether there was one.
func (ws *walls) check(skew time.Duration, trueOffset func(*wall) clock.Offset) bool {
	if !slices.ContainsFunc(*ws, func(w wall) bool { return w.Unchecked }) {
		return false
	}
	var checked walls
	for _, w := range *ws {
		n := len(checked)
		if w.Unchecked {
			if w.Kept, w.Unchecked = trueOffset(&w), false; w.Kept.Within(SameClock, w.Offset) {
				w.Kept = w.Offset
			}
		}
		if n > 0 && checked[n-1].continuedBy(&w, skew) {
			last := &checked[n-1]
			if last.To = w.To; last.right() {
				last.Least, last.Most = last.offsetsWith(&w)
			}
		} else {
			checked = append(checked, w)
		}
	}
	*ws = checked
	return true
}

// lastChecked returns the latest true time at which a checked stretch was seen, or Unset.
func (ws walls) lastChecked() (last event.Time) {
	for _, w := range ws {
		if !w.Unchecked {
			last = max(last, w.Kept.At(w.To))
		}
	}
	return last
}

// before returns the stretches that precede a boot. If the boot has been forgotten, so have those stretches.
func (ws walls) before(bootID string) walls {
	first := slices.IndexFunc(ws, func(w wall) bool { return w.BootID == bootID })
	return ws[:max(first, 0)]
}

// misjudged reports whether a stretch was found wrong by a time that has since proved wrong itself. The verdict
// put it before a time that had already passed, while its own readings lie between that and the present.
// Or it put it after the present, and its own readings are not.
func (ws walls) misjudged(i int, present event.Time, skew time.Duration) bool {
	w, passed := &ws[i], ws[:i].lastChecked()
	judged, last := w.Kept.At(w.To), w.Offset.At(w.To)
	refutes := func(earliest event.Time) bool { return judged < earliest && earliest <= last }
	early := refutes(passed.Add(-skew)) || refutes(w.Floor.Add(-skew-CeilingLead))
	return (early || judged > present.Add(skew)) && last <= present.Add(skew)
}

// showed returns the stretch in which the wall clock last showed t, give or take the skew, or nil. It also
// returns how long ago that was, leaving out the time while the machine was down. A clock that is long gone
// counts only if it was right, or if no right one can have shown t by the present.
func (ws walls) showed(t event.Time, at Reading, skew time.Duration) (found *wall, ago time.Duration) {
	var now time.Duration // on the boot-time clock of the stretch at hand
	for i := len(ws) - 1; i >= 0; i-- {
		w, to := &ws[i], ws[i].To
		switch {
		case i == len(ws)-1:
			now = w.To
		case w.BootID != ws[i+1].BootID:
			if now += w.To - ws[i+1].Seen; !w.right() && !at.Unchecked && !ws.misjudged(i, at.Time, skew) { // the machine can have outlived the journal's process
				to += LateWithin
			}
		}
		first, last := w.Offset.At(w.From), w.Offset.At(to)
		if i == len(ws)-1 { // its offset may have drifted since it was noted
			last = max(last, at.Wall)
		}
		gone := now-w.To > LateWithin && !w.right() && !w.Unchecked && t <= at.Time.Add(skew)
		if gone || t < first.Add(-skew) || t > last.Add(skew) {
			continue
		}
		outside := max(first.Sub(t), t.Sub(w.Offset.At(w.To)), 0)
		if age := max(w.Offset.At(now).Sub(t), 0) + 2*outside; found == nil || age < ago {
			found, ago = w, age
		}
	}
	return found, ago
}
