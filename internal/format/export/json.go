// Package export writes events for other programs: JSON, CSV, CloudEvents and Parquet.
package export

import (
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/exactjson"
)

// JSON encodes the events of a batch, one at a time. The zero value is ready for Start, and reuses
// its memory.
type JSON struct {
	batch
	head numbered
}

// typeMembers has the text between an event's id and its time.
var typeMembers = func() (table [event.Note + 1]string) {
	for t := event.Claim; t <= event.Note; t++ {
		table[t] = `,"type":"` + t.String() + `","time":"`
	}
	return table
}()

// Start begins a batch whose first event has seq first. c must not change until the last Append.
func (j *JSON) Start(p event.Producer, first event.Seq, c *event.Columns) {
	j.start(first, c)
	head := appendString(append(j.head.text[:0], `{"host":`...), p.Host)
	j.head.start(append(appendInt(append(head, `,"epoch":`...), int64(p.Epoch)), `,"seq":`...))
}

// Append appends the next event as one object.
func (j *JSON) Append(dst []byte) []byte {
	dst = j.appendID(append(dst, j.head.next(j.seq(), `"`)...))
	dst = append(dst, typeMembers[j.c.Types[j.next]]...)
	dst = append(j.clock.append(dst, j.c.Times[j.next]), `",`...)
	if m := j.move(); m != nil {
		dst = append(j.clock.append(append(dst, `"reported_time":"`...), m.Reported), `",`...)
		if m.ClockFault {
			dst = append(dst, `"clock_fault":true,`...)
		}
	}
	if j.guessed() {
		dst = append(dst, `"guessed":true,`...)
	}
	dst = j.join(dst, j.pieces(j.renderMembers), `"`)
	j.skip()
	return append(dst, '}')
}

// appendLabels appends an object, or nothing if there are no labels.
func appendLabels(dst []byte, labels []event.Label) []byte {
	return appendObject(dst, labels, func(dst []byte, comma byte, l event.Label) []byte {
		return appendString(appendKey(dst, comma, l.Name), l.Text)
	})
}

// appendSizes appends an object, which may be empty, or nothing if the event gave no sizes.
func appendSizes(dst []byte, sizes []event.Value) []byte {
	if sizes != nil && len(sizes) == 0 {
		return append(dst, "{}"...)
	}
	return appendObject(dst, sizes, func(dst []byte, comma byte, v event.Value) []byte {
		return appendInt(appendKey(dst, comma, v.Name), v.Amount)
	})
}

// appendDimensions is appendSizes for dimensions.
func appendDimensions(dst []byte, dimensions []event.Label) []byte {
	if dimensions != nil && len(dimensions) == 0 {
		return append(dst, "{}"...)
	}
	return appendLabels(dst, dimensions)
}

func appendObject[T any](dst []byte, items []T, member func([]byte, byte, T) []byte) []byte {
	if len(items) == 0 {
		return dst
	}
	comma := byte('{')
	for _, item := range items {
		dst, comma = member(dst, comma, item), ','
	}
	return append(dst, '}')
}

func appendKey(dst []byte, comma byte, name string) []byte {
	return append(appendString(append(dst, comma), name), ':')
}

func appendInt(dst []byte, n int64) []byte { return exactjson.AppendInt(dst, n, `"`) }

// appendString quotes s, which is valid UTF-8 since the journal accepted it.
func appendString[S string | []byte](dst []byte, s S) []byte {
	const hex = "0123456789abcdef"
	dst = append(dst, '"')
	plain := 0
	for i := range len(s) {
		switch c := s[i]; {
		case c == '"' || c == '\\':
			dst, plain = append(append(dst, s[plain:i]...), '\\', c), i+1
		case c < ' ':
			dst, plain = append(append(dst, s[plain:i]...), '\\', 'u', '0', '0', hex[c>>4], hex[c&15]), i+1
		}
	}
	return append(append(dst, s[plain:]...), '"')
}

// numbered is a text that ends in a seq. Nine times in ten, only its last digit changes.
type numbered struct {
	text   []byte
	prefix int
	seq    event.Seq
}

func (n *numbered) start(prefix []byte) { n.text, n.prefix = prefix, len(prefix) }

// next returns the text for seq, which lasts until the next call.
func (n *numbered) next(seq event.Seq, quote string) []byte {
	if last := len(n.text) - 1; last >= n.prefix && seq == n.seq+1 && seq <= exactjson.MaxExact && n.text[last] != '9' {
		n.text[last]++
	} else {
		n.text = exactjson.AppendInt(n.text[:n.prefix], int64(seq), quote)
	}
	n.seq = seq
	return n.text
}

// clockText writes times as Time.String does, and works out the date only when the hour changes.
type clockText struct {
	hour   event.Time
	prefix []byte // up to the minutes
}

func (c *clockText) append(dst []byte, t event.Time) []byte {
	const microsPerHour = 3600e6
	if len(c.prefix) == 0 || uint64(t-c.hour) >= microsPerHour {
		c.hour = t - t%microsPerHour
		c.prefix = t.Std().AppendFormat(c.prefix[:0], "2006-01-02T15:")
	}
	seconds, micros := uint32(t-c.hour)/1e6, uint32(t-c.hour)%1e6
	m, s, a, b, d := &pairs[seconds/60], &pairs[seconds%60], &pairs[micros/1e4], &pairs[micros/100%100], &pairs[micros%100]
	return append(append(dst, c.prefix...), m[0], m[1], ':', s[0], s[1], '.', a[0], a[1], b[0], b[1], d[0], d[1], 'Z')
}

// pairs has the two digits of each number below 100.
var pairs = func() (table [100][2]byte) {
	for n := range byte(len(table)) {
		table[n] = [2]byte{'0' + n/10, '0' + n%10}
	}
	return table
}()
