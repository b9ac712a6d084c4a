package fold

import (
	"math/bits"
	"slices"
	"unsafe"

	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
	"github.com/larchpoint/plimsoll/internal/biller/billing/tags"
	"github.com/larchpoint/plimsoll/internal/biller/warm"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/sys/prefetch"
)

// tracking is the tracks of the sandboxes that a producer has named lately. It has no pointer for
// each, so the collector passes over it.
type tracking struct {
	tracks  []packedTrack
	tags    tags.Column          // in step with tracks
	index   ident.Index          // one more than a print's place in tracks
	open    []uint64             // a bit for each track, which is set if it may have steps to file
	text    []byte               // the tracks' bodies, and what they have outgrown
	boots   []rules.Boot         // that the tracks have
	unusual map[ident.Key]*track // the tracks that cannot be packed
}

func (k *tracking) bytes() int64 {
	const slotBytes, inMapBytes = 16, 64
	const usual, unusual = int64(unsafe.Sizeof(packedTrack{})) + tags.Bytes + slotBytes, int64(unsafe.Sizeof(track{})) + inMapBytes
	return int64(cap(k.tracks))*usual + int64(len(k.unusual))*unusual + int64(cap(k.text))
}

// extent is where a body is: in tracking.text, or else in desk.text.
type extent struct {
	at, length, room uint32
	onDesk           bool
}

func (e extent) in(text []byte) []byte { return text[e.at:][:e.length] }

// appendBody appends a body to some text, with room to grow to so many bytes.
func appendBody(text *[]byte, body []byte, room uint32) extent {
	at := len(*text)
	*text = slices.Grow(*text, int(room))[:at+int(room)]
	return extent{at: uint32(at), length: uint32(copy((*text)[at:], body)), room: room}
}

// fingerprint finds a name among a producer's tracks. It takes a tenth of the time of an ident.Key.
type fingerprint block.Name

func (p *fingerprint) tag() uint32 { return p[0] }

func (k *tracking) noteOpen(at int) {
	for at/64 >= len(k.open) {
		k.open = append(k.open, 0)
	}
	k.open[at/64] |= 1 << (at % 64)
}

func (k *tracking) mayHaveSteps(at int) bool {
	return at/64 < len(k.open) && k.open[at/64]&(1<<(at%64)) != 0
}

// mayBeOpen yields the place of every track that has steps to file, and perhaps of others.
func (k *tracking) mayBeOpen(yield func(int) bool) {
	for i, word := range k.open {
		k.warmOpen(i + 1)
		for rest := word; rest != 0; rest &= rest - 1 {
			if !yield(64*i + bits.TrailingZeros64(rest)) {
				return
			}
		}
	}
}

// warmOpen fetches the tracks that have bits in one word of k.open, if there is such a word.
func (k *tracking) warmOpen(word int) {
	if word < len(k.open) {
		for rest := k.open[word]; rest != 0; rest &= rest - 1 {
			prefetch.Value(&k.tracks[64*word+bits.TrailingZeros64(rest)])
		}
	}
}

// reindex makes the index anew.
func (k *tracking) reindex() {
	k.index.Reset(len(k.tracks))
	for i := range k.tracks {
		k.index.Add(k.tracks[i].print.tag())
	}
}

// slack is how many tracks a producer may gain before it is weeded.
func (p *producer) slack() int { return p.keptTracks/8 + 32 }

func (p *producer) needsWeeding() bool {
	if p.grows && p.stops <= p.slack() { // as after a restart, when weeding would copy each track nine times and drop none
		return len(p.tracks) > 2*p.keptTracks+p.slack() || len(p.text) > 4*p.keptText+16*p.keptTracks+1024
	}
	return len(p.tracks) > p.keptTracks+p.slack() || len(p.text) > 2*p.keptText+16*p.keptTracks+1024
}

// weed files and drops the tracks that keep does not want. It may change the others.
func (w *folder) weed(p *producer, keep func(*track) bool) {
	warm.Slice(p.tracks)
	warm.Slice(p.text)
	kept := tracking{tracks: p.tracks[:0], tags: p.tags[:0], index: p.index, text: slices.Grow(w.desk.text[:0], len(p.text))}
	var t track
	for i := range p.tracks {
		if p.unpack(i, &t); !keep(&t) {
			w.file(p, &t)
			continue
		}
		if t.body.length > 0 {
			t.body = appendBody(&kept.text, t.body.in(p.text), t.body.length)
		}
		kept.tracks = append(kept.tracks, packedTrack{})
		kept.tags.Add(t.tenant)
		kept.pack(len(kept.tracks)-1, &t)
	}
	w.desk.keepText(kept.text)
	kept.tracks, kept.text = refill(p.tracks, kept.tracks), refill(p.text, kept.text)
	p.grows, p.stops = 4*(len(p.tracks)-len(kept.tracks)) < len(p.tracks)-p.keptTracks, 0
	p.tracking, p.keptTracks, p.keptText = kept, len(kept.tracks), len(kept.text)
	p.reindex()
}

// refill copies values to old, or to new memory if old has too little room or far too much.
func refill[T any](old, values []T) []T {
	if n := len(values); cap(old) < n || cap(old) > 2*n {
		old = make([]T, 0, n+n/8)
	}
	return append(old[:0], values...)
}

// count adds to the worker's bytes what a producer's have changed by.
func (w *folder) count(p *producer) {
	w.bytes += p.bytes() - p.counted
	p.counted = p.bytes()
}
