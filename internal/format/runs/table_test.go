package runs

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// A table is checked against the list of names that it stands for.
func TestTablesAgreeWithListsOfNames(t *testing.T) {
	testkit.Slow(t)
	type name struct {
		run    ID
		number event.Seq
	}
	const length = 24
	list := func(table Table) (names []name) {
		for seq := range event.Seq(length) {
			for run, numbers := range table.Names(Between(seq, seq+1)) {
				names = append(names, name{run, numbers[0].Through})
			}
		}
		return names
	}
	rng := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		table, want := Table{}, []name{}
		for run := ID(1); len(want) < length; run++ {
			table = table.Begin(run, event.Seq(len(want)))
			for n := range event.Seq(rng.IntN(5)) {
				want = append(want, name{run, n + 1})
			}
		}
		if want = want[:length]; !slices.Equal(list(table), want) {
			t.Fatalf("%v names %v, want %v", table, list(table), want)
		}

		var chosen Ranges
		var carried []name
		for i, n := range want {
			if rng.IntN(4) > 0 {
				chosen.Add(event.Seq(i), event.Seq(i+1))
				carried = append(carried, n)
			}
		}
		names, branch := table.Names(chosen), table.Select(chosen.With(Between(length, End)), 0)
		stored, err := Decode(names.Encode())
		if err != nil || !slices.Equal(table.Find(stored), chosen) || !slices.Equal(list(branch)[:len(carried)], carried) {
			t.Fatalf("of %v, %v become %v and %v: %v", table, chosen, stored, branch, err)
		}
		var renamings []Renaming
		var matched Ranges
		for _, r := range slices.Backward(chosen) {
			renamings = append(renamings, table.Renamings(r, 98, r.After)...)
		}
		for i, got := range list(table.Rename(renamings)) {
			if seq := event.Seq(i + 1); chosen.Has(seq) && got != (name{98, seq}) || !chosen.Has(seq) && got != want[i] {
				t.Fatalf("once %v of %v are renamed, event %d is %v", chosen, table, seq, got)
			}
		}
		for _, s := range table.Match(branch, chosen.Count()) {
			if matched.Add(s.After, s.Through); s.OtherAfter != chosen.Through(s.After).Count() {
				t.Fatalf("%v matches %v at %v", table, branch, s)
			}
		}
		if !slices.Equal(matched, chosen) {
			t.Fatalf("%v matches %v at %v, want %v", table, branch, matched, chosen)
		}
		parts := Set{}
		for _, part := range names.EncodeParts(1 + rng.IntN(3)) {
			some, _ := Decode(part)
			parts.AddAll(some)
		}
		cut := event.Seq(rng.IntN(length))
		shared, same := table.Shared(table.Begin(99, cut)), table.Splice(table.From(cut))
		if shared != cut || !slices.Equal(list(same), want) || !slices.Equal(table.Find(parts), chosen) {
			t.Fatalf("cut after %d, %v shares %d and is spliced to %v", cut, table, shared, same)
		}
	}
}

func TestAFrozenSetOfNamesIsRead(t *testing.T) {
	frozen := []byte("\x01\n\x10\t\a\x00\x00\x00\x00\x00\x00\x00\x12\x05\x00\x03\x05\xac\x023Gr3")
	if got, err := Decode(frozen); err != nil || len(got) != 1 || !slices.Equal(got[7], Ranges{{0, 3}, {5, 300}}) {
		t.Fatalf("%v: %v; it is now written as %q", got, err, Set{7: {{0, 3}, {5, 300}}}.Encode())
	}
	frozen[2] ^= 1
	if _, err := Decode(frozen); err == nil {
		t.Fatal("damage was not noticed")
	}
}
