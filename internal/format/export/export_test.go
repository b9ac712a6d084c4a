package export

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"pgregory.net/rapid"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/testing/eventtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func init() { _ = flag.Set("rapid.seed", "1") }

// row is an event as another program would read it.
type row struct {
	Host                      string
	Epoch                     int64
	Seq                       exact
	ID, Type, Tenant, Sandbox string
	Time                      event.Time
	ReportedTime              event.Time `json:"reported_time"`
	ClockFault                bool       `json:"clock_fault"`
	Values                    map[string]exact
	Labels                    map[string]string
	Sizes                     map[string]exact // nil differs from empty in these two
	Dimensions                map[string]string
	Boot                      *string
	Change, Note              string
	Guessed                   bool
	Tracker                   string
	Down                      event.Time
}

// exact is an integer that is quoted if and only if a float64 might not hold it.
type exact int64

func (e *exact) UnmarshalJSON(text []byte) error {
	n, err := strconv.ParseInt(strings.Trim(string(text), `"`), 10, 64)
	if *e = exact(n); (text[0] == '"') != (n >= 1<<53 || n <= -1<<53) {
		return strconv.ErrRange
	}
	return err
}

func fromJSON[T any](text string) (v T) {
	if text != "" {
		testkit.Must(0, json.Unmarshal([]byte(text), &v))
	}
	return v
}

func rowOf(seq int, e event.Event) row {
	r := row{
		"h-1", 2, exact(seq), e.ID, e.Type.String(), e.Tenant, e.Sandbox, e.Time, e.ReportedTime, e.ClockFault,
		amounts(e.Values), texts(e.Labels), amounts(e.Sizes), texts(e.Dimensions), nil, e.Change, "", e.Guessed, e.Tracker, e.Down,
	}
	if e.Tracked {
		r.Boot = new(string(e.Boot))
	}
	if e.Note != 0 {
		r.Note = e.Note.String()
	}
	return r
}

func amounts(values []event.Value) (byName map[string]exact) {
	if values != nil {
		byName = map[string]exact{}
	}
	for _, v := range values {
		byName[v.Name] = exact(v.Amount)
	}
	return byName
}

func texts(labels []event.Label) (byName map[string]string) {
	if labels != nil {
		byName = map[string]string{}
	}
	for _, l := range labels {
		byName[l.Name] = l.Text
	}
	return byName
}

func exactly(numbers map[string]int64) (byName map[string]exact) {
	if numbers != nil {
		byName = map[string]exact{}
	}
	for name, amount := range numbers {
		byName[name] = exact(amount)
	}
	return byName
}

var readers = map[string]func(data string) []row{
	"jsonl": func(data string) (rows []row) {
		for line := range strings.Lines(data) {
			rows = append(rows, fromJSON[row](line))
		}
		return rows
	},
	"cloudevents": func(data string) (rows []row) {
		for line := range strings.Lines(data) {
			e := fromJSON[struct {
				Source, ID, Type, Host string
				Epoch                  int64
				Time, ReportedTime     event.Time
				ClockFault, Guessed    bool
				Data                   row
			}](line)
			r := e.Data
			r.Host, r.Epoch, r.Seq = strings.TrimSuffix(strings.TrimPrefix(e.Source, "/plimsoll/c%201/"), "/2"), e.Epoch, exact(fromJSON[int64](e.ID))
			r.Type, r.Time, r.ReportedTime, r.ClockFault = strings.TrimPrefix(e.Type, "plimsoll.usage."), e.Time, e.ReportedTime, e.ClockFault
			r.Guessed = e.Guessed
			rows = append(rows, r)
		}
		return rows
	},
	"csv": func(data string) (rows []row) {
		// Go's reader would turn a CRLF inside a cell into LF.
		const carriageReturn = "<carriage return>"
		for _, c := range testkit.Must(csv.NewReader(strings.NewReader(strings.ReplaceAll(data, "\r", carriageReturn))).ReadAll())[1:] {
			for i := range c {
				c[i] = strings.TrimPrefix(strings.ReplaceAll(c[i], carriageReturn, "\r"), "'")
			}
			reported, _ := event.ParseTime(c[8]) // Unset if empty
			down, _ := event.ParseTime(c[20])
			var boot *string
			if fromJSON[bool](c[14]) {
				boot = &c[15]
			}
			rows = append(rows, row{
				c[0], fromJSON[int64](c[1]), exact(fromJSON[int64](c[2])), c[3], c[4], c[5], c[6], testkit.Must(event.ParseTime(c[7])), reported,
				fromJSON[bool](c[9]), fromJSON[map[string]exact](c[10]), fromJSON[map[string]string](c[11]),
				fromJSON[map[string]exact](c[12]), fromJSON[map[string]string](c[13]), boot, c[16], c[17], fromJSON[bool](c[18]), c[19], down,
			})
		}
		return rows
	},
	"parquet": func(data string) (rows []row) {
		for _, p := range testkit.Must(parquet.Read[parquetRow](strings.NewReader(data), int64(len(data)))) {
			rows = append(rows, row{
				p.Host, p.Epoch, exact(p.Seq), p.ID, p.Type, p.Tenant, p.Sandbox, event.Time(p.Time), event.Time(p.ReportedTime), p.ClockFault,
				exactly(p.Values), p.Labels, exactly(p.Sizes), p.Dimensions, p.Boot, p.Change, p.Note, p.Guessed, p.Tracker, event.Time(p.Down),
			})
		}
		return rows
	},
}

