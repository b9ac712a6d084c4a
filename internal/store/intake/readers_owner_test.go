package intake

import (
	"fmt"
	"strings"
	"testing"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

func TestReadersThatShareANameKeepPositionsOfTheirOwn(t *testing.T) {
	r := newRig(t)
	want := func(positions string) {
		t.Helper()
		var got []string
		for _, reader := range r.follower.Readers() {
			got = append(got, fmt.Sprintf("%s(%s)@%d", reader.Name, reader.Owner, reader.Cursor.Index))
		}
		if strings.Join(got, " ") != positions {
			t.Fatalf("the positions are %v, want %s", got, positions)
		}
	}
	register := func(owner string, index uint64, level int) {
		r.register(Registration{Name: "b", Owner: owner, Cursor: cell.Cursor{Index: index}, Level: level})
	}
	tryToRemove := func(owner string) error {
		return r.ask(func(done func(error), now clock.Now) {
			r.leader.DeleteReader(Registration{Name: "b", Owner: owner}, Turn{}, done, now)
		})
	}
	remove := func(owner string) { r.check(tryToRemove(owner)) }

	register("", 1, 1)
	register("one", 2, 2) // the same biller, upgraded
	want("b(one)@2")
	register("two", 9, 2)
	register("", 8, 1)
	r.failOver()
	register("one", 3, 2)
	want("b(one)@3 b~two(two)@9 b~unnamed(unnamed)@8")
	r.register(Registration{Name: "b", Cursor: cell.Cursor{Index: 4}, Level: 2, ByOperator: true})
	remove("three")
	remove("unnamed")
	want("b(one)@4 b~two(two)@9")
	remove("one")
	register("two", 10, 2)
	want("b~two(two)@10")

	remove("two")
	register("", 5, 2) // a reader of this release that names no owner is not taken over
	register("one", 9, 2)
	want("b()@5 b~one(one)@9")

	remove("")
	remove("one")
	register("one", 1, 2)
	register("", 6, 1)
	remove("") // a reader that names no owner removes its own position, and never an owner's
	if err := tryToRemove(""); cell.CodeOf(err) != cell.Conflict {
		t.Errorf("a removal that names no owner gives %v", err)
	}
	want("b(one)@1")
	register("", 6, 1)
	remove("one")
	register("", 7, 1) // it keeps its position when the plain name falls free
	want("b~unnamed(unnamed)@7")
}

// SetReader is Register for a reader of this release that gives only its cursor.
func (c *Core) SetReader(name string, at cell.Cursor, done func(error), now clock.Now) {
	c.Register(Registration{Name: name, Cursor: at, Level: cell.HighestLevel}, Turn{}, func(_ cell.Reader, err error) { done(err) }, now)
}
