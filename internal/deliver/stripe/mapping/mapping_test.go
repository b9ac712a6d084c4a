package mapping

import (
	"fmt"
	"math/big"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

const good = `customers:
  acme: cus_A
  007: &shared cus_B
  no: *shared
  staff: unbilled
meters:
  - event_name: h100_hours
    amount: sizes_us.gpu
    where: {gpu_type: [h100, 1.10]}
    unit: 1h
  - event_name: tokens
    amount: values.tokens
    unit: 1000
    dimensions: [model]
  - {event_name: vcpu_hours, amount: vcpu_milli_us, unit: 1000h, where: {spot: ""}}
unbilled:
  - amount: values.*
grace: 2h
from: 2027-01-01
`

func TestAMistakeIsRefusedByItsLine(t *testing.T) {
	for _, c := range []struct {
		right, wrong string
		line         int
		says         string
	}{
		{"customers:", "custmers:", 1, "unknown key"},
		{"cus_A", "sk_live_secret", 2, "begins with cus_"},
		{"cus_A", "", 2, "begins with cus_"},
		{"cus_A", "[cus_A]", 2, "begins with cus_"},
		{"staff", "acme", 5, "already given on line 2"},
		{"  staff", "\tstaff", 5, ""},
		{"sizes_us.gpu", "sizes.gpu", 8, "sizes_us.NAME"},
		{"sizes_us.gpu", "sizes_us.*", 7, "one amount"},
		{"    amount: sizes_us.gpu\n", "", 7, "`amount` is missing"},
		{"[h100, 1.10]", "[]", 9, "needs a value"},
		{"{gpu_type: [h100, 1.10]}", "h100", 9, "keys with values"},
		{"unit: 1h", "unit: 3600", 10, "is a time"},
		{"unit: 1h", "unit: 0s", 10, "is a time"},
		{"unit: 1h", "unit: 1500ns", 10, "is a time"},
		{"    unit: 1h\n", "", 7, "`unit` is missing"},
		{"event_name: tokens", "event_name: h100_hours", 11, "already mapped on line 7"},
		{"event_name: tokens", "decimals: 0", 11, "`event_name` is missing"},
		{"unit: 1000\n", "unit: 1h\n", 13, "whole number"},
		{"dimensions: [model]", "until: soon", 14, "a date"},
		{"unit: 1000h,", "unit: 1000h, from: 2027-02-01, until: 2027-02-01,", 15, "after `from`"},
		{"name: vcpu_hours,", "name: tokens, from: 2027-02-01,", 15, "give one entry an `until`"},
		{"dimensions: [model]", "decimals: 4", 14, "from 0 to 3"},
		{"  - amount: values.*", "  amount: values.*", 17, "expected a list"},
		{"grace: 2h", "grace: 73h", 18, "72h"},
		{"grace: 2h", "late: drop", 18, "next_invoice"},
		{"grace: 2h", "rate: 0", 18, "whole number"},
		{"2027-01-01", "01/01/2027", 19, "a date"},
	} {
		_, err := Parse([]byte(strings.Replace(good, c.right, c.wrong, 1)))
		text := fmt.Sprint(err)
		if !strings.Contains(text, fmt.Sprintf("line %d:", c.line)) || !strings.Contains(text, c.says) || strings.Contains(text, "secret") {
			t.Errorf("with %q for %q: %v", c.wrong, c.right, err)
		}
	}
}

func TestAFileIsReadAsItIsWritten(t *testing.T) {
	for _, text := range []string{good, "\ufeff" + strings.ReplaceAll(good, "\n", "\r\n"), "---\n" + good + "---\n"} {
		m := testkit.Must(Parse([]byte(text)))
		got := fmt.Sprint(m.Customers, m.Meters[0].Where, m.Meters[0].Unit, m.Meters[1].Unit, m.Grace)
		if want := "map[007:cus_B acme:cus_A no:cus_B staff:] map[gpu_type:[h100 1.10]] {3600000000 6} {1000 3} 2h0m0s"; got != want {
			t.Errorf("got %s", got)
		}
	}
}

func TestNoAmountIsFreeByAccident(t *testing.T) {
	m := testkit.Must(Parse([]byte(good)))
	for _, c := range []struct {
		amount, dimension, value string
		meters                   int
		mapped                   bool
	}{
		{"sizes_us.gpu", "gpu_type", "h100", 1, true},
		{"sizes_us.gpu", "gpu_type", "b200", 0, false},
		{"sizes_us.gpus", "gpu_type", "h100", 0, false},
		{"values.tokens", "", "", 1, true},
		{"values.other", "", "", 0, true},
		{VCPU, "", "", 1, true},
		{VCPU, "spot", "yes", 0, false},
		{Memory, "", "", 0, true},
	} {
		if meters, mapped := m.MetersFor(time.Time{}, c.amount, map[string]string{c.dimension: c.value}); len(meters) != c.meters || mapped != c.mapped {
			t.Errorf("%+v: %d meters, mapped: %v", c, len(meters), mapped)
		}
	}
}

func TestAFileIsNotReadWhileItIsBeingWritten(t *testing.T) {
	path := filepath.Join(t.TempDir(), "stripe.yaml")
	write := func(customer string) {
		testkit.Check(t, os.WriteFile(path, []byte(strings.Replace(good, "cus_A", customer, 1)), 0o600))
	}
	write("cus_A")
	f := testkit.Must(Open(path))
	now := time.Now()
	write("cus_ha")
	f.Refresh(now)
	write("cus_halves")
	f.Refresh(now.Add(quiet))
	before := f.Customers["acme"]
	f.Refresh(now.Add(2 * quiet))
	if after := f.Customers["acme"]; before != "cus_A" || after != "cus_halves" {
		t.Errorf("the customer was %s and then %s", before, after)
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(good))
	f.Add([]byte("meters: &a [*a]\nsettled: *a"))
	f.Fuzz(func(t *testing.T, text []byte) {
		m, err := Parse(text)
		if err != nil {
			return
		}
		for _, meter := range m.Meters {
			if q, _ := meter.Unit.Convert(big.NewInt(meter.Unit.Size)); q.String() != "1" {
				t.Errorf("one unit of %+v is %v", meter, q)
			}
		}
	})
}