func sameRow(a, b row) bool {
	same := maps.Equal(a.Values, b.Values) && maps.Equal(a.Labels, b.Labels)
	a.Values, a.Labels, b.Values, b.Labels = nil, nil, nil, nil
	return same && reflect.DeepEqual(a, b)
}

func TestEveryFormatReadsBackAsTheFilteredEvents(t *testing.T) {
	testkit.Slow(t)
	for format, read := range readers {
		t.Run(format, rapid.MakeCheck(func(t *rapid.T) {
			events := eventtest.Batch(1, 30).Draw(t, "events")
			one := events[len(events)/2]
			f := rapid.SampledFrom([]entry.Wanted{{}, {Tenant: one.Tenant}, {Sandbox: one.Sandbox}, {From: one.Time, To: events[0].Time}}).Draw(t, "filter")
			var out bytes.Buffer
			var want []row
			w := testkit.Must(NewWriter(&out, format, "c 1", f))
			for seq := 1; seq < 300; slices.Reverse(events) {
				testkit.Must(0, w.Write(Batch{event.Producer{Host: "h-1", Epoch: 2}, event.Seq(seq), eventtest.Columns(events)}))
				for _, e := range events {
					if (f == entry.Wanted{}) || e.Tenant == f.Tenant || f.Sandbox != "" && e.Sandbox == f.Sandbox || f.From <= e.Time && e.Time < f.To {
						want = append(want, rowOf(seq, e))
					}
					seq++
				}
			}
			testkit.Must(0, w.Close())
			if got := read(out.String()); !slices.EqualFunc(got, want, sameRow) || w.Written() != uint64(len(want)) {
				t.Fatalf("got  %+v\nwant %+v", got, want)
			}
		}))
	}
}

func TestManyPartsKeepTheirOrder(t *testing.T) {
	testkit.Slow(t)
	var batches []Batch
	var want []row
	seq := 1<<53 - 9000 // on the way it needs quotes
	for _, size := range []int{3, 9000, 1, 1, 700, 6000} {
		var b event.Builder
		batches = append(batches, Batch{event.Producer{Host: "h-1", Epoch: 2}, event.Seq(seq), &b.Columns})
		for i := range size {
			e := event.Event{
				ID: fmt.Sprint("id-", seq), Type: event.Renew, Time: event.Time(1e15 + i), Tenant: fmt.Sprint(min(i%7, 1)), Sandbox: fmt.Sprint(i % 50),
				Values: []event.Value{{Name: "egress", Amount: int64(i)}}[:i%2], Labels: []event.Label{{Name: "note", Text: strings.Repeat("x", i%200)}},
			}
			if i%11 == 0 {
				e.ReportedTime = event.Time(1 + i)
			}
			if b.Add(&e); e.Tenant == "1" {
				want = append(want, rowOf(seq, e))
			}
			seq++
		}
	}
	for format, read := range readers {
		var out bytes.Buffer
		w := testkit.Must(NewWriter(&out, format, "c 1", entry.Wanted{Tenant: "1"}))
		testkit.Check(t, errors.Join(w.Write(batches[:2]...), w.Write(batches[2:]...), w.Close()))
		if got := read(out.String()); !slices.EqualFunc(got, want, sameRow) {
			t.Errorf("%s: the %d rows differ from the %d wanted", format, len(got), len(want))
		}
	}
}

