package decode

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"io"
	"math"
	"net/http"
	"reflect"
	"strings"
	"testing"
	"testing/iotest"

	"pgregory.net/rapid"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/eventtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func init() { _ = flag.Set("rapid.seed", "1") }

const (
	required = `"type":"renew","tenant":"t","sandbox":"s"`
	plain    = "{" + required + "}"
)

var structured = http.Header{"Content-Type": {"application/cloudevents+json; charset=utf-8"}}

func parse(header http.Header, body io.Reader) ([]event.Event, error) {
	return parseWith(nil, header, body)
}

func parseWith(splitter *Splitter, header http.Header, body io.Reader) ([]event.Event, error) {
	var packed event.Packed
	var events []event.Event
	err := new(Decoder).Request(&packed, header, body, splitter)
	for _, e := range packed.Drain() {
		events = append(events, e.Clone())
	}
	return events, err
}

var splitter Splitter

// bothWays checks that the result does not depend on how the input is split into reads or pieces.
func bothWays(t *testing.T, header http.Header, body string) ([]event.Event, error) {
	t.Helper()
	events, err := parse(header, strings.NewReader(body))
	again, errAgain := parse(header, iotest.OneByteReader(strings.NewReader(body)))
	if cell.CodeOf(err) != cell.CodeOf(errAgain) || err == nil && !reflect.DeepEqual(events, again) {
		t.Fatalf("%.200q gives %v whole and %v byte by byte", body, err, errAgain)
	}
	split, errSplit := parseWith(&splitter, header, strings.NewReader(body))
	if fmt.Sprint(err) != fmt.Sprint(errSplit) || err == nil && !reflect.DeepEqual(events, split) {
		t.Fatalf("%.200q gives %v whole and %v in pieces", body, err, errSplit)
	}
	return events, err
}

func TestFilesAsPeopleSaveThem(t *testing.T) {
	pretty := "{\r\n  \"type\": \"renew\",\r\n  \"tenant\": \"t\",\r\n  \"sandbox\": \"s\"\r\n}"
	for body, want := range map[string]int{
		plain:                                 1,
		"\uFEFF" + plain + "\r\n\r\n" + plain: 2,
		"\n\n[" + pretty + ",\n" + pretty + "]\n": 2,
		pretty + pretty + "\n[" + plain + "]":     3,
		"[]":                                      0,
		`{` + required + `,"id":null,"time":null,"values":null,"labels":{}}`: 1,
	} {
		events, err := bothWays(t, nil, body)
		if err != nil || len(events) != want {
			t.Errorf("%q gives %d events and %v", body, len(events), err)
		}
		for _, e := range events {
			if !reflect.DeepEqual(e, event.Event{Type: event.Renew, Tenant: "t", Sandbox: "s"}) {
				t.Errorf("%q gives %+v", body, e)
			}
		}
	}
}

func TestValuesAreExact(t *testing.T) {
	for text, want := range map[string]int64{
		`9007199254740993`: 1<<53 + 1, `"-9223372036854775808"`: math.MinInt64, `9223372036854775807`: math.MaxInt64,
		`2000.0`: 2000, `2e3`: 2000, `-0.0`: 0, `9007199254740993.0`: 1<<53 + 1,
	} {
		events, err := bothWays(t, nil, `{`+required+`,"values":{"v":`+text+`}}`)
		if err != nil || events[0].Values[0].Amount != want {
			t.Errorf("%s gives %v and %v", text, events, err)
		}
	}
}

func TestErrorsNameTheLineAndTheCause(t *testing.T) {
	with := func(extra string) string { return plain + "\n\n{" + required + ",\n" + extra + "}\n" + plain + "\n" }
	const at = "line 4, event 2: "
	for body, want := range map[string]string{
		"":                                            "the body is empty",
		"\xFF\xFE{\x00":                               "the input is UTF-16",
		"hello":                                       "line 1, event 1: not valid JSON",
		"\n[[" + plain + "]]":                         "line 2, event 1: an event must be a JSON object, not an array",
		"[" + plain + ",\n7]":                         "line 2, event 2: an event must be a JSON object, not a number",
		"[" + plain:                                   "line 1, event 2: the JSON ends too soon",
		plain + "\n{\"type\":":                        "line 2, event 2: the JSON ends too soon",
		plain + "\n" + `{"type":"stop"}`:              `line 2, event 2: unknown type "stop"`,
		`{"type":"reap","tenant":"t"}`:                `line 1, event 1: "sandbox" is required`,
		with(`"tennant":"x"`):                         at + `unknown field "tennant"`,
		with(`"tenant":"x"`):                          at + `"tenant" is given twice`,
		with(`"values":{"v":1,"v":1}`):                at + `value "v" is given twice`,
		with(`"values":{"v":01}`):                     at + `not valid JSON`,
		"[" + plain + ",]":                            "line 1, event 2: not valid JSON",
		"[" + plain + plain + "]":                     "line 1, event 2: not valid JSON",
		with(`"id":7`):                                at + `"id" must be a string, not a number`,
		with(`"id":"\ud800"`):                         at + `not valid JSON near "id"`,
		with("\"id\":\"\xff\""):                       at + `not valid JSON near "id"`,
		with(`"time":"2027-01-04T10:00:00"`):          at + `time "2027-01-04T10:00:00" is not RFC 3339`,
		with(`"values":[]`):                           at + `"values" must be an object, not an array`,
		with(`"values":{"v":1.5}`):                    at + `value "v" must be a whole number`,
		with(`"values":{"v":1e-999}`):                 at + `value "v" must be a whole number`,
		with(`"values":{"v":9223372036854775808}`):    at + `value "v" must be a whole number`,
		with(`"values":{"v":1.00000000000000000001}`): at + `value "v" must be a whole number`,
		with(`"labels":{"l":true}`):                   at + `label "l" must be a string, not true`,
	} {
		if _, err := bothWays(t, nil, body); cell.CodeOf(err) != cell.Invalid || !strings.HasPrefix(err.Error(), want) {
			t.Errorf("%q gives %v, want %s", body, err, want)
		}
	}
}

