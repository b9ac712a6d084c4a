package fold

import (
	"encoding/binary"
	"slices"
	"unsafe"

	"github.com/zeebo/xxh3"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
	"github.com/larchpoint/plimsoll/internal/biller/warm"
)

// tracking is the tracks of the sandboxes that a producer has named lately. It has no pointer for
// each, so the collector passes over it.
//
// A worker borrows it for a large batch: it works on a copy in its own memory, which is in its cache
// and has room to grow, and then gives back the tracks that are worth keeping. So a sandbox that
// begins and ends within the batch never reaches the producer's memory.
type tracking struct {
	tracks []track
	index  ident.Index // one more than a key's place in tracks
	text   []byte      // the tracks' bodies, and what they have outgrown
}

// extent is where a body is in tracking.text.
type extent struct{ at, length, room uint32 }

const trackBytes = int64(unsafe.Sizeof(track{})) + 16 // with its slot in the index

func (k *tracking) bytes() int64 { return int64(cap(k.tracks))*trackBytes + int64(cap(k.text)) }

func (k *tracking) keyAt(i int32) *ident.Key { return &k.tracks[i].key }

func (k *tracking) body(t *track) []byte { return k.text[t.body.at:][:t.body.length] }

// hasLongName reports whether a track's body begins with a name that is not worth copying at each weeding.
func (k *tracking) hasLongName(t *track) bool {
	const long = 256
	if t.body.length <= long {
		return false
	}
	length, _ := binary.Uvarint(k.body(t))
	return length > long
}

// write adds to a track's body.
func (k *tracking) write(t *track, more []byte) {
	length := t.body.length + uint32(len(more))
	if length > t.body.room {
		old, at := k.body(t), len(k.text)
		t.body.at, t.body.room = uint32(at), 2*length
		k.text = slices.Grow(k.text, int(t.body.room))[:at+int(t.body.room)]
		copy(k.text[at:], old)
	}
	copy(k.text[t.body.at+t.body.length:], more)
	t.body.length = length
}

// reindex makes the index anew, with room for so many more tracks.
func (k *tracking) reindex(more int) {
	k.index.Reset(len(k.tracks) + more)
	for i := range k.tracks {
		key := &k.tracks[i].key
		k.index.Fill(k.index.Find(key, k.keyAt), key)
	}
}

// needsWeeding reports whether a batch is large for the producer, or small ones have added up.
func (p *producer) needsWeeding(shapes int) bool {
	return len(p.tracks)+shapes > p.keptTracks+p.keptTracks/8+32 || len(p.text) > 2*p.keptText+16*p.keptTracks+1024
}

// mostDeskText is the room for bodies that a worker keeps between batches. Nothing counts it.
const mostDeskText = 2 << 20

// borrow swaps a producer's tracking for a copy in the worker's memory.
func (w *folder) borrow(p *producer) {
	warm.Slice(p.tracks)
	warm.Slice(p.text)
	w.desk.tracks = append(w.desk.tracks[:0], p.tracks...)
	w.desk.text = append(w.desk.text[:0], p.text...)
	p.tracking, w.desk = w.desk, p.tracking
}

// giveBack ends borrow. It files and drops the tracks that keep does not want.
func (w *folder) giveBack(p *producer, keep func(*track) bool) {
	w.kept, p.keptText = w.kept[:0], 0
	for i := range p.tracks {
		t := &p.tracks[i]
		if p.hasLongName(t) {
			w.file(p, t)
		}
		if keep(t) {
			w.kept = append(w.kept, t)
			p.keptText += int(t.body.length)
		} else if t.slice != noSlice {
			w.file(p, t)
		}
	}
	p.tracking, w.desk, p.keptTracks = w.desk, p.tracking, len(w.kept)
	p.tracks, p.text = emptied(p.tracks, p.keptTracks), emptied(p.text, p.keptText)
	for _, t := range w.kept {
		if body := w.desk.body(t); len(body) > 0 {
			t.body.at, t.body.room = uint32(len(p.text)), t.body.length
			p.text = append(p.text, body...)
		}
		p.tracks = append(p.tracks, *t)
	}
	p.reindex(0)
	if cap(w.desk.text) > mostDeskText {
		w.desk.text = nil
	}
}

