package fold

import (
	"cmp"
	"math"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
)

// packedTrack is a track between batches, in two cache lines. Times and seqs are counted back from until and
// lastSeq, and leases are in milliseconds. A track with any value that does not fit is kept whole, in tracking.unusual.
type packedTrack struct {
	key            ident.Key
	until          event.Time
	lastSeq        event.Seq
	print          fingerprint
	tenant, linked uint32

	place, before, baseLast uint32
	slice                   uint32 // or filedIn, if the track is not open
	stopAfter               uint32
	seq, baseSeq            uint32
	gapMS, renews           uint32

	lease uint32 // that the step gives, or else the one in force
	size  [rules.Dimensions]int32
	sets  rules.Sets

	bodyAt               uint32 // or its place on the desk
	bodyLength, bodyRoom uint16

	change rules.Change
	given  uint8
	kinds  uint8 // the step's Kind, and 16 times its Stop
	marks  rules.Marks
	boot   uint8 // one more than its place in tracking.boots, or 0
	bits   uint16
}

// The bits of a packedTrack.
const (
	isUnusual = 1 << iota
	isOpen    // it has steps that have yet to be filed
	wasFiled
	followsStep
	followsSeq
	takesRenews
	isAssumed
	sameTerms
	knowsLease
	isOnDesk // so its other fields are out of date
)

// ahead is how far after until a packed time may lie, as the slice of a late event does.
const ahead = 300 * rules.Slack

// narrower cuts numbers to 32 bits, and is not 0 once one has not fitted.
type narrower uint64

func (n *narrower) cut(v uint64) uint32 {
	*n |= narrower(v >> 32)
	return uint32(v)
}

func (n *narrower) time(t event.Time) uint32 { return n.cut(uint64(t)) }

func bitIf(set bool, bit uint16) uint16 {
	if set {
		return bit
	}
	return 0
}

// pack stores a track at a place in k.tracks. Its body must be in k.text.
func (k *tracking) pack(at int, t *track) {
	to := &k.tracks[at]
	if to.bits&isUnusual != 0 {
		delete(k.unusual, t.key)
	}
	var n narrower
	origin, last := t.Until+ahead, t.Last()
	to.key, to.print, to.until, to.lastSeq, to.tenant, to.linked = t.key, t.print, t.Until, t.LastSeq, t.tenant, t.linked
	to.place, to.before, to.stopAfter = n.time(origin-t.Place), n.time(origin-t.Before), n.time(last-t.Until)
	to.seq, to.gapMS, to.renews = n.cut(uint64(t.LastSeq-t.Seq)), t.GapMS, t.Renews
	to.lease = n.time(max(t.Lease, t.lease) / 1000)
	for d, size := range t.Size {
		to.size[d] = int32(size)
		n.cut(uint64(size - math.MinInt32))
	}
	to.bodyAt, to.bodyLength, to.bodyRoom = t.body.at, uint16(t.body.length), uint16(t.body.room)
	to.sets, to.change, to.given, to.kinds, to.marks = t.Sets, t.Change, t.Given, uint8(t.Kind|t.Stop<<4), t.Marks
	to.bits = bitIf(t.limit != 0, takesRenews) | bitIf(t.Flags != 0, isAssumed) | bitIf(t.lease != unknown, knowsLease)
	if t.slice != noSlice {
		k.noteOpen(at)
		to.bits |= isOpen | bitIf(t.base.follows, followsStep) | bitIf(t.base.seq != 0, followsSeq) | bitIf(t.base.sameTerms, sameTerms)
		to.slice, to.baseLast = n.time(origin-t.slice), n.time(origin-t.base.last)
		to.baseSeq = n.cut(uint64(t.LastSeq - cmp.Or(t.base.seq, t.LastSeq)))
	} else if to.slice = uint32(origin - t.filedIn); origin-event.Time(to.slice) == t.filedIn {
		to.bits |= wasFiled // without it, the next record only repeats the name
	}
	boot := k.bootNumber(t.Boot)
	to.boot = uint8(boot)
	orderly := max(t.reached, t.calm) <= last && !t.mayStray && t.due == event.Unset && t.Down == event.Unset
	oneLease := !t.Leased() || t.lease == unknown || t.lease == t.Lease
	if n == 0 && orderly && oneLease && t.body.room <= math.MaxUint16 && boot <= math.MaxUint8 && (t.StopChange == rules.Change{} || t.slice == noSlice) {
		return
	}
	if k.unusual == nil {
		k.unusual = map[ident.Key]*track{}
	}
	to.bits |= isUnusual
	k.unusual[t.key] = new(*t)
}

