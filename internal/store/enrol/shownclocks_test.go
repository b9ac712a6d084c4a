package enrol

import (
	"fmt"
	"strings"
	"testing"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/draft"
	"github.com/larchpoint/plimsoll/internal/store/ledger"
)

func TestShownClocksAndGuessesKeepOneAnother(t *testing.T) {
	d := &draft.Draft{Head: ledger.New(), Entry: new(wire.Entry)}
	NoteShown(d, "h", []*wire.ShownClock{{BootId: "a", First: 1, Last: 2}})
	NoteGuesses(d, &wire.Hello{Host: "h", Guesses: []*wire.WrongClock{{BootId: "b"}}})
	NoteShown(d, "h", []*wire.ShownClock{{BootId: "c", First: 1, Last: 2}})
	for i := range 5000 {
		NoteShown(d, fmt.Sprint("other-", i), []*wire.ShownClock{{BootId: "a", First: 1, Last: 2}})
	}
	if kept := d.Head.HostClocks("h"); len(kept.GetClocks()) != 1 || len(kept.GetShown()) != 2 {
		t.Errorf("after 5,000 other hosts with no guess, the cell has %v", kept)
	}
}

func TestMergeShown(t *testing.T) {
	stored := []*wire.ShownClock{{BootId: "a", First: 10, Last: 20}}
	for name, c := range map[string]*wire.ShownClock{
		"the same":                {BootId: "a", First: 10, Last: 20},
		"an older reading":        {BootId: "a", First: 10, Last: 15, Ended: true},
		"outlived by an old copy": {BootId: "a", First: 10, Last: 15, Outlived: true},
		"outlived and unknown":    {BootId: "b", Outlived: true},
		"a long boot id":          {BootId: strings.Repeat("b", maxBootIDBytes+1)},
		"backwards":               {BootId: "b", First: 2, Last: 1},
		"out of range":            {BootId: "b", Shift: int64(event.MaxTime) + 1},
	} {
		if merged, changed := MergeShown(stored, []*wire.ShownClock{c}); changed {
			t.Errorf("%s gives %v", name, merged)
		}
	}
	for i := range int64(3 * wire.MaxClocks) {
		stored, _ = MergeShown(stored, []*wire.ShownClock{{BootId: "a", First: 100 + i, Last: 200}})
	}
	if len(stored) != wire.MaxClocks || stored[0].First != 100+2*wire.MaxClocks {
		t.Errorf("the cell keeps %v", stored)
	}
}