// emptied returns an empty slice with room for n values, and not for many more.
func emptied[T any](old []T, n int) []T {
	if cap(old) < n || cap(old) > 2*n {
		return make([]T, 0, n+n/8)
	}
	return old[:0]
}

// weed files and drops the tracks that keep does not want.
func (w *folder) weed(p *producer, keep func(*track) bool) {
	w.borrow(p)
	w.giveBack(p, keep)
}

// count adds to the worker's bytes what a producer's have changed by.
func (w *folder) count(p *producer) {
	w.bytes += p.bytes() - p.counted
	p.counted = p.bytes()
}

// keyOfTracked returns the key of a batch's shape, given those of the shapes before it. Each change has a shape of its
// own, so a tracked sandbox has several. Finding an earlier one takes a fraction of the time of hashing the name again.
func (w *folder) keyOfTracked(shapes []event.Shape, i int) ident.Key {
	shape := &shapes[i]
	last := &w.lastShapes[xxh3.HashString(shape.Sandbox)%uint64(len(w.lastShapes))]
	earlier := int(*last)
	*last = uint16(i)
	if earlier < i && shapes[earlier].Sandbox == shape.Sandbox && shapes[earlier].Tenant == shape.Tenant {
		return w.keys[earlier]
	}
	return ident.KeyOf(shape.Tenant, shape.Sandbox)
}

// resolve finds or makes the track of each of a batch's shapes. Each loop is short, so that its
// look-ups wait for memory together.
func (w *folder) resolve(p *producer, shapes []event.Shape, atLevel2 bool) {
	w.keys, w.shapes = w.keys[:0], slices.Grow(w.shapes[:0], len(shapes))[:len(shapes)]
	w.strides = slices.Grow(w.strides[:0], len(shapes))[:len(shapes)]
	warm.Slice(shapes)
	for i := range shapes {
		warm.Name(shapes[i].Sandbox)
	}
	for i := range shapes {
		shape, slot := &shapes[i], &w.shapes[i]
		*slot = shapeSlot{} // a fuller literal would be made elsewhere, and copied
		slot.terms.Set(shape.Sizes)
		slot.assumed, slot.marks = event.IsAssumed(shape.Labels), rules.MarksOf(shape, atLevel2)
		if !shape.Tracked {
			w.keys = append(w.keys, ident.KeyOf(shape.Tenant, shape.Sandbox))
			continue
		}
		slot.boot, slot.change = rules.BootOf(shape), rules.ChangeOf(shape)
		w.keys = append(w.keys, w.keyOfTracked(shapes, i))
	}
	if room := len(p.tracks) + len(shapes); room > cap(p.tracks) {
		p.tracks = append(make([]track, 0, room+room/8), p.tracks...)
	}
	known := len(p.tracks)
	w.tenants = w.tenants[:0]
	for i := range w.keys {
		k := &w.keys[i]
		slot := p.index.Find(k, p.keyAt)
		if slot.Number != 0 {
			w.shapes[i].track = &p.tracks[slot.Number-1]
			continue
		}
		p.index.Fill(slot, k)
		p.tracks = append(p.tracks, track{})
		t := &p.tracks[len(p.tracks)-1]
		t.key, t.slice, t.filedIn, t.lease = *k, noSlice, noSlice, unknown
		w.shapes[i].track = t
		w.tenants = append(w.tenants, shapes[i].Tenant)
	}
	for i, tenant := range w.tenants {
		if i%warm.Together == 0 {
			ident.WarmNumbers(&w.config.Tenants, w.tenants[i:])
		}
		p.tracks[known+i].tenant = w.config.TenantNumber(tenant)
	}
	clear(w.tenants)
}
