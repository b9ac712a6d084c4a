package running

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/crc"
	"github.com/larchpoint/plimsoll/internal/format/varint"
)

// A tracker with no history takes its sandboxes over from the journal, so it needs the names and terms of those that
// the table has dropped. So does a forced exit, to reap them. A dropped sandbox has a record on the Shelf, and its hash
// in Table.dropped says where that is. A name's last record is always its present one.
//
// On a crowded host each renew brings a sandbox back and another makes way. So a sandbox that has only been renewed
// keeps its record, whose time is then that of an earlier renew, of the same boot and at most RecordAge before the last.
const (
	// RecordAge is how much older than its sandbox's last renew a record can be.
	RecordAge = time.Hour

	// Parts is how many parts Tracked divides the sandboxes into.
	Parts = 128

	maxStrangers = 4096
	// tooManyStrangers stands for the hashes that there was no room for.
	tooManyStrangers = 0
)

// shelved is where a sandbox's record is. The zero value has none.
type shelved struct {
	offset uint32
	sum    uint32 // of all that calls for a new record if it changes; zero if unknown
}

// Found is a tracker's running sandbox.
type Found struct {
	Sandbox
	Spell event.Time // as SpellOf
}

func appendNameAndTerms(dst []byte, e *entry) []byte {
	name, more, tracked := e.name(), e.sets(), int64(0)
	if e.tracked {
		tracked = 1
	}
	for _, text := range [...]string{name.Tenant, name.Sandbox, more.sizes.packed, more.dimensions.packed} {
		dst = varint.AppendSized(dst, text)
	}
	return appendInts(dst, e.VCPUMilli, e.MemoryMiB, e.LeaseMS, tracked, int64(e.spell))
}

func appendInts(dst []byte, numbers ...int64) []byte {
	for _, n := range numbers {
		dst = binary.AppendVarint(dst, n)
	}
	return dst
}

func readName(r *varint.Reader) Name { return Name{string(r.Sized()), string(r.Sized())} }

func decodeRecord(body []byte) (f Found, intact bool) {
	r := varint.NewReader(body)
	f.Name = readName(&r)
	f.Sizes.packed, f.Dimensions.packed = string(r.Sized()), string(r.Sized())
	f.VCPUMilli, f.MemoryMiB, f.LeaseMS, f.Tracked = r.Int(), r.Int(), r.Int(), r.Int() == 1
	f.Spell, f.Time, f.LastChange = event.Time(r.Int()), event.Time(r.Int()), event.Time(r.Int())
	f.LastEvent = string(r.Sized())
	return f, r.Done()
}

// shelve returns the place of an up-to-date record of an entry that is being dropped, or the zero value.
func (t *Table) shelve(e *entry) shelved {
	if t.Shelf.limit == 0 || t.Shelf.resting {
		return shelved{}
	}
	body := appendNameAndTerms(t.packed[:0], e)
	t.packed = appendInts(body, int64(e.Time)/RecordAge.Microseconds(), int64(t.down.Time))
	sum := crc.Of(t.packed) | 1
	if sum == e.shelved.sum && e.last == event.Renew && e.changed == event.Unset {
		return e.shelved
	}
	t.recall(e)
	t.packed = varint.AppendSized(appendInts(body, int64(e.Time), int64(e.changed)), e.last.String())
	return shelved{t.Shelf.add(t.packed), sum}
}

// recall gives an entry that was once dropped the time of its last change, so that an older change cannot pass for the latest.
// Renews do without that time, and so read nothing from the disk.
func (t *Table) recall(e *entry) {
	if e.shelved.offset == 0 || e.changed != event.Unset || e.last.Valid() && (!e.live || !e.tracked) {
		return
	}
	f, intact := t.readRecord(e.shelved, e.name().hash())
	if !intact || !f.Tracked {
		return
	}
	e.changed = f.LastChange
	if e.last.Valid() { // a renew has brought the entry back, with all its terms
		return
	}
	if f.Time <= t.down.Time {
		f.Ended, f.EndedIn = t.down.Time, t.down.Spell
	}
	t.restoreEntry(e, &Stored{Sandbox: f.Sandbox, Spell: f.Spell, Changed: f.LastChange})
}

// readRecord returns false unless the record is intact and of the sandbox with that hash.
func (t *Table) readRecord(at shelved, hash uint64) (Found, bool) {
	body, err := t.Shelf.read(at.offset)
	f, intact := decodeRecord(body)
	return f, err == nil && intact && f.hash() == hash
}

// settleShelf writes the new records, and keeps the file within its limit.
func (t *Table) settleShelf() {
	if len(t.Shelf.unwritten) == 0 {
		return
	}
	err := t.Shelf.flush()
	if err == nil && t.Shelf.size > min(t.Shelf.compactAt, t.Shelf.limit) {
		err = t.Shelf.compact(t.moveRecord)
		if t.Shelf.size > t.Shelf.limit*7/8 { // it would be compacted at every turn
			t.giveUpShelf()
		}
	}
	if err != nil {
		t.giveUpShelf()
	}
}

// moveRecord reports whether a record is its sandbox's present one, and if so gives the sandbox the record's new offset.
func (t *Table) moveRecord(body []byte, from, to uint32) bool {
	r := varint.NewReader(body)
	name := readName(&r)
	if e := t.find(name); e != nil && e.shelved.offset == from {
		e.shelved.offset = to
		return true
	}
	hash := name.hash()
	set := t.dropped.setOf(hash)
	if set == nil || set.hashes[hash].offset != from {
		return false
	}
	set.put(hash, shelved{to, set.hashes[hash].sum})
	return true
}

