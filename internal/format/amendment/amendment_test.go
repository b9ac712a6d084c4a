package amendment

import (
	"bytes"
	"math/big"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// stored is the form in which cells and databases have a void, so it must go on being read.
const stored = `{"id":"T-1","tenant":"acme","reason":"stuck","by":"ops","due":"2027-02-03T10:20:00.000000Z",` +
	`"void":{"sandbox":"sb","from":"2027-01-05T01:00:00.000000Z","to":"2027-01-05T04:00:00.000000Z","seen":"2027-02-03T10:00:00.000000Z"},` +
	`"changes":[{"for_window_start":"2027-01-05T01:00:00.000000Z","windows":3,"lines":[{"dimensions":{"gpu_type":"h100"},"running_us":-3600000000,` +
	`"vcpu_milli_us":"-9007199254740993","memory_mib_us":0,"values":{"tokens":-7},"sizes_us":{"gpu":-7200000000}}]}]}`

func TestTheStoredFormIsReadAndWrittenAlike(t *testing.T) {
	a := testkit.Must(Decode([]byte(stored)))
	if err := Check(a, time.Hour); err != nil || string(Encode(a)) != stored {
		t.Errorf("%v: it is written as %s", err, Encode(a))
	}
}

func TestABadAmendmentIsRefusedByName(t *testing.T) {
	line := func(a *bills.Amendment) *bills.Line { return &a.Changes[0].Lines[0] }
	for words, spoil := range map[string]func(*bills.Amendment){
		"the id":               func(a *bills.Amendment) { a.ID = "a b" },
		"the tenant":           func(a *bills.Amendment) { a.Tenant = "\xff" },
		"the reason":           func(a *bills.Amendment) { a.Reason = " " },
		"not UTF-8":            func(a *bills.Amendment) { a.By = "\xff" },
		"both a void and":      func(a *bills.Amendment) { a.Undoes = "x" },
		"end after it begins":  func(a *bills.Amendment) { a.Void.To = a.Void.From },
		"changes nothing":      func(a *bills.Amendment) { a.Changes = nil },
		"whole windows":        func(a *bills.Amendment) { a.Changes[0].For++ },
		"follow those of":      func(a *bills.Amendment) { a.Changes = append(a.Changes, a.Changes[0]) },
		"still open":           func(a *bills.Amendment) { a.Due = a.Void.To - 1 },
		"over 100000 lines":    func(a *bills.Amendment) { a.Changes[0].Windows = 1 << 62 },
		"and the limit is 524": func(a *bills.Amendment) { a.Tenant = strings.Repeat("t", MaxBytes) },
		"needs running_us":     func(a *bills.Amendment) { line(a).RunningUS = nil },
		"limit of 2^128":       func(a *bills.Amendment) { line(a).Values["tokens"].Lsh(big.NewInt(-1), 128) },
		"not a meter":          func(a *bills.Amendment) { line(a).Values[event.VCPUMilli] = big.NewInt(1) },
		"is built in":          func(a *bills.Amendment) { line(a).SizesUS[event.VCPUMilli] = big.NewInt(1) },
		"needs a name":         func(a *bills.Amendment) { line(a).Dimensions[""] = "x" },
	} {
		a := testkit.Must(Decode([]byte(stored)))
		spoil(a)
		if err := Check(a, time.Hour); err == nil || !strings.Contains(err.Error(), words) {
			t.Errorf("%v, want %q", err, words)
		}
	}
}

func TestASteadyRunTakesOneChange(t *testing.T) {
	var changes []bills.Change
	for window, micros := range []int64{1, 5, 5, 5, 0, 5} {
		line := NewLine(nil)
		if line.RunningUS.SetInt64(micros); micros > 0 {
			changes = AppendChange(changes, event.Time(window)*1e6, time.Second, []bills.Line{line})
		}
	}
	if len(changes) != 3 || changes[1].Windows != 3 || changes[2].For != 5e6 {
		t.Errorf("%+v", changes)
	}
}

// Whatever passes the checks is stored unchanged, and cancels against its undo.
func FuzzDecode(f *testing.F) {
	f.Add([]byte(stored))
	f.Fuzz(func(t *testing.T, data []byte) {
		a, err := Decode(data)
		if err != nil || Check(a, time.Hour) != nil {
			return
		}
		if again, err := Decode(Encode(a)); err != nil || !bytes.Equal(Encode(again), Encode(a)) {
			t.Fatalf("it changes when it is stored: %v", err)
		}
		var total Total
		undo := &bills.Amendment{Changes: Negated(a.Changes)}
		for adjustment := range a.Adjustments(time.Hour) {
			for _, l := range append(LinesFor(undo, adjustment.For, time.Hour), adjustment.Lines...) {
				total.Add(&l, 1)
			}
		}
		if rest := total.Lines(); len(rest) > 0 {
			t.Fatalf("its undo leaves %v", rest)
		}
	})
}