// exportedIDs returns the CloudEvents id of each event, for events that landed in batches of the given size.
func exportedIDs(level, batchSize int, events []event.Event) (ids []string) {
	var out bytes.Buffer
	w := testkit.Must(NewWriter(&out, "cloudevents", "c", entry.Wanted{}))
	w.SetLevel(level)
	seq := event.Seq(1)
	for some := range slices.Chunk(events, batchSize) {
		testkit.OK(w.Write(Batch{event.Producer{Host: "h", Epoch: 1}, seq, eventtest.Columns(some)}))
		seq += event.Seq(len(some))
	}
	testkit.OK(w.Close())
	for line := range strings.Lines(out.String()) {
		ids = append(ids, fromJSON[struct{ ID string }](line).ID)
	}
	return ids
}

func TestAnIDOfLevel2TellsTwoEventsOfOneSeqApartAndOutlastsAMove(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		events := rapid.SliceOfN(rapid.Map(eventtest.AnyEvent, eventtest.AsGiven), 1, 9).Draw(t, "events")
		moved, others := slices.Clone(events), slices.Clone(events)
		for i, e := range events {
			moved[i].Time, moved[i].ReportedTime = 5, e.Time
			if e.Tracked {
				moved[i].Boot = "~1234567"
			}
			others[i].Time = e.Time%event.MaxTime + 1
		}
		ids, otherIDs := exportedIDs(2, len(events), events), exportedIDs(2, 3, others)
		if again := exportedIDs(2, 2, moved); !slices.Equal(again, ids) {
			t.Fatalf("the ids %v became %v", ids, again)
		}
		for i, old := range exportedIDs(1, 4, events) {
			if old != strconv.Itoa(i+1) || !strings.HasPrefix(ids[i], old+"-") || ids[i] == otherIDs[i] {
				t.Fatalf("event %d is %s at level 1 and %s at level 2, where another event is %s", i+1, old, ids[i], otherIDs[i])
			}
		}
	})
}

func TestCSVTextCannotBeAFormula(t *testing.T) {
	for text, want := range map[string]string{"": "", "a=1": "a=1", "=1": "'=1", "+1": "'+1", "-1": "'-1", "@a": "'@a", "'a": "''a", "\ta": "'\ta", "\ra": "'\ra"} {
		if got := CSVText(text); got != want {
			t.Errorf("%q gave %q, want %q", text, got, want)
		}
	}
}

// BenchmarkLiveBatch encodes a batch that has few events to a shape.
func BenchmarkLiveBatch(b *testing.B) {
	var batch event.Builder
	for i := range 1000 {
		batch.Add(&event.Event{
			ID: fmt.Sprintf("%08x-0000-4000-8000-%012x", i, i), Type: event.Renew, Time: 1799056800e6 + event.Time(i),
			Tenant: fmt.Sprint("tenant-", i%50), Sandbox: fmt.Sprintf("sb-%08d", i%200), Labels: []event.Label{{Name: "template", Text: "py"}},
			Values: []event.Value{{Name: event.LeaseMS, Amount: 30000}, {Name: event.MemoryMiB, Amount: 4096}, {Name: event.VCPUMilli, Amount: 2000}},
		})
	}
	for _, format := range []string{"jsonl", "csv", "cloudevents", "parquet"} {
		b.Run(format, func(b *testing.B) {
			w := testkit.Must(NewWriter(io.Discard, format, "cell", entry.Wanted{}))
			for b.Loop() {
				testkit.OK(w.Write(Batch{event.Producer{Host: "h", Epoch: 1}, 1e6, &batch.Columns}))
			}
			b.ReportMetric(float64(b.N*batch.Len())/b.Elapsed().Seconds()/1e6, "Mevents/s")
		})
	}
}
