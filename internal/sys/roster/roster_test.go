package roster

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

const east, west = 1, 2

var members = map[uint64][]string{east: {"e1", "e2", "e3"}, west: {"w1", "w2", "w3"}}

// ask tries an address. The first letter gives its cell; a capital is behind a NAT, and x and y are down.
// The cells have removed x1 and x2.
func ask(r *Roster, addr string) {
	id := map[string]uint64{"e": east, "w": west}[strings.ToLower(addr[:1])]
	_ = r.Heard(addr, Answer{Cell: id, Members: members[id], Removed: []string{"x1", "x2"}})
}

func TestTheCellDoesNotDependOnWhoAnswersFirst(t *testing.T) {
	for given, want := range map[string]uint64{
		"e1": east, "e1 e2 e3": east, "w1 e2 e3": east, "W1 E2 E3": east, "w1 e1 e2 e3": east, "x1 x2 e3": east,
		"e1 w1": 0, "e1 e2 e3 w1 w2 w3": 0, "e1 w1 x1": 0,
	} {
		addrs := strings.Fields(given)
		for first := range addrs {
			r := New(addrs, 0)
			for i := range 2 * len(addrs) {
				ask(r, addrs[(first+i)%len(addrs)])
			}
			if err := r.Settle(); r.Cell() != want || (want == 0) != errors.Is(err, ErrAmbiguous) {
				t.Errorf("%s, from %s: cell %d, %v", given, addrs[first], r.Cell(), err)
			}
			if slices.Contains(r.learned, "w2") {
				t.Errorf("%s: it knows %v", given, r.Addrs())
			}
		}
	}
}

// askWest tries each address twice. Only w, whose cell has removed some addresses, and the empty replicas n answer.
func askWest(r *Roster, removed ...string) {
	answers := map[byte]Answer{'w': AnswerOf(west, members[west], removed), 'n': AnswerOf(0, nil, nil)}
	for _, addr := range slices.Repeat(r.Addrs(), 2) {
		_ = r.Heard(addr, answers[strings.ToLower(addr)[0]])
	}
}

func TestBug2428AStrayIsNotTakenForTheCellWhileThatIsDown(t *testing.T) {
	for given, want := range map[string]uint64{"w1 y1 y2": 0, "w1 w2 y1 y2 y3": 0, "w1 x1 y1": west, "w1 y1": west, "W1 y1 y2": west} {
		r := New(strings.Fields(given), 0)
		askWest(r, "x1", "x2")
		if err := r.Settle(); r.Cell() != want || (want == 0) != errors.Is(err, ErrOutnumbered) {
			t.Errorf("%s: cell %d, %v", given, r.Cell(), err)
		}
		if want == 0 && (r.Heard("y1", Answer{Cell: east, Members: []string{"y1", "y2", "y3"}}) != nil || r.Cell() != east) {
			t.Errorf("%s: it has cell %d, once its own is back", given, r.Cell())
		}
	}
}

func TestBug2428AStrayThatNothingGivesAway(t *testing.T) {
	for _, given := range []string{"w1 y1", "W1 y1 y2", "w1 y1 n1"} {
		t.Run(given, func(t *testing.T) {
			r := New(strings.Fields(given), 0)
			askWest(r)
			testkit.KnownBug(t, 2428, r.Heard("y1", Answer{Cell: east, Members: []string{"y1", "y2", "y3"}}))
		})
	}
}

func TestBug2441ANewClientListsRemovedReplicasUnderOtherNames(t *testing.T) {
	r := New([]string{"w1", "X1", "X2"}, 0)
	askWest(r, "x1", "x2")
	testkit.KnownBug(t, 2441, r.Settle())
}

func TestBug2441OnePresentMemberIsEnough(t *testing.T) {
	for name, c := range map[string]struct {
		given, removed string
		expected, want uint64
	}{
		"removed under other names": {"w1 X1 X2", "x1 x2", west, west},
		"too few were removed":      {"w1 y1 y2 y3 y4", "x1", 0, 0},
		"growing":                   {"w1 n1 y1 y2 y3", "", 0, west},
		"used before":               {"w1 y1 y2", "", west, west},
		"another was used before":   {"w1 y1 y2", "", east, 0},
	} {
		r := New(strings.Fields(c.given), 0)
		r.Expect([]uint64{c.expected})
		if askWest(r, strings.Fields(c.removed)...); r.Cell() != c.want {
			t.Errorf("%s: cell %d, %v", name, r.Cell(), r.Settle())
		}
	}
}

func TestAnOutageDoesNotHandTheChoiceToAStray(t *testing.T) {
	r := New([]string{"w1", "e1", "e2"}, 0)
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
	r := New([]string{"e0"}, east)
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
	r := New([]string{"e1"}, 0)
	ask(r, "e1")
	if string(r.Memory()) != frozen {
		t.Fatalf("%q", r.Memory())
	}
	recalled := func(given string, cell uint64, memory string) int {
		r := New([]string{given}, cell)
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
