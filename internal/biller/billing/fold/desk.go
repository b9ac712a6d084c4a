package fold

import (
	"encoding/binary"
	"slices"

	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/biller/warm"
)

// desk has the tracks that the present batch does more than renew, unpacked. It stays in the worker's cache, and a sandbox
// that begins and ends within a large batch never reaches its producer's memory.
type desk struct {
	tracks []track
	homes  []int32     // for each, one more than its place in the producer's tracks, or 0
	index  ident.Index // one more than a new print's place in tracks
	text   []byte      // the bodies that have outgrown their room
}

// mostKeptText is how much of a batch's scratch space is kept for the next batch. Nothing counts it.
const mostKeptText = 2 << 20

// keepText keeps some memory for the next batch's bodies.
func (d *desk) keepText(text []byte) {
	if d.text = text[:0]; cap(text) > mostKeptText {
		d.text = nil
	}
}

// findTracks finds each shape's track, or makes one on the desk. homes has what the index guesses.
func (w *folder) findTracks(p *producer, homes []int32) {
	d, gists := &w.desk, w.skimmer.Gists
	d.tracks, d.homes, w.tenants = slices.Grow(d.tracks[:0], len(gists)), d.homes[:0], w.tenants[:0]
	d.index.Reset(len(gists))
	for i := range gists {
		shape, name := &w.shapes[i], fingerprint(gists[i].Name)
		if shape.home = homes[i]; shape.home != 0 && p.tracks[shape.home-1].print != name {
			shape.home = p.index.Find(name.tag(), func(i int32) bool { return p.tracks[i].print == name }).Number
		}
		if shape.home == 0 {
			shape.track = w.newTrack(i, name)
			continue
		}
		shape.packed = &p.tracks[shape.home-1]
		shape.tenant = shape.packed.tenant
	}
	if len(w.tenants) > 0 {
		w.numberTenants()
	}
}

// newTrack returns the track of a shape whose name the producer lacks. The desk must have only such tracks so far.
func (w *folder) newTrack(shape int, name fingerprint) *track {
	d := &w.desk
	if number := d.index.Find(name.tag(), func(i int32) bool { return d.tracks[i].print == name }).Number; number != 0 {
		return &d.tracks[number-1]
	}
	d.index.Add(name.tag())
	tenant, sandbox := w.skimmer.Names(shape)
	w.tenants = append(w.tenants, tenant)
	t := d.add(0)
	*t = track{}
	t.key, t.print, t.slice, t.filedIn, t.lease = ident.KeyOf(tenant, sandbox), name, noSlice, noSlice, unknown
	return t
}

// add returns room for one more track, which is not cleared.
func (d *desk) add(home int32) *track {
	d.tracks, d.homes = d.tracks[:len(d.tracks)+1], append(d.homes, home)
	return &d.tracks[len(d.tracks)-1]
}

// trackOf returns a shape's track, which it unpacks onto the desk if need be.
func (w *folder) trackOf(p *producer, shape *shapeSlot) *track {
	if shape.track != nil {
		return shape.track
	}
	if packed := shape.packed; packed.bits&isOnDesk == 0 {
		p.unpack(int(shape.home-1), w.desk.add(shape.home))
		packed.bits, packed.bodyAt = packed.bits|isOnDesk, uint32(len(w.desk.tracks)-1)
	}
	shape.track = &w.desk.tracks[shape.packed.bodyAt]
	return shape.track
}

// numberTenants gives the desk's tracks their tenants, which w.tenants has in order.
func (w *folder) numberTenants() {
	for i, tenant := range w.tenants {
		if i%warm.Together == 0 {
			ident.WarmNumbers(&w.config.Tenants, w.tenants[i:])
		}
		w.desk.tracks[i].tenant = w.config.TenantNumber(tenant)
	}
	clear(w.tenants)
	for i := range w.shapes {
		if shape := &w.shapes[i]; shape.track != nil {
			shape.tenant = shape.track.tenant
		}
	}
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
			p.index.Add(t.print.tag())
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
		if text := w.desk.text; cap(text)-len(text) < int(2*length) { // append alone would copy a backlog's text five times
			w.desk.text = slices.Grow(text, len(text))
		}
		t.body = appendBody(&w.desk.text, w.body(p, t), 2*length)
		t.body.onDesk = true
	}
	t.body.length += uint32(len(more))
	copy(w.body(p, t)[old:], more)
}
