package export

import (
	"io"
	"unsafe"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress/zstd"

	"github.com/larchpoint/plimsoll/event"
)

// parquetRow is the file's schema. Columns are only ever added, at the end, so that the files of every
// release can be queried together.
type parquetRow struct {
	level2Row
	Tracker string `parquet:"tracker,optional,dict"`
	Down    int64  `parquet:"down,optional,timestamp(microsecond)"`
}

// level2Row is the whole schema of the files that releases 0.4 and 0.5 wrote.
type level2Row struct {
	level1Row
	Sizes      map[string]int64  `parquet:"sizes,optional" parquet-key:",dict"`
	Dimensions map[string]string `parquet:"dimensions,optional" parquet-key:",dict" parquet-value:",dict"`
	Boot       *string           `parquet:"boot,optional,dict"` // null unless the event is tracked
	Change     string            `parquet:"change,optional"`
	Note       string            `parquet:"note,optional,dict"`
	Guessed    bool              `parquet:"guessed"`
}

// level1Row is the whole schema of the files that releases up to 0.3 wrote.
type level1Row struct {
	Host         string            `parquet:"host,dict"`
	Epoch        int64             `parquet:"epoch,dict"`
	Seq          int64             `parquet:"seq,delta"`
	ID           string            `parquet:"id,optional"`
	Type         string            `parquet:"type,dict"`
	Tenant       string            `parquet:"tenant,dict"`
	Sandbox      string            `parquet:"sandbox"` // a fleet has too many for a dictionary to pay
	Time         int64             `parquet:"time,timestamp(microsecond),delta"`
	ReportedTime int64             `parquet:"reported_time,optional,timestamp(microsecond)"`
	ClockFault   bool              `parquet:"clock_fault"`
	Values       map[string]int64  `parquet:"values" parquet-key:",dict"`
	Labels       map[string]string `parquet:"labels" parquet-key:",dict" parquet-value:",dict"`
}

// leaves has, for each of the schema's leaf columns in order, what puts an event's values in it.
var leaves = [...]func(c *column){
	func(c *column) { c.put(text(c.producer.Host)) },
	func(c *column) { c.put(parquet.Int64Value(int64(c.producer.Epoch))) },
	func(c *column) { c.put(parquet.Int64Value(int64(c.at.seq()))) },
	func(c *column) {
		if start := len(c.ids); len(c.at.c.IDs.At(c.at.next)) > 0 {
			c.ids = c.at.c.IDs.AppendText(c.ids, c.at.next)
			c.putGiven(parquet.ByteArrayValue(c.ids[start:]))
		}
	},
	func(c *column) { c.put(text(c.at.c.Types[c.at.next].String())) },
	func(c *column) { c.put(text(c.at.shape().Tenant)) },
	func(c *column) { c.put(text(c.at.shape().Sandbox)) },
	func(c *column) { c.put(parquet.Int64Value(int64(c.at.c.Times[c.at.next]))) },
	func(c *column) {
		if m := c.at.move(); m != nil {
			c.putGiven(parquet.Int64Value(int64(m.Reported)))
		}
	},
	func(c *column) { c.put(parquet.BooleanValue(c.at.move() != nil && c.at.move().ClockFault)) },
	func(c *column) { eachValue(c.at.shape(), func(name string, _ *int64) { c.putGiven(text(name)) }) },
	func(c *column) {
		amounts := c.at.amounts
		eachValue(c.at.shape(), func(_ string, amount *int64) {
			if amount == nil {
				amount, amounts = &amounts[0], amounts[1:]
			}
			c.putGiven(parquet.Int64Value(*amount))
		})
	},
	func(c *column) {
		for _, l := range c.at.shape().Labels {
			c.putGiven(text(l.Name))
		}
	},
	func(c *column) {
		for _, l := range c.at.shape().Labels {
			c.putGiven(text(l.Text))
		}
	},
	func(c *column) {
		putSet(c, c.at.shape().MoreSizes, func(v event.Value) parquet.Value { return text(v.Name) })
	},
	func(c *column) {
		putSet(c, c.at.shape().MoreSizes, func(v event.Value) parquet.Value { return parquet.Int64Value(v.Amount) })
	},
	func(c *column) {
		putSet(c, c.at.shape().Dimensions, func(l event.Label) parquet.Value { return text(l.Name) })
	},
	func(c *column) {
		putSet(c, c.at.shape().Dimensions, func(l event.Label) parquet.Value { return text(l.Text) })
	},
	func(c *column) {
		if s := c.at.shape(); s.Tracked {
			c.putGiven(text(string(s.Boot)))
		}
	},
	func(c *column) {
		if s := c.at.shape(); s.Change != "" {
			c.putGiven(text(s.Change))
		}
	},
	func(c *column) {
		if s := c.at.shape(); s.Note != 0 {
			c.putGiven(text(s.Note.String()))
		}
	},
	func(c *column) { c.put(parquet.BooleanValue(c.at.guessed())) },
	func(c *column) {
		if s := c.at.shape(); s.Tracker != "" {
			c.putGiven(text(s.Tracker))
		}
	},
	func(c *column) {
		if s := c.at.shape(); s.Down != event.Unset {
			c.putGiven(parquet.Int64Value(int64(s.Down)))
		}
	},
}

