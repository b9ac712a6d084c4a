package export

import (
	"encoding/binary"
	"encoding/hex"
	"net/url"
	"strconv"
	"strings"
	"unicode"

	"github.com/larchpoint/plimsoll/event"
)

// cloudEvents encodes CloudEvents 1.0 in the JSON format. A CloudEvent's identity is its source and id.
// The source names the producer, and the id is the seq, so every export gives an event the same identity.
//
// After a recovery of the cell, two copies of a journal can each have landed an event under one seq.
// So the id of an event that landed at level 2 also has the event's fingerprint. Consumers already hold
// the ids of events that landed at level 1, and those ids must not change.
type cloudEvents struct {
	batch
	level  *int                // at which the events being written landed
	prints []event.Fingerprint // of the batch's events; empty at level 1
	source []byte              // up to the producer, whose name needs no escapes
	head   []byte
}

func newCloudEvents(cell string, level *int) *cloudEvents {
	source := appendString([]byte(`{"specversion":"1.0","source":`), "/plimsoll/"+url.PathEscape(cell)+"/")
	return &cloudEvents{level: level, source: source[:len(source)-1]}
}

func (f *cloudEvents) Start(p event.Producer, first event.Seq, c *event.Columns) {
	f.start(first, c)
	f.prints = f.prints[:0]
	if *f.level >= 2 {
		f.prints = c.Fingerprints(f.prints)
	}
	f.head = appendInt(append(append(append(f.head[:0], f.source...), p.Host...), '/'), int64(p.Epoch))
	f.head = appendInt(append(appendString(append(f.head, `","host":`...), p.Host), `,"epoch":`...), int64(p.Epoch))
	f.head = append(f.head, `,"id":"`...)
}

func (f *cloudEvents) Append(dst []byte) []byte {
	const padding = "00000000000000000000" // the sequence extension compares as text
	seq := strconv.AppendUint(make([]byte, 0, len(padding)), uint64(f.seq()), 10)
	dst = append(append(dst, f.head...), seq...)
	if len(f.prints) > 0 {
		var fingerprint [8]byte
		binary.BigEndian.PutUint64(fingerprint[:], uint64(f.prints[f.next]))
		dst = hex.AppendEncode(append(dst, '-'), fingerprint[:])
	}
	dst = append(dst, `","sequence":"`...)
	dst = append(append(append(dst, padding[len(seq):]...), seq...), `","type":"plimsoll.usage.`...)
	dst = append(append(dst, f.c.Types[f.next].String()...), `","time":"`...)
	dst = append(f.clock.append(dst, f.c.Times[f.next]), '"')
	if m := f.move(); m != nil {
		dst = append(f.clock.append(append(dst, `,"reportedtime":"`...), m.Reported), '"')
		if m.ClockFault {
			dst = append(dst, `,"clockfault":true`...)
		}
	}
	if f.guessed() {
		dst = append(dst, `,"guessed":true`...)
	}
	dst = f.appendID(f.join(dst, f.pieces(f.render), `"`))
	f.skip()
	return append(dst, "}}"...)
}

func (f *cloudEvents) render(s *event.Shape) {
	if FitsAttribute(s.Tenant) {
		f.text = appendString(append(f.text, `,"subject":`...), s.Tenant)
	}
	f.text = append(f.text, `,"datacontenttype":"application/json","data":{`...)
	f.renderMembers(s)
}

// FitsAttribute reports whether CloudEvents allows s outside of data.
func FitsAttribute(s string) bool {
	return !strings.ContainsFunc(s, func(r rune) bool {
		return unicode.IsControl(r) || r > unicode.MaxLatin1 && unicode.Is(unicode.Noncharacter_Code_Point, r)
	})
}
