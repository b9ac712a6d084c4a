package running

import (
	"bytes"
	"errors"
	"io/fs"

	"github.com/larchpoint/plimsoll/event"
)

// A meter gets its sandbox's dimensions even if it comes long after the sandbox has stopped, as a sleeper's storage does.
// The table forgets a stopped sandbox within minutes, so the dimensions that leave the table go to a file. Each record is
//
//	the hash of the name (8) | its recordKind (1) | the dimensions
//
// A name's last record counts. The file is synced before the list, and a replay writes the later records again.
const (
	// maxLastDimensions is how many names the file may have, with those of pastOf. Past that, or past its limit of bytes, it forgets some.
	maxLastDimensions = 100_000 * 4 / 3
	// maxUnwritten is how many bytes of records may wait in memory while the disk refuses them.
	maxUnwritten = 1 << 20

	lastHeadBytes = 9
)

// LastDimensions keeps the dimensions of a tracker's sandboxes that the table no longer has. The zero value keeps nothing.
type LastDimensions struct {
	Shelf
	records map[uint64]lastRecord // by the hash of the name; only those that have dimensions
}

type lastRecord struct {
	offset uint32
	kind   recordKind
}

type recordKind byte

const (
	ofEnded recordKind = iota
	ofLiving
	ofPast // see pastOf
)

// Resume reads the file, up to any damage.
func (l *LastDimensions) Resume() {
	if !l.open(0, l.index) {
		l.discard()
		l.records = nil
	}
}

func (l *LastDimensions) index(offset uint32, body []byte) {
	switch {
	case len(body) < lastHeadBytes:
	case len(body) == lastHeadBytes:
		delete(l.records, le.Uint64(body))
	default:
		if l.records == nil {
			l.records = map[uint64]lastRecord{}
		}
		l.records[le.Uint64(body)] = lastRecord{offset, recordKind(body[lastHeadBytes-1])}
	}
}

func (l *LastDimensions) note(name Name, dimensions Dimensions, lives bool) {
	if l.limit == 0 || dimensions == (Dimensions{}) && (len(l.records) == 0 || l.records[name.hash()].offset == 0) {
		return
	}
	if len(l.unwritten) >= shelfBuffer && l.write() != nil && len(l.unwritten) >= maxUnwritten {
		delete(l.records, name.hash())
		return
	}
	kind := ofEnded
	if lives {
		kind = ofLiving
	} else if isPast(name) {
		kind = ofPast
	}
	body := append(le.AppendUint64(nil, name.hash()), byte(kind))
	body = append(body, dimensions.packed...)
	l.index(l.add(body), body)
}

func (l *LastDimensions) find(name Name) Dimensions {
	offset := l.records[name.hash()].offset
	if offset == 0 {
		return Dimensions{}
	}
	var body []byte
	var err error
	if int64(offset) < l.size {
		body, err = l.read(offset)
	} else {
		rest := l.unwritten[int64(offset)-l.size:]
		body, err = readFramed(bytes.NewReader(rest), int64(len(rest)))
	}
	if err != nil {
		return Dimensions{}
	}
	return Dimensions{string(body[lastHeadBytes:])}
}

// Sync comes before the list is saved. Events matter more, so a failure only leaves the records for the next try.
func (l *LastDimensions) Sync() {
	if l.resting = false; l.write() == nil {
		_ = l.sync()
	}
}

// write adds the new records to the file, and keeps the file within its limits.
func (l *LastDimensions) write() error {
	if err := l.flush(); err != nil || l.resting {
		return err
	}
	isOver := func(eighths int) bool {
		return len(l.records) > maxLastDimensions*eighths/8 || l.size > l.limit*int64(eighths)/8
	}
	if !isOver(8) && l.size <= l.compactAt {
		return nil
	}
	l.rewrite(ofPast, 0)
	for _, kind := range []recordKind{ofPast, ofEnded, ofLiving} {
		for !l.resting && isOver(7) && l.hasAny(kind) {
			l.rewrite(kind, 1+len(l.records)/4)
		}
	}
	return nil
}

func (l *LastDimensions) hasAny(kind recordKind) bool {
	for _, r := range l.records {
		if r.kind == kind {
			return true
		}
	}
	return false
}

// rewrite leaves out the outdated records, and so many of the oldest records of one kind.
func (l *LastDimensions) rewrite(kind recordKind, forget int) {
	var next LastDimensions
	err := l.compact(func(body []byte, from, to uint32) bool {
		if len(body) <= lastHeadBytes || l.records[le.Uint64(body)].offset != from {
			return false
		}
		if recordKind(body[lastHeadBytes-1]) == kind && forget > 0 {
			forget--
			return false
		}
		next.index(to, body)
		return true
	})
	switch {
	case len(l.records) == 0 || errors.Is(err, fs.ErrNotExist) && len(next.records) == 0: // no record is left
		l.discard()
	case err == nil:
		l.records = next.records
	default:
		l.resting = true
	}
}

// lastDimensions returns the dimensions that a sandbox's events on this host last gave, whether or not it still runs.
func (t *Table) lastDimensions(name Name) Dimensions {
	if f, _ := t.FindTracked(name); f.Dimensions != (Dimensions{}) {
		return f.Dimensions
	}
	return t.Last.find(name)
}

// beforeChange prepares an entry for the terms of a tracker's take or resize. A take has only the sets that it gives,
// since another host may have changed them while the sandbox was away. Meters still get the last dimensions that were given here.
func (t *Table) beforeChange(e *entry, kind event.Type, shape *event.Shape) {
	switch had := e.sets().dimensions; {
	case shape.Change == "":
		return
	case kind == event.Claim || shape.Dimensions != nil:
		t.Last.note(e.name(), Dimensions{}, true)
	case kind.IsTake() && had != (Dimensions{}):
		t.Last.note(e.name(), had, true)
	}
	if kind.IsTake() {
		t.replaceSets(e, sets{})
	}
}
