package export

import (
	"net/url"
	"strconv"
	"strings"
	"unicode"

	"github.com/larchpoint/plimsoll/event"
)

// cloudEvents encodes CloudEvents 1.0 in the JSON format. Their identity is (source, id), so that
// is the producer and seq, which a replay keeps.
type cloudEvents struct {
	batch
	source []byte // up to the producer, whose name needs no escapes
	head   []byte
}

func newCloudEvents(cell string) *cloudEvents {
	source := appendString([]byte(`{"specversion":"1.0","source":`), "/plimsoll/"+url.PathEscape(cell)+"/")
	return &cloudEvents{source: source[:len(source)-1]}
}

func (f *cloudEvents) Start(p event.Producer, first event.Seq, c *event.Columns) {
	f.start(first, c)
	f.head = appendInt(append(append(append(f.head[:0], f.source...), p.Host...), '/'), int64(p.Epoch))
	f.head = appendInt(append(appendString(append(f.head, `","host":`...), p.Host), `,"epoch":`...), int64(p.Epoch))
	f.head = append(f.head, `,"id":"`...)
}

func (f *cloudEvents) Append(dst []byte) []byte {
	const padding = "00000000000000000000" // the sequence extension compares as text
	seq := strconv.AppendUint(make([]byte, 0, len(padding)), uint64(f.seq()), 10)
	dst = append(append(append(dst, f.head...), seq...), `","sequence":"`...)
	dst = append(append(append(dst, padding[len(seq):]...), seq...), `","type":"plimsoll.usage.`...)
	dst = append(append(dst, f.c.Types[f.next].String()...), `","time":"`...)
	dst = append(f.clock.append(dst, f.c.Times[f.next]), '"')
	if m := f.move(); m != nil {
		dst = append(f.clock.append(append(dst, `,"reportedtime":"`...), m.Reported), '"')
		if m.ClockFault {
			dst = append(dst, `,"clockfault":true`...)
		}
	}
	dst = f.appendID(f.join(dst, f.pieces(f.render), `"`))
	f.skip()
	return append(dst, "}}"...)
}

func (f *cloudEvents) render(s *event.Shape) {
	if fitsAttribute(s.Tenant) {
		f.text = appendString(append(f.text, `,"subject":`...), s.Tenant)
	}
	f.text = append(f.text, `,"datacontenttype":"application/json","data":{`...)
	f.renderMembers(s)
}

// fitsAttribute reports whether CloudEvents allows s outside of data.
func fitsAttribute(s string) bool {
	return !strings.ContainsFunc(s, func(r rune) bool {
		return unicode.IsControl(r) || r > unicode.MaxLatin1 && unicode.Is(unicode.Noncharacter_Code_Point, r)
	})
}
