package decode

import (
	"reflect"
	"strings"
	"testing"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
)

func TestAnEmptySetDiffersFromNullAndFromTheEventBefore(t *testing.T) {
	body := `{` + required + `,"sizes":{"gpu":"8","disk":1e2},"dimensions":{"region":"eu","zone":null},"boot":""}
		{` + required + `,"sizes":{},"dimensions":{}}
		{` + required + `,"sizes":null,"dimensions":null,"boot":null,"change":null,"note":null}`
	plain := event.Event{Type: event.Renew, Tenant: "t", Sandbox: "s"}
	given, cleared := plain, plain
	given.Sizes = []event.Value{{Name: "disk", Amount: 100}, {Name: "gpu", Amount: 8}}
	given.Dimensions, given.Tracked = []event.Label{{Name: "region", Text: "eu"}}, true
	cleared.Sizes, cleared.Dimensions = []event.Value{}, []event.Label{}
	if got, err := bothWays(t, nil, body); err != nil || !reflect.DeepEqual(got, []event.Event{given, cleared, plain}) {
		t.Fatalf("got %+v, %v", got, err)
	}
}

func TestUsageAndNotesComeAsCloudEvents(t *testing.T) {
	const head = `{"specversion":"1.0","id":"7","source":"/d","subject":"t",`
	body := head + `"type":"com.example.usage","data":{"values":{"tokens":3},"dimensions":{"model":"m"}}}` +
		head + `"type":"plimsoll.usage.note","data":{"sandbox":"s","boot":"","note":"sign"}}`
	want := []event.Event{
		{ID: "/d 7", Type: event.Usage, Tenant: "t", Values: []event.Value{{Name: "tokens", Amount: 3}}, Dimensions: []event.Label{{Name: "model", Text: "m"}}},
		{Type: event.Note, Tenant: "t", Sandbox: "s", Tracked: true, Note: event.Sign},
	}
	if got, err := bothWays(t, structured, body); err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("got %+v, %v", got, err)
	}
}

func TestErrorsNameTheFieldOfLevel2(t *testing.T) {
	for _, c := range []struct {
		member, want string
		code         cell.Code
	}{
		{`"sizes":{"gpu":0.5}`, `size "gpu" must be a whole number`, cell.Invalid},
		{`"sizes":[8]`, `"sizes" must be an object`, cell.Invalid},
		{`"dimensions":{"zone":1}`, `dimension "zone" must be a string`, cell.Invalid},
		{`"dimensions":{"a":"","a":""}`, `dimension "a" is given twice`, cell.Invalid},
		{`"boot":"","boot":""`, `"boot" is given twice`, cell.Invalid},
		{`"boot":"01234567"`, `"boot" must be empty`, cell.Invalid},
		{`"note":"seen"`, `unknown note "seen"`, cell.Invalid},
		{`"sizes":{` + strings.Repeat(`"a":1,`, event.MaxSizes) + `"b":1}`, "over 8 sizes", cell.TooLarge},
		{`"dimensions":{"a":"` + strings.Repeat("é", 33) + `"}`, "66 bytes, the limit is 64", cell.TooLarge},
	} {
		_, err := bothWays(t, nil, `{`+required+`,`+c.member+`}`)
		if cell.CodeOf(err) != c.code || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s gives %v", c.member, err)
		}
	}
}
