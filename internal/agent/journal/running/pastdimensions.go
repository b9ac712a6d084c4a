package running

import (
	"slices"
	"strings"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/varint"
)

// A late meter needs dimensions that later changes have replaced. So LastDimensions has one more record for a sandbox whose
// dimensions have changed. In place of dimensions, that record has these for each of the last such changes, oldest first:
//
//	the change's time | the length of the dimensions that it replaced | those dimensions
const maxReplaced = 32

// replaced is dimensions that a sandbox had until some time.
type replaced struct {
	until event.Time
	Dimensions
}

// pastOf returns the name of that record. No real name is invalid UTF-8.
func pastOf(name Name) Name { return Name{name.Tenant, name.Sandbox + "\xff"} }

func isPast(name Name) bool { return strings.HasSuffix(name.Sandbox, "\xff") }

func (l *LastDimensions) past(name Name) (all []replaced) {
	r := varint.NewReader([]byte(l.find(pastOf(name)).packed))
	for r.Len() > 0 && len(all) < maxReplaced {
		all = append(all, replaced{event.Time(r.Int()), Dimensions{string(r.Sized())}})
	}
	if !r.Done() {
		return nil
	}
	return all
}

// noteNone records that a sandbox has run here with no dimensions. Its next dimensions then replace none, whereas those
// of a new name also go to any meter that is dated before its first take.
func (l *LastDimensions) noteNone(name Name) {
	if past := pastOf(name); !l.has(past) {
		l.note(past, Dimensions{string(varint.AppendSized(appendInts(nil, int64(event.Unset)), ""))}, false)
	}
}

// DimensionsAt returns the dimensions that a sandbox's events on this host had last given at a time, whether or not it still runs.
// They are not nil if a later change has replaced them. A change that is dated after the journal's last event had a wrong clock, and is passed over.
func (t *Table) DimensionsAt(name Name, at, lastEvent event.Time) []event.Label {
	if at < lastEvent {
		for _, was := range t.Last.past(name) {
			if at < was.until && was.until <= lastEvent {
				return append([]event.Label{}, was.List()...)
			}
		}
	}
	return t.lastDimensions(name).List()
}

// keepReplaced keeps the dimensions that an event is about to replace, if it is a tracker's take or resize.
func (t *Table) keepReplaced(e *entry, kind event.Type, at event.Time, shape *event.Shape) {
	isNewName := kind.IsTake() && !e.last.Valid()
	if shape.Change == "" || Stops(kind) || kind != event.Claim && shape.Dimensions == nil || isNewName && len(t.Last.records) == 0 {
		return
	}
	had := t.lastDimensions(e.name())
	if t.packed = packDimensions(t.packed[:0], shape.Dimensions); string(t.packed) == had.packed {
		return
	}
	past := t.Last.past(e.name())
	if isNewName && had.packed == "" && len(past) == 0 {
		return
	}
	// When a start replays the change, the file may already have it, or the later changes.
	fromFile := e.sets().dimensions == Dimensions{}
	i := slices.IndexFunc(past, func(was replaced) bool { return was.until >= at })
	if i >= 0 && (past[i].until == at || fromFile && past[i].packed == string(t.packed)) {
		return
	}
	past = append(slices.DeleteFunc(past, func(was replaced) bool { return was.until > at }), replaced{at, had})
	var body []byte
	for _, was := range past[max(len(past)-maxReplaced, 0):] {
		body = varint.AppendSized(appendInts(body, int64(was.until)), was.packed)
	}
	t.Last.note(pastOf(e.name()), Dimensions{string(body)}, false)
}
