package roster

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
)

const east, west, namesake = 1, 2, 3

var (
	members = map[uint64][]string{east: {"e1", "e2", "e3"}, west: {"w1", "w2", "w3"}, namesake: {"n1"}}
	names   = map[uint64]string{east: "east", west: "west", namesake: "east"}
)

func target(name, addrs string) Target { return Target{name, strings.Fields(addrs)} }

// ask tries an address. The first letter gives its cell; a capital is behind a NAT, and x and y are down.
func ask(r *Roster, addr string) {
	id := map[string]uint64{"e": east, "w": west, "n": namesake}[strings.ToLower(addr[:1])]
	_ = r.Heard(addr, Answer{Cell: id, Name: names[id], Members: members[id]})
}

// askAll tries each address twice, beginning with the first given.
func askAll(r *Roster, first int) {
	for i := range 2 * len(r.given) {
		ask(r, r.given[(first+i)%len(r.given)])
	}
}

func TestTheCellDoesNotDependOnWhoAnswersFirst(t *testing.T) {
	for _, c := range []struct {
		name, given string
		want        uint64
		err         error
	}{
		{"", "e1", east, nil}, {"", "e1 e2 e3", east, nil}, {"", "w1 e2 e3", east, nil}, {"", "W1 E2 E3", east, nil}, {"", "w1 e1 e2 e3", east, nil},
		{"", "e1 w1", 0, ErrAmbiguous}, {"", "e1 e2 e3 w1 w2 w3", 0, ErrAmbiguous}, {"", "e1 w1 x1", 0, ErrAmbiguous}, {"", "x1 x2 e3", 0, ErrUnnamed},
		{"east", "e1 w1", east, nil}, {"east", "w1 w2 E3", east, nil}, {"east", "w1 w2", 0, ErrMisnamed}, {"east", "w1 w2 x1", 0, ErrUnsettled},
		{"east", "n1 e2 e3", east, nil}, {"east", "n1 e2", 0, ErrAmbiguous},
	} {
		for first, addr := range strings.Fields(c.given) {
			r := New(target(c.name, c.given), 0)
			askAll(r, first)
			if err := r.Settle(); r.Cell() != c.want || !errors.Is(err, c.err) {
				t.Errorf("%s=%s, from %s: cell %d, %v", c.name, c.given, addr, r.Cell(), err)
			}
			if slices.Contains(r.learned, "w2") {
				t.Errorf("%s=%s: it knows %v", c.name, c.given, r.Addrs())
			}
		}
	}
}

func TestBug2428AStrayIsNotTakenForTheCellWhileThatIsDown(t *testing.T) {
	for name, lists := range map[string][]string{
		"":     {"w1 y1 y2", "w1 w2 y1 y2 y3", "w1 x1 y1 y2 y3", "W1 y1 y2", "w1 y1"},
		"east": {"w1 y1 y2", "w1 w2 y1 y2 y3", "w1 x1 y1", "W1 y1 y2", "w1 y1", "w1 w2 w3 y1"},
	} {
		for _, given := range lists {
			r := New(target(name, given), 0)
			askAll(r, 0)
			if err := r.Heard("w1", Answer{Cell: west, Members: members[west], Current: true}); err == nil || r.Cell() != 0 {
				t.Errorf("%s=%s: it has cell %d, and the error %v", name, given, r.Cell(), err)
			}
			_ = r.Heard("y1", Answer{Cell: east, Name: "east", Members: []string{"y1", "y2", "y3"}})
			if split := name == "" && errors.Is(r.Settle(), ErrAmbiguous); r.Cell() != east && !split {
				t.Errorf("%s=%s: it has cell %d, once its own is back", name, given, r.Cell())
			}
		}
	}
}

func TestBug2441OnePresentMemberOfANamedCellIsEnough(t *testing.T) {
	for _, given := range []string{"w1 X1 X2", "W1 y1 y2", "w1 y1 y2 y3 y4"} {
		named, unnamed := New(target("west", given), 0), New(target("", given), 0)
		askAll(named, 0)
		askAll(unnamed, 0)
		if named.Cell() != west {
			t.Errorf("%s: %v", given, named.Settle())
		}
		if err, remedy := unnamed.Settle(), "--store west="+strings.ReplaceAll(given, " ", ","); err == nil || !strings.HasSuffix(err.Error(), remedy) {
			t.Errorf("%s, with no name: %v", given, err)
		}
	}
}

func TestOneMemberSpeaksForThoseThatItLists(t *testing.T) {
	r := New(target("", "e1 e2 e3"), 0)
	if ask(r, "e2"); r.Cell() != east {
		t.Error(r.Settle())
	}
}

func FuzzAnyNameCanBeGiven(f *testing.F) {
	for _, name := range []string{"eu-1", "a=b;c", "100%", "%3D", "two words", " padded "} {
		f.Add(name)
	}
	f.Fuzz(func(t *testing.T, name string) {
		text := Target{name, []string{"a:1"}}.String()
		if got, addrs := CutName(text); got != name || addrs != "a:1" || strings.Contains(text, ";") {
			t.Errorf("%q is written %q, and read as %q", name, text, got)
		}
	})
}

func TestAnOutageDoesNotHandTheChoiceToAStray(t *testing.T) {
	r := New(target("", "w1 e1 e2"), 0)
	for _, addr := range r.Addrs() {
		r.Missed(addr)
	}
	ask(r, "w1")
	ask(r, "e1")
	if r.Cell() != east || !errors.Is(r.Stray(), ErrForeign) {
		t.Errorf("cell %d, stray %v", r.Cell(), r.Stray())
	}
}

func TestItFollowsAnyNumberOfReplacements(t *testing.T) {
	r := New(target("", "e0"), east)
	for i := range 3 * maxLearned {
		present := []string{fmt.Sprint("e", i+1), fmt.Sprint("e", i+2)}
		if err := r.Heard(present[0], Answer{Cell: east, Members: present, Current: true}); err != nil || !slices.Equal(r.Addrs()[1:], present) {
			t.Fatalf("it knows %v of %v: %v", r.Addrs(), present, err)
		}
	}
	known := r.Addrs()
	_ = r.Heard("e0", Answer{Cell: east, Members: members[east]})
	if !slices.Equal(r.Addrs()[:len(known)], known) {
		t.Errorf("a replica that is out of touch made it forget: %v", r.Addrs())
	}
}

func TestAMemoryServesOnlyTheClientThatMadeIt(t *testing.T) {
	const frozen = "plimsoll replicas 1\ncell 1 given e1\ne2,e3\n7e10562f\n"
	r := New(target("", "e1"), 0)
	ask(r, "e1")
	if string(r.Memory()) != frozen {
		t.Fatalf("%q", r.Memory())
	}
	recalled := func(given string, cell uint64, memory string) int {
		r := New(target("", given), cell)
		r.Recall([]byte(memory))
		return len(r.Addrs()) - 1
	}
	got := []int{
		recalled("e1", east, frozen), recalled("w1", east, frozen), recalled("e1", west, frozen),
		recalled("e1", east, strings.Replace(frozen, "e2", "e7", 1)), recalled("e1", east, ""),
	}
	if !slices.Equal(got, []int{2, 0, 0, 0, 0}) {
		t.Errorf("addresses recalled: %v", got)
	}
}
