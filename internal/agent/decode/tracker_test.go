package decode

import (
	"encoding/json"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/tracker"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

const aStart = `"tenant":"t","sandbox":"s","step":"start","at":"2027-01-04T10:00:00Z","vcpu_milli":1`

func changesOf(body string) (changes []tracker.Change, err error) {
	_, err = Tracker(strings.NewReader(body), StartForm, TrackerLists{Change: func(c tracker.Change) error {
		changes = append(changes, c)
		return nil
	}})
	return changes, err
}

func TestAChangeIsReadAsProgramsWriteIt(t *testing.T) {
	got, err := changesOf("\uFEFF" + `{"lease_ms":3e4,"running":null,"history":[
		{"sandbox":"s","tenant":"Zo\u00eb","step":"wake","at":"2027-01-04 12:00:00.1234567+02:00","vcpu_milli":2000.0,"memory_mib":null,
		 "sizes":{},"dimensions":null,"meters":{"big":"9007199254740993"},"labels":{"a":"b","c":null},"uptime":{"boot_id":"b","elapsed_ns":5}}]}`)
	want := []tracker.Change{{
		Name: tracker.Name{Tenant: "Zoë", Sandbox: "s"}, Step: tracker.Wake, At: time.Date(2027, 1, 4, 10, 0, 0, 123456000, time.UTC),
		Size: tracker.Size{VCPUMilli: 2000}, Sizes: map[string]int64{}, Meters: map[string]int64{"big": 1<<53 + 1},
		Labels: map[string]string{"a": "b"}, Uptime: event.Uptime{BootID: "b", Elapsed: 5},
	}}
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("read %+v: %v", got, err)
	}
}

func TestABadRequestOfATrackerNamesItsField(t *testing.T) {
	second := func(fields string) string { return `{"history":[{` + aStart + `},{` + fields + `}]}` }
	replaced := func(old, with string) string { return second(strings.Replace(aStart, old, with, 1)) }
	for body, says := range map[string]string{
		``:                                           "empty",
		`[]`:                                         "must be an object",
		`{} {}`:                                      "more after",
		`{"history":[`:                               "ends too soon",
		`{"changes":[]}`:                             `unknown field "changes"`,
		`{"history":{}}`:                             `"history" must be an array`,
		`{"history":[],"history":[]}`:                `"history" is given twice`,
		`{"history":[7]}`:                            `change 1 of "history"`,
		`{"lease_ms":"soon"}`:                        `"lease_ms" must be a whole number`,
		`{"more":1}`:                                 `"more" must be true or false`,
		`{"running":["s"]}`:                          `name 1 of "running"`,
		`{"running":[{"tenant":"t"}]}`:               `"sandbox" is required`,
		second(aStart + `,"uptime":{"boot":1}`):      `in "uptime", unknown field "boot"`,
		second(aStart + `,"gpu":1`):                  `change 2 of "history": unknown field "gpu"`,
		second(aStart + `,"sizes":{"g":1.5}`):        `in "sizes", "g" must be a whole number`,
		second(aStart + `,"labels":{"a":1}`):         `in "labels", "a" must be a string`,
		second(aStart + `,"meters":[]`):              `"meters" must be an object`,
		replaced(`:00Z`, `:00`):                      `"at": time`,
		replaced(`"start"`, `"claim"`):               `"step"`,
		replaced(`"t"`, `""`):                        `"tenant"`,
		replaced(`milli":1`, `milli":-1`):            `"vcpu_milli"`,
		replaced(`milli":1`, `milli":null`):          `"vcpu_milli"`,
		replaced(`"at":"2027-01-04T10:00:00Z",`, ``): `"at"`,
	} {
		if _, err := changesOf(body); cell.CodeOf(err) != cell.Invalid || !strings.Contains(err.Error(), says) {
			t.Errorf("%s gives %q: %v, want %s", body, cell.CodeOf(err), err, says)
		}
	}
	for _, size := range []int{event.MaxBytes, MaxEventTextBytes} {
		if _, err := changesOf(second(aStart + `,"labels":{"a":"` + strings.Repeat("x", size) + `"}`)); cell.CodeOf(err) != cell.TooLarge {
			t.Errorf("a label of %d bytes gives %.200v", size, err)
		}
	}
}

// FuzzTracker checks that every failure has a code, and that a change which is accepted reads back from its own JSON.
func FuzzTracker(f *testing.F) {
	f.Add(`{"history":[{` + aStart + `,"sizes":{"gpu":8},"dimensions":{},"meters":{"m":"1"},"labels":{"a":null}}],"lease_ms":300,"more":true}`)
	f.Add(`{"running":[{"tenant":"t","sandbox":"s"}],"history":[{` + aStart + `,"uptime":{"boot_id":"b","elapsed_ns":1e3}}],"part":1}`)
	f.Add(`{"seq":1,"time":"2027-01-04T10:00:00Z","missing":[{"tenant":"t","sandbox":"s"}]}`)
	f.Fuzz(func(t *testing.T, body string) {
		_, aliveErr := Tracker(strings.NewReader(body), AliveForm, TrackerLists{})
		changes, err := changesOf(body)
		for _, err := range []error{err, aliveErr} {
			if code := cell.CodeOf(err); err != nil && code != cell.Invalid && code != cell.TooLarge {
				t.Fatalf("the code of %v is %q", err, code)
			}
		}
		if err != nil {
			return
		}
		if !json.Valid([]byte(strings.TrimPrefix(body, "\uFEFF"))) {
			t.Fatal("it is not JSON")
		}
		again, err := changesOf(string(testkit.Must(json.Marshal(map[string]any{"history": changes}))))
		if err != nil || !reflect.DeepEqual(again, changes) {
			t.Fatalf("%+v reads back as %+v: %v", changes, again, err)
		}
	})
}
