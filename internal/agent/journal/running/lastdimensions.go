package running

import (
	"bytes"
	"errors"
	"io/fs"

	"github.com/larchpoint/plimsoll/event"
)

// A meter gets its sandbox's dimensions even if it comes long after the sandbox has stopped, as a sleeper's storage does.
// The table forgets a stopped sandbox within minutes, so its dimensions go to a file when it stops. Each record is
//
//	the hash of the name (8) | its recordKind (1) | the dimensions
//
// A name's last record counts. The file is synced before the list, and a replay writes the later records again.
// Zeros follow the records, as room for those of the running sandboxes if the disk fills.
const (
	// maxLastDimensions is how many names the file may have, with those of pastOf. Past that, or past its limit of bytes, it forgets some.
	maxLastDimensions = 100_000 * 4 / 3
	// A rewrite leaves the file at most keptEighths full. It spares replaced dimensions up to sparedPastEighths,
	// and last ones up to the other eighths or sparedLastNames.
	keptEighths       = 7
	sparedPastEighths = 1
	sparedLastNames   = maxLastDimensions / 2
	// maxUnwritten is how many bytes of records may wait in memory while the disk refuses them.
	maxUnwritten = 1 << 20

	lastHeadBytes = 9
)

// LastDimensions keeps the dimensions of a tracker's sandboxes that the table no longer has. The zero value keeps nothing.
type LastDimensions struct {
	Shelf
	records map[uint64]lastRecord // by the hash of the name; only those that have dimensions
	spare   int64                 // how many zeros should follow the records
	padded  int64                 // where those zeros end
}

type lastRecord struct {
	offset uint32
	size   uint32 // in the file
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
		l.records[le.Uint64(body)] = lastRecord{offset, uint32(len(body) + frameBytes), recordKind(body[lastHeadBytes-1])}
	}
}

func (l *LastDimensions) note(name Name, dimensions Dimensions, lives bool) {
	if l.limit == 0 || dimensions == (Dimensions{}) && !l.has(name) {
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

func (l *LastDimensions) has(name Name) bool {
	return len(l.records) > 0 && l.records[name.hash()].offset != 0
}

// expect asks for room for so many more records like one with these dimensions.
func (l *LastDimensions) expect(count int, like Dimensions) {
	l.spare = min(max(l.spare, int64(count*(frameBytes+lastHeadBytes+len(like.packed)))), l.limit/8)
}

// Bytes is the size of the file.
func (l *LastDimensions) Bytes() int64 { return max(l.size, l.padded) }

// TakeRoom follows each commit, for which the disk has just had room. It writes the new records and the zeros, and syncs nothing.
func (l *LastDimensions) TakeRoom() {
	if l.spare > 0 && !l.inUse() {
		l.add([]byte{0}) // too short to count, but it begins the file
	}
	if !l.inUse() || l.write() != nil || l.resting || l.Bytes() >= l.size+l.spare {
		return
	}
	end := l.size + l.spare*9/8
	zeros := make([]byte, min(end-l.Bytes(), shelfBuffer))
	for from := l.Bytes(); from < end && !l.resting; from = l.padded {
		n, err := l.file.WriteAt(zeros[:min(end-from, shelfBuffer)], from)
		l.padded, l.resting = from+int64(n), err != nil
	}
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
	if l.fits(room{len(l.records), l.size}, 8) && l.size <= l.compactAt {
		return nil
	}
	l.rewrite(false)
	if !l.resting && !l.fits(room{len(l.records), l.size - shelfHeadBytes}, keptEighths) {
		l.rewrite(true)
	}
	return nil
}

// room is how much of the file some records take.
type room struct {
	names int
	bytes int64
}

func (r *room) add(record lastRecord, times int) {
	r.names += times
	r.bytes += int64(times) * int64(record.size)
}

// fits reports whether r is within so many eighths of both limits of the file.
func (l *LastDimensions) fits(r room, eighths int) bool {
	return r.names <= maxLastDimensions*eighths/8 && r.bytes <= l.limit*int64(eighths)/8
}

// chooseForgotten returns a function that takes each record, oldest first, and says whether to forget it.
// Last dimensions and replaced ones each have a share that is spared, so that neither can push out all of the other.
func (l *LastDimensions) chooseForgotten(evenLiving bool) func(lastRecord) bool {
	var all, last, past room
	count := func(r lastRecord, times int) {
		if all.add(r, times); r.kind == ofPast {
			past.add(r, times)
		} else {
			last.add(r, times)
		}
	}
	for _, r := range l.records {
		count(r, 1)
	}
	return func(r lastRecord) bool {
		spared := last.names <= sparedLastNames && l.fits(last, keptEighths-sparedPastEighths)
		if r.kind == ofPast {
			spared = l.fits(past, sparedPastEighths)
		}
		if spared || l.fits(all, keptEighths) || r.kind == ofLiving && !evenLiving {
			return false
		}
		count(r, -1)
		return true
	}
}

// rewrite leaves out the outdated records, and the oldest of the others if the file is nearly full.
func (l *LastDimensions) rewrite(evenLiving bool) {
	var next LastDimensions
	forgets := l.chooseForgotten(evenLiving)
	err := l.compact(func(body []byte, from, to uint32) bool {
		if len(body) <= lastHeadBytes {
			return false
		}
		if r := l.records[le.Uint64(body)]; r.offset != from || forgets(r) {
			return false
		}
		next.index(to, body)
		return true
	})
	switch {
	case len(l.records) == 0 || errors.Is(err, fs.ErrNotExist) && len(next.records) == 0: // no record is left
		l.discard()
		l.padded = 0
	case err == nil:
		l.records, l.padded = next.records, 0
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

// keepLast follows an event that has changed an entry.
func (t *Table) keepLast(e *entry) {
	switch had := e.sets().dimensions; {
	case !e.tracked || had == Dimensions{}:
	case e.live:
		t.Last.expect(t.running, had)
	default:
		t.Last.note(e.name(), had, e.last == event.Hibernate)
	}
}

// beforeForgetting is for a stopped entry that leaves the table.
func (t *Table) beforeForgetting(e *entry) {
	switch {
	case !e.tracked || t.Last.has(e.name()):
	case e.sets().dimensions == Dimensions{}:
		t.Last.noteNone(e.name())
	default:
		t.keepLast(e)
	}
}

// beforeChange prepares an entry for the terms of a tracker's take or resize. A take has only the sets that it gives,
// since another host may have changed them while the sandbox was away. Meters still get the last dimensions that were given here.
func (t *Table) beforeChange(e *entry, kind event.Type, shape *event.Shape) {
	switch had := e.sets().dimensions; {
	case shape.Change == "":
		return
	case kind == event.Claim || shape.Dimensions != nil:
		// Equal dimensions stay in the file, or a replay of this change would find that they had replaced none.
		if t.Last.has(e.name()) && t.Last.find(e.name()).packed != string(packDimensions(nil, shape.Dimensions)) {
			t.Last.note(e.name(), Dimensions{}, true)
		}
	case kind.IsTake() && had != (Dimensions{}):
		t.Last.note(e.name(), had, true)
	}
	if kind.IsTake() {
		t.replaceSets(e, sets{})
	}
}
