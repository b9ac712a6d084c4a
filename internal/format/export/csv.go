package export

import (
	"bytes"
	"encoding/csv"
	"strconv"
	"strings"

	"github.com/larchpoint/plimsoll/event"
)

const csvHeader = "host,epoch,seq,id,type,tenant,sandbox,time,reported_time,clock_fault,values,labels,sizes,dimensions,tracked,boot,change,note,guessed,tracker,down\n"

// CSVText returns a text cell that a spreadsheet will not take for a formula. To undo it, drop
// one leading apostrophe.
func CSVText(text string) string {
	if text != "" && strings.IndexByte("=+-@'\t\r", text[0]) >= 0 {
		return "'" + text
	}
	return text
}

// csvRows has the library encode each cell that can hold any text, and joins the results.
type csvRows struct {
	batch
	head    numbered
	encoder *csv.Writer
	encoded bytes.Buffer
}

func newCSV() *csvRows {
	f := new(csvRows)
	f.encoder = csv.NewWriter(&f.encoded)
	return f
}

// encode returns cells with no line end. The result lasts until the next call.
func (f *csvRows) encode(cells ...string) []byte {
	f.encoded.Reset()
	_ = f.encoder.Write(cells) // a buffer cannot fail
	f.encoder.Flush()
	return f.encoded.Bytes()[:f.encoded.Len()-1]
}

func (f *csvRows) Start(p event.Producer, first event.Seq, c *event.Columns) {
	f.start(first, c)
	f.head.start(append(f.head.text[:0], f.encode(CSVText(p.Host), strconv.Itoa(int(p.Epoch)), "")...))
}

func (f *csvRows) Append(dst []byte) []byte {
	dst = append(append(dst, f.head.next(f.seq(), "")...), ',')
	if packed := f.c.IDs.At(f.next); len(packed) == 0 || event.IsUUID(packed) {
		dst = append(event.UnpackID(dst, packed), ',')
	} else {
		f.scratch = event.UnpackID(f.scratch[:0], packed)
		dst = append(dst, f.encode(CSVText(string(f.scratch)), "")...)
	}
	cuts := f.pieces(f.render)
	dst = append(append(append(dst, f.c.Types[f.next].String()...), ','), f.text[cuts[0]:cuts[1]]...)
	dst = append(f.clock.append(dst, f.c.Times[f.next]), ',')
	m := f.move()
	if m != nil {
		dst = f.clock.append(dst, m.Reported)
	}
	dst = f.join(strconv.AppendBool(append(dst, ','), m != nil && m.ClockFault), cuts[1:], `""`)
	dst = strconv.AppendBool(append(dst, ','), f.guessed())
	s := f.shape()
	dst = append(append(append(dst, ','), s.Tracker...), ',') // a tracker's name needs no quotes
	if s.Down != event.Unset {
		dst = f.clock.append(dst, s.Down)
	}
	f.skip()
	return dst
}

// render makes one piece for before the times, and the others for after them.
func (f *csvRows) render(s *event.Shape) {
	f.text = append(f.text, f.encode(CSVText(s.Tenant), CSVText(s.Sandbox), "")...)
	const amount = 0 // stands for a meter's, and is not otherwise in JSON
	f.scratch = appendValues(f.scratch[:0], s, func(text []byte) []byte { return append(text, amount) })
	values := string(f.scratch)
	f.scratch = appendLabels(f.scratch[:0], s.Labels)
	for piece := range bytes.SplitSeq(f.encode("", values, string(f.scratch)), []byte{amount}) {
		f.cut()
		f.text = append(f.text, piece...)
	}
	f.renderLevel2(s)
}

// renderLevel2 adds the cells from sizes through note to the last piece.
func (f *csvRows) renderLevel2(s *event.Shape) {
	if !s.NeedsLevel2() {
		f.text = append(f.text, ",,,false,,,"...)
		return
	}
	f.scratch = appendSizes(f.scratch[:0], s.MoreSizes)
	sizes := string(f.scratch)
	f.scratch = appendDimensions(f.scratch[:0], s.Dimensions)
	note := ""
	if s.Note != 0 {
		note = s.Note.String()
	}
	f.text = append(f.text, f.encode("", sizes, string(f.scratch), strconv.FormatBool(s.Tracked), CSVText(string(s.Boot)), s.Change, note)...)
}