type endless byte

func (b endless) Read(p []byte) (int, error) {
	return copy(p, bytes.Repeat([]byte{byte(b)}, len(p))), nil
}

func TestLimits(t *testing.T) {
	var labels []string
	for i := range event.MaxLabels + 1 {
		labels = append(labels, fmt.Sprintf(`"%d":""`, i))
	}
	for name, body := range map[string]io.Reader{
		"bytes":         strings.NewReader(`{` + required + `,"id":"` + strings.Repeat("x", event.MaxBytes) + `"}`),
		"labels":        strings.NewReader(`{` + required + `,"labels":{` + strings.Join(labels, ",") + `}}`),
		"endless text":  io.MultiReader(strings.NewReader(`{"id":"`), endless('x')),
		"endless space": endless(' '),
	} {
		if _, err := parse(nil, body); cell.CodeOf(err) != cell.TooLarge {
			t.Errorf("%s: got %v", name, err)
		}
	}
	escaped := `{` + required + `,"id":"` + strings.Repeat(`\u0001`, event.MaxBytes-2) + `"}`
	if _, err := parse(nil, strings.NewReader(strings.Repeat(escaped, 5))); err != nil {
		t.Errorf("the largest events were refused: %v", err)
	}
}

func TestAFailedReadIsNotTheEndOfTheInput(t *testing.T) {
	if _, err := parse(nil, io.MultiReader(strings.NewReader(plain), iotest.ErrReader(io.ErrClosedPipe))); !errors.Is(err, io.ErrClosedPipe) {
		t.Fatalf("got %v", err)
	}
}

func TestCloudEvents(t *testing.T) {
	const head = `{"specversion":"1.0","id":"7","source":"/d","type":"x.y.wake","traceparent":{"a":[1]},`
	want := []event.Event{{ID: "/d 7", Type: event.Wake, Tenant: "t", Sandbox: "s"}}
	for _, rest := range []string{
		`"subject":"other","data":{"tenant":"t","sandbox":"s"}}`,
		`"subject":"t","sandbox":"s","data":null}`,
		`"subject":"t","datacontenttype":"application/json","data_base64":"eyJzYW5kYm94IjoicyJ9"}`,
	} {
		if got, err := bothWays(t, structured, head+rest); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%s gives %+v and %v", rest, got, err)
		}
	}
	binary := http.Header{"Ce-Specversion": {"1.0"}, "Ce-Id": {"%37"}, "Ce-Source": {`"/\d"`}, "Ce-Type": {"wake"}, "Ce-Subject": {"t"}}
	if got, err := bothWays(t, binary, `{"sandbox":"s"}`); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("binary mode gives %+v and %v", got, err)
	}
	if _, err := bothWays(t, binary, `{"sandbox":"s"} {}`); cell.CodeOf(err) != cell.Invalid {
		t.Errorf("two objects as data give %v", err)
	}
	const identified = `{"specversion":"1.0","type":"wake","subject":"t","sandbox":"s","source":%q,"id":%q}`
	if got, err := bothWays(t, structured, fmt.Sprintf(identified+identified, "a b", "c", "a", "b c")); err != nil || got[0].ID == got[1].ID {
		t.Errorf("two identities give %+v and %v", got, err)
	}
	for body, cause := range map[string]string{
		`{"specversion":"1.0","id":"7","type":"wake"}`:               `"source" is required`,
		`{"specversion":"0.3","id":"7","source":"/d","type":"wake"}`: `"specversion" must be`,
		head + `"datacontenttype":"text/xml"}`:                       `must be JSON`,
		head + `"data":{"cpu":1}}`:                                   `unknown field "cpu"`,
		head + `"data":"text"}`:                                      `"data" must be an object`,
		head + `"data":{},"data_base64":"e30="}`:                     `not both`,
		head + `"data_base64":"!"}`:                                  `must hold a JSON object`,
	} {
		if _, err := bothWays(t, structured, body); cell.CodeOf(err) != cell.Invalid || !strings.Contains(err.Error(), cause) {
			t.Errorf("%s gives %v", body, err)
		}
	}
}

