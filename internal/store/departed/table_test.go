package departed

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
)

func randomRow(rng *rand.Rand) Row {
	states := []wire.State{wire.State_STATE_RETIRED, wire.State_STATE_LOST, wire.State_STATE_DROPPED}
	sizes := []int{0, 90, 90, 90, 200, 3 * pageBytes}
	return Row{
		Host: fmt.Append(nil, "h", rng.IntN(60)), Epoch: event.Epoch(1 + rng.IntN(4)*100), State: states[rng.IntN(len(states))],
		Detail: bytes.Repeat([]byte{byte(rng.Uint32())}, sizes[rng.IntN(len(sizes))]),
	}
}

// modelled is a table, and the rows that it should have.
type modelled struct {
	table *Table
	rows  []Row
}

func (m modelled) check(probe Row) error {
	id := event.Producer{Host: string(probe.Host), Epoch: probe.Epoch}
	at, has := slices.BinarySearchFunc(m.rows, probe, Row.compare)
	same := func(a, b Row) bool { return a.compare(b) == 0 && a.State == b.State && bytes.Equal(a.Detail, b.Detail) }
	without := func(unwanted func(Row) bool) []Row { return slices.DeleteFunc(slices.Clone(m.rows), unwanted) }
	switch _, found := m.table.Get(id); {
	case found != has:
		return fmt.Errorf("finding %v gives %t", id, found)
	case !slices.EqualFunc(slices.Collect(m.table.From(id)), m.rows[at:], same):
		return fmt.Errorf("the rows from %v differ", id)
	case !slices.EqualFunc(slices.Collect(m.table.Of(id.Host)), without(func(r Row) bool { return string(r.Host) != id.Host }), same):
		return fmt.Errorf("the rows of %s differ", id.Host)
	case m.table.Count(probe.State) != len(without(func(r Row) bool { return r.State != probe.State })):
		return fmt.Errorf("the count of %v differs", probe.State)
	}
	return nil
}

// playSeed adds rows to tables that are cloned and loaded from each other, and compares each table with a sorted list.
func playSeed(seed uint64, clone func(*Table) *Table) error {
	rng := rand.New(rand.NewPCG(seed, 0))
	all := []*modelled{{table: New()}}
	for step := range 400 {
		m, r := all[rng.IntN(len(all))], randomRow(rng)
		switch at, has := slices.BinarySearchFunc(m.rows, r, Row.compare); {
		case step%100 == 50:
			all = append(all, &modelled{clone(m.table), slices.Clone(m.rows)})
		case has:
			data := m.table.AppendTo(nil)
			loaded, err := Load(data)
			if err != nil || len(data) != m.table.Size() {
				return errors.Join(err, errors.New("the encoded table is wrong"))
			}
			m.table = loaded
		default:
			m.table.Add(r)
			m.rows = slices.Insert(m.rows, at, r)
		}
		if err := m.check(randomRow(rng)); err != nil {
			return err
		}
	}
	return nil
}

func TestATableAndItsCopiesMatchSortedLists(t *testing.T) {
	seeds := uint64(100)
	if testing.Short() {
		seeds /= 20
	}
	for seed := range seeds {
		if err := playSeed(seed, (*Table).Clone); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

func TestAPlantedCloneThatSharesItsPagesIsCaught(t *testing.T) {
	sharing := func(original *Table) *Table {
		clone := original.Clone()
		clone.pages = original.pages
		return clone
	}
	if playSeed(0, sharing) == nil {
		t.Error("the planted bug went unnoticed")
	}
}

func FuzzLoad(f *testing.F) {
	f.Add(Row{Host: []byte("h"), Epoch: 1, State: wire.State_STATE_LOST, Detail: []byte("detail")}.appendTo(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		table, err := Load(data)
		if err != nil {
			return
		}
		for r := range table.From(event.Producer{}) {
			if _, found := table.Get(event.Producer{Host: string(r.Host), Epoch: r.Epoch}); !found {
				t.Errorf("%s/%d is listed and cannot be found", r.Host, r.Epoch)
			}
		}
		if !bytes.Equal(table.AppendTo(nil), data) {
			t.Error("the table does not survive a round trip")
		}
	})
}
