package cell

import (
	"encoding/json"
	"strings"
	"testing"
)

func TestLabelsAreOrderedAndChecked(t *testing.T) {
	labels, err := NewLabels("zone=eu-1b", "machine=aws:///i-0a1")
	if labels != "machine=aws:///i-0a1 zone=eu-1b" || labels.Get("zone") != "eu-1b" || labels.Get("rack") != "" || err != nil {
		t.Errorf("the labels are %q: %v", labels, err)
	}
	if text, _ := json.Marshal(labels); string(text) != `{"machine":"aws:///i-0a1","zone":"eu-1b"}` {
		t.Errorf("their JSON is %s", text)
	}
	for _, bad := range []Labels{"zone", "zone=", "=a", "Zone=a", "a=-rf", "a=$(b)", "a=b\n", "a=1 a=2", "a=1  b=2", Labels("a=" + strings.Repeat("b", MaxLabelBytes))} {
		if bad.Check() == nil {
			t.Errorf("%q is accepted", bad)
		}
	}
}

func FuzzLabels(f *testing.F) {
	f.Add("b=2 a=1")
	f.Fuzz(func(t *testing.T, text string) {
		labels, err := NewLabels(strings.Split(text, " ")...)
		if err != nil {
			return
		}
		var back Labels
		data, _ := json.Marshal(Labels(text))
		if err := json.Unmarshal(data, &back); err != nil || back != labels || back.Check() != nil {
			t.Errorf("%q comes back as %q: %v", labels, back, err)
		}
	})
}