func roundTrip(t interface{ Fatalf(string, ...any) }, events []event.Event) {
	text := []byte("[]")
	for i := range events {
		text = AppendJSON(text, &events[i])
	}
	if got, err := parse(nil, bytes.NewReader(text)); err != nil || len(events) > 0 && !reflect.DeepEqual(got, events) {
		t.Fatalf("%s gives %+v and %v, want %+v", text, got, err, events)
	}
}

func TestEventsComeBackByteForByte(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		events := rapid.SliceOf(rapid.Map(eventtest.AnyEvent, eventtest.AsGiven)).Draw(t, "events")
		for i := range events {
			events[i].Hold = events[i].ID
		}
		roundTrip(t, events)
	})
}

const typical = `{"id":"0f8fad5b-d9cb-469f-a165-70867728950e","type":"renew","tenant":"acme","sandbox":"sb-000123",` +
	`"time":"2027-01-04T10:00:00.900Z","values":{"vcpu_milli":2000,"memory_mib":4096,"lease_ms":30000},"labels":{"template":"py"}}` + "\n"

func FuzzDecoder(f *testing.F) {
	f.Add("["+typical+","+plain+"]", false)
	f.Add(`{"specversion":"1.0","id":"7","source":"/d","type":"wake","subject":"t","data_base64":"eyJzYW5kYm94IjoicyJ9"}`, true)
	f.Add(`{"type":"claim","tenant":"t","sandbox":"s","sizes":{"gpu":8},"dimensions":{},"boot":"","change":"0123456789ab"}`, false)
	f.Add(`{"type":"note","tenant":"t","sandbox":"s","boot":"","note":"sign"} {"type":"usage","tenant":"t","dimensions":{"a":"b"}}`, false)
	f.Fuzz(func(t *testing.T, body string, cloud bool) {
		header := map[bool]http.Header{true: structured}[cloud]
		if events, err := bothWays(t, header, body); err == nil {
			roundTrip(t, events)
		} else if cell.CodeOf(err) == "" {
			t.Fatalf("an error without a code: %v", err)
		}
	})
}

// Each body spans several windows, and then goes on in some other way.
func TestALongInputIsReadAsIfItWereNotCut(t *testing.T) {
	testkit.Slow(t)
	trap := `{` + required + `,"labels":{"a":"` + strings.Repeat("},{", 3000) + `"}}`
	for _, form := range [][3]string{{"\uFEFF", "\r\n\n", "\n"}, {"[\n", ",\n ", "]"}, {"[", ",", "]\n[]"}, {"", "", ""}} {
		var events []string
		for i := range 3 * windowBytes / 200 {
			events = append(events, fmt.Sprintf(`{"id":"%0100d",%s}`, i, required))
		}
		many := strings.Join(events, form[1])
		for next, valid := range map[string]bool{
			plain: true, strings.Repeat(trap+form[1], 100) + plain: true,
			`{"type":"nap"}`: false, `{"type":"renew"}`: false, plain + ",," + plain: false, "\uFEFF" + plain: false, plain + "]]": false, "{": false,
		} {
			got, err := bothWays(t, nil, form[0]+many+form[1]+next+form[1]+many+form[2])
			if (err == nil) != valid || valid && len(got) <= 2*len(events) {
				t.Errorf("%.40q with %q between: %d events and %v", next, form[1], len(got), err)
			}
		}
	}
}

func TestSplitGivesTheLineOfEachPieceAndLeavesNothing(t *testing.T) {
	const events = 30000
	var rest Decoder
	seen := 0
	err := Split(&splitter, &rest, strings.NewReader("["+strings.Repeat(plain+",\n\n", events-1)+plain+"\n]\n"), Native, func(p *event.Packed, line int) error {
		if seen += p.Len(); line != 2*seen-1 {
			t.Errorf("event %d ends on line %d", seen, line)
		}
		return nil
	})
	if err != nil || seen != events || !errors.Is(rest.Next(new(event.Event)), io.EOF) {
		t.Fatalf("%d events and %v", seen, err)
	}
}

func BenchmarkRequest(b *testing.B) {
	body := bytes.Repeat([]byte(typical), 1000)
	for _, splitter := range []*Splitter{nil, &splitter} {
		b.Run(fmt.Sprint("split=", splitter != nil), func(b *testing.B) {
			var d Decoder
			b.SetBytes(int64(len(body)))
			b.ReportAllocs()
			for b.Loop() {
				if err := d.Request(new(event.Packed), nil, bytes.NewReader(body), splitter); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(b.N*1000)/b.Elapsed().Seconds(), "events/s")
		})
	}
}