// markFiled is pack for an open track that has only been filed since.
func (t *packedTrack) markFiled() {
	t.bits = t.bits&^(isOpen|followsStep|followsSeq|sameTerms) | wasFiled
	t.bodyAt, t.bodyLength, t.bodyRoom = 0, 0, 0
}

// bootNumber returns a packedTrack's boot, or a number that is too large for that.
func (k *tracking) bootNumber(boot rules.Boot) int {
	if boot == rules.Untracked {
		return 0
	}
	at := slices.Index(k.boots, boot)
	if at < 0 {
		if at = len(k.boots); at < math.MaxUint8 {
			k.boots = append(k.boots, boot)
		}
	}
	return at + 1
}

func (k *tracking) bootOf(t *packedTrack) rules.Boot {
	if t.boot == 0 {
		return rules.Untracked
	}
	return k.boots[t.boot-1]
}

// sliceOf is track.slice, for an open track.
func (k *tracking) sliceOf(t *packedTrack) event.Time {
	if t.bits&isUnusual != 0 {
		return k.unusual[t.key].slice
	}
	return t.sliceStart()
}

// reach is the lease as a time.
func (t *packedTrack) reach() event.Time { return event.Time(t.lease) * 1000 }

func (t *packedTrack) unpackTerms(to *rules.Terms) {
	to.Size[rules.VCPU], to.Size[rules.Memory] = int64(t.size[rules.VCPU]), int64(t.size[rules.Memory])
	if to.Sets, to.Given, to.Lease = t.sets, t.given, 0; to.Leased() {
		to.Lease = t.reach()
	}
}

// unpack fills t from a place in p.tracks.
func (p *producer) unpack(at int, t *track) {
	from := &p.tracks[at]
	if from.bits&isUnusual != 0 {
		*t = *p.unusual[from.key]
		return
	}
	*t = track{}
	origin := from.until + ahead
	t.key, t.print, t.tenant, t.linked = from.key, from.print, from.tenant, from.linked
	t.Until, t.LastSeq, t.Epoch = from.until, from.lastSeq, p.Epoch
	t.Place, t.Before = origin-event.Time(from.place), origin-event.Time(from.before)
	t.Seq, t.GapMS, t.Renews = from.lastSeq-event.Seq(from.seq), from.gapMS, from.renews
	from.unpackTerms(&t.Terms)
	if t.lease = unknown; from.bits&knowsLease != 0 {
		t.lease = from.reach()
	}
	t.body = extent{at: from.bodyAt, length: uint32(from.bodyLength), room: uint32(from.bodyRoom)}
	t.Change, t.Kind, t.Stop, t.Marks = from.change, event.Type(from.kinds&15), event.Type(from.kinds>>4), from.marks
	t.Boot = p.bootOf(from)
	if t.Stop != 0 {
		t.StopAt = t.Until + event.Time(from.stopAfter)
	}
	if from.bits&isAssumed != 0 {
		t.Flags = rules.Assumed
	}
	if from.bits&takesRenews != 0 {
		t.limit = limitFor(t.lease)
	}
	t.slice, t.filedIn = noSlice, noSlice
	if from.bits&wasFiled != 0 {
		t.filedIn = origin - event.Time(from.slice)
	}
	if from.bits&isOpen != 0 {
		t.slice, t.base.last, t.base.follows = origin-event.Time(from.slice), origin-event.Time(from.baseLast), from.bits&followsStep != 0
		t.base.sameTerms = from.bits&sameTerms != 0
	}
	if from.bits&followsSeq != 0 {
		t.base.seq = from.lastSeq - event.Seq(from.baseSeq)
	}
}