// putSet adds the keys or the values of an optional map. A nil set adds nothing, and so becomes null.
func putSet[T any](c *column, set []T, value func(T) parquet.Value) {
	const emptyMap, member = 1, 2 // definition levels
	if set != nil && len(set) == 0 {
		c.values = append(c.values, parquet.NullValue().Level(0, emptyMap, c.number))
	}
	for i, item := range set {
		c.values = append(c.values, value(item).Level(min(i, 1), member, c.number))
	}
}

// text spares a copy. The library only reads the bytes.
func text(s string) parquet.Value {
	return parquet.ByteArrayValue(unsafe.Slice(unsafe.StringData(s), len(s)))
}

// column is the work on one leaf.
type column struct {
	number   int
	producer event.Producer
	at       cursor
	values   []parquet.Value
	row      int // where the event's values start
	ids      []byte
}

// put adds the value of a required column.
func (c *column) put(v parquet.Value) { c.values = append(c.values, v.Level(0, 0, c.number)) }

// putGiven adds an optional value, or the next one of a map.
func (c *column) putGiven(v parquet.Value) {
	c.values = append(c.values, v.Level(min(len(c.values)-c.row, 1), 1, c.number))
}

func (c *column) write(out *parquet.ColumnWriter, parts []part) (err error) {
	null := parquet.NullValue().Level(0, 0, c.number) // it also stands for a required map that is empty
	for i := 0; i < len(parts) && err == nil; i++ {
		c.values, c.ids = c.values[:0], c.ids[:0]
		for _, s := range parts[i].stretches {
			c.producer, c.at = s.Producer, s.from
			for _, ok := range s.keep {
				if c.row = len(c.values); ok {
					if leaves[c.number](c); len(c.values) == c.row {
						c.values = append(c.values, null)
					}
				}
				c.at.skip()
			}
		}
		_, err = out.WriteRowValues(c.values)
	}
	return err
}

// A row group is held in memory until its parts have this many bytes.
const rowGroupBytes = 128 << 20

// parquetFile fills, encodes and compresses all of its columns at once.
type parquetFile struct {
	out     *parquet.GenericWriter[parquetRow]
	summer  *summer
	columns [len(leaves)]*column
	bytes   int // in the open row group
}

// compression is shared by all files, as it keeps their encoders. Making those takes longer than writing a small file.
var compression = &zstd.Codec{Level: zstd.SpeedFastest}

func newParquet(out io.Writer) *parquetFile {
	f := &parquetFile{summer: &summer{out: out}}
	f.out = parquet.NewGenericWriter[parquetRow](f.summer, parquet.Compression(compression),
		parquet.WriteBufferSize(bufferBytes), parquet.KeyValueMetadata(sumKey, sumMark+blankSum))
	for i := range f.columns {
		f.columns[i] = &column{number: i}
	}
	return f
}

func (f *parquetFile) write(parts []part) (err error) {
	for len(parts) > 0 && err == nil {
		n := 0
		for ; n < len(parts) && f.bytes < rowGroupBytes; n++ {
			f.bytes += parts[n].bytes
		}
		writers := f.out.ColumnWriters()
		err = together(len(f.columns), func(i int) error { return f.columns[i].write(writers[i], parts[:n]) })
		if parts = parts[n:]; err == nil && f.bytes >= rowGroupBytes {
			f.bytes, err = 0, f.out.Flush()
		}
	}
	return err
}

func (*parquetFile) flush() error { return nil }

func (f *parquetFile) close() error {
	if err := f.out.Close(); err != nil {
		return err
	}
	return f.summer.close()
}