// giveUpShelf forgets every record. Events matter more, so nothing else fails. Each sandbox gets a new record after a later renew.
func (t *Table) giveUpShelf() {
	t.Shelf.discard()
	t.Shelf.resting = true
	for e := range t.all {
		e.shelved = shelved{}
	}
	for i := range t.dropped {
		for hash := range t.dropped[i].hashes {
			t.dropped[i].put(hash, shelved{})
		}
	}
}

// SyncShelf returns the count that the list must save for ResumeShelf. That is zero if the shelf is empty.
func (t *Table) SyncShelf() int64 {
	if t.Shelf.sync() != nil {
		t.giveUpShelf()
	}
	if t.Shelf.resting = false; !t.Shelf.inUse() {
		return 0
	}
	return t.Shelf.base + t.Shelf.size
}

// ResumeShelf follows RestoreDropped. The file may be ahead of the list, as a replay brings back every sandbox that has changed since.
func (t *Table) ResumeShelf(count int64) {
	found := count > 0 && t.Shelf.open(count, func(offset uint32, body []byte) {
		r := varint.NewReader(body)
		name := readName(&r)
		if set := t.dropped.setOf(name.hash()); set != nil {
			set.put(name.hash(), shelved{offset: offset})
		} else if e := t.find(name); e != nil {
			e.shelved.offset = offset
		}
	})
	if !found {
		t.giveUpShelf()
		t.Shelf.base, t.Shelf.resting = max(t.Shelf.base, count), false
	}
}

// FindTracked returns a running sandbox that a tracker began, whether or not the table has dropped it.
func (t *Table) FindTracked(name Name) (Found, bool) {
	if e := t.find(name); e != nil {
		return e.found(), e.live && e.tracked
	}
	if set := t.dropped.setOf(name.hash()); set != nil {
		return t.unshelve(set, name.hash())
	}
	return Found{}, false
}

func (e *entry) found() Found {
	s := e.sandbox()
	s.LastChange = e.changed
	return Found{s, e.spell}
}

// unshelve reads a dropped sandbox's record, and reports whether a tracker began the sandbox. It forgets a record that it cannot read.
func (t *Table) unshelve(set *droppedSet, hash uint64) (Found, bool) {
	at := set.hashes[hash]
	if at.offset == 0 {
		return Found{}, false
	}
	f, intact := t.readRecord(at, hash)
	if !intact {
		set.put(hash, shelved{})
		return Found{}, false
	}
	f.Ended = set.ended.Time
	return f, f.Tracked
}

// Tracked returns one of the Parts of what FindTracked finds, by name. A name is always in the same part.
func (t *Table) Tracked(part int) (all []Found) {
	for e := range t.all {
		if e.live && e.tracked && int(e.name().hash()%Parts) == part {
			all = append(all, e.found())
		}
	}
	for i := range t.dropped {
		for hash := range t.dropped[i].hashes {
			if int(hash%Parts) != part {
				continue
			}
			if f, tracked := t.unshelve(&t.dropped[i], hash); tracked {
				all = append(all, f)
			}
		}
	}
	slices.SortFunc(all, func(a, b Found) int { return a.compare(b.Name) })
	return all
}

// Shelved returns one of the Parts of the dropped sandboxes that have records, by name, and how many more could not be read.
func (t *Table) Shelved(part int) (all []Sandbox, unread int) {
	for i := range t.dropped {
		for hash, at := range t.dropped[i].hashes {
			if int(hash%Parts) != part || at.offset == 0 {
				continue
			}
			if f, _ := t.unshelve(&t.dropped[i], hash); f.Name == (Name{}) {
				unread++
			} else {
				all = append(all, f.Sandbox)
			}
		}
	}
	slices.SortFunc(all, func(a, b Sandbox) int { return a.compare(b.Name) })
	return all, unread
}

// Nameless is Unlisted, without those that have records.
func (t *Table) Nameless(overMS int64) int {
	count := t.Unlisted(overMS)
	for _, set := range t.dropped {
		if set.leaseMS > overMS {
			count -= set.shelved
		}
	}
	return count
}

// MayLackTracked reports whether a running sandbox of a tracker may be in none of the Parts.
func (t *Table) MayLackTracked() bool {
	unshelved := slices.ContainsFunc(t.dropped, func(set droppedSet) bool { return set.shelved < len(set.hashes) })
	return unshelved || t.untraced || len(t.strangers) > 0
}

// NoteStranger takes a tracker's take, renew or stop that another journal of the host has landed, for a sandbox that has no entry.
// The sandbox may be on another machine, so it is not listed. It counts for MayLackTracked until it stops or has an entry.
// NoteStranger reports whether that is news.
func (t *Table) NoteStranger(name Name, kind event.Type) bool {
	hash, before := name.hash(), len(t.strangers)
	switch {
	case Stops(kind):
		delete(t.strangers, hash)
	case t.strangers[hash]:
	case before >= maxStrangers:
		t.RestoreStrangers([]uint64{tooManyStrangers})
	default:
		t.RestoreStrangers([]uint64{hash})
	}
	return len(t.strangers) != before
}

// Strangers returns what the list must save for RestoreStrangers.
func (t *Table) Strangers() []uint64 { return slices.Sorted(maps.Keys(t.strangers)) }

// RestoreStrangers takes what Strangers returned.
func (t *Table) RestoreStrangers(hashes []uint64) {
	for _, hash := range hashes {
		if t.strangers == nil {
			t.strangers = map[uint64]bool{}
		}
		t.strangers[hash] = true
	}
}
