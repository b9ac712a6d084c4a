package fold

import (
	"encoding/binary"
	"runtime"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
	"github.com/larchpoint/plimsoll/internal/biller/warm"
)

// desk has the tracks of the batch that a worker is folding, unpacked. It stays in the worker's cache, and a sandbox
// that begins and ends within a large batch never reaches its producer's memory.
type desk struct {
	tracks []track
	homes  []int32     // for each, one more than its place in the producer's tracks, or 0
	index  ident.Index // one more than a key's place in tracks
	text   []byte      // the bodies that have outgrown their room
}

// keepText keeps some memory for the next batch's bodies, unless that is much. Nothing counts it.
func (d *desk) keepText(text []byte) {
	const most = 2 << 20
	if d.text = text[:0]; cap(text) > most {
		d.text = nil
	}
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
func (w *folder) resolve(p *producer, shapes []event.Shape, level int) {
	w.level = level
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
		slot.assumed, slot.marks = event.IsAssumed(shape.Labels), rules.MarksOf(shape, level)
		slot.ofReap, slot.down = rules.StopMarks(event.Reap, shape), shape.Down
		if !shape.Tracked {
			w.keys = append(w.keys, ident.KeyOf(shape.Tenant, shape.Sandbox))
			continue
		}
		slot.boot, slot.change = rules.BootOf(shape, level), rules.ChangeOf(shape)
		w.keys = append(w.keys, w.keyOfTracked(shapes, i))
	}
	w.takeTracks(p, shapes)
}

// takeTracks gives each shape its track on the desk, given the shapes' keys.
func (w *folder) takeTracks(p *producer, shapes []event.Shape) {
	d := &w.desk
	d.tracks, d.homes, w.tenants = slices.Grow(d.tracks[:0], len(shapes)), d.homes[:0], w.tenants[:0]
	d.index.Reset(len(shapes))
	var lines byte
	for i := range w.keys {
		if guess := p.index.Guess(&w.keys[i]); guess != 0 {
			packed := &p.tracks[guess-1]
			lines += packed.key[0] + byte(packed.seq) + packed.bits
		}
	}
	runtime.KeepAlive(lines)
	for i := range w.keys {
		k := &w.keys[i]
		slot := d.index.Find(k, func(i int32) *ident.Key { return &d.tracks[i].key })
		if slot.Number != 0 {
			w.shapes[i].track = &d.tracks[slot.Number-1]
			continue
		}
		d.index.Fill(slot, k)
		home := p.index.Find(k, p.keyAt).Number
		d.tracks, d.homes = d.tracks[:len(d.tracks)+1], append(d.homes, home)
		t := &d.tracks[len(d.tracks)-1]
		if w.shapes[i].track = t; home != 0 {
			p.unpack(int(home-1), t)
			continue
		}
		*t = track{}
		t.key, t.slice, t.filedIn, t.lease = *k, noSlice, noSlice, unknown
		w.tenants = append(w.tenants, shapes[i].Tenant)
	}
	w.numberTenants()
}

// numberTenants gives the desk's new tracks their tenants, which w.tenants has in order.
func (w *folder) numberTenants() {
	next := 0
	for i, home := range w.desk.homes {
		if home != 0 {
			continue
		}
		if next%warm.Together == 0 {
			ident.WarmNumbers(&w.config.Tenants, w.tenants[next:])
		}
		w.desk.tracks[i].tenant = w.config.TenantNumber(w.tenants[next])
		next++
	}
	clear(w.tenants)
}

// returnTracks packs the desk's tracks into their producer's memory.
func (w *folder) returnTracks(p *producer) {
	d := &w.desk
	manyAreNew := len(w.tenants) > p.slack()
	for i, home := range d.homes {
		t := &d.tracks[i]
		if home == 0 && manyAreNew && !p.goesOn(t) {
			w.file(p, t)
			continue
		}
		if t.body.onDesk && hasLongName(t.body.in(d.text)) {
			w.file(p, t)
		} else if t.body.onDesk {
			t.body = appendBody(&p.text, t.body.in(d.text), t.body.length+t.body.length/2*uint32(min(home, 1)))
		}
		if home == 0 {
			if n := len(p.tracks); n == cap(p.tracks) {
				p.tracks = append(make([]packedTrack, 0, n+n/8+len(w.tenants)/8+1), p.tracks...)
			}
			p.tracks = append(p.tracks, packedTrack{})
			p.tags.Add(t.tenant)
			p.index.Fill(p.index.Find(&t.key, p.keyAt), &t.key)
			home = int32(len(p.tracks))
		}
		p.pack(int(home-1), t)
	}
	d.keepText(d.text)
	if p.needsWeeding() {
		w.weed(p, p.goesOn)
	}
}

// hasLongName reports whether a body begins with a name that is not worth copying at each weeding.
func hasLongName(body []byte) bool {
	const long = 256
	length, _ := binary.Uvarint(body)
	return length > long
}

func (w *folder) body(p *producer, t *track) []byte {
	if t.body.onDesk {
		return t.body.in(w.desk.text)
	}
	return t.body.in(p.text)
}

// write adds to the body of a track on the desk.
func (w *folder) write(p *producer, t *track, more []byte) {
	old := t.body.length
	if length := old + uint32(len(more)); length > t.body.room {
		t.body = appendBody(&w.desk.text, w.body(p, t), 2*length)
		t.body.onDesk = true
	}
	t.body.length += uint32(len(more))
	copy(w.body(p, t)[old:], more)
}
