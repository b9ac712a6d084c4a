package sets

import "testing"

func TestASweptSetOutlivesItsBorrowersAndNoLaterOnes(t *testing.T) {
	var table Table
	sweep := func() { table.Sweep(2, func(func(Number)) {}) }
	first, giveBack := table.Number([]byte("first"), 1), table.Borrow()
	sweep()
	sweep()
	if second := table.Number([]byte("second"), 1); second == first || table.Text(first) != "first" {
		t.Fatalf("the borrowed number %d is now %q", first, table.Text(first))
	}
	defer table.Borrow()()
	giveBack()
	sweep()
	if third := table.Number([]byte("third"), 1); third != first {
		t.Errorf("the number %d was not given out again", first)
	}
}
