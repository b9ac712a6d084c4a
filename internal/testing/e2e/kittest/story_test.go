package kittest

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/host"
	"github.com/larchpoint/plimsoll/internal/testing/e2e/uptest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// beyondSkew parts a move from its sandbox's other changes, since the billing rules allow for a second of skew between hosts.
const beyondSkew = 1100 * time.Millisecond

// storyHost is a daemon and its journal.
type storyHost interface {
	record(host.Change)
	// fail takes the journal away until the result is called. A stall keeps its process, and otherwise it restarts.
	fail(stall bool) (mend func())
	// finish returns once every change is saved.
	finish()
}

// totals has the sum of each amount on each line, under both their names.
type totals map[string]int64

func (all totals) add(dimensions map[string]string, amounts map[string]int64, times int64) {
	for name, amount := range amounts {
		key := fmt.Sprint(dimensions, " ", name)
		if all[key] += amount * times; all[key] == 0 {
			delete(all, key)
		}
	}
}

type billedLine struct {
	usage
	Dimensions map[string]string
	Sizes      map[string]int64 `json:"sizes_us"`
}

// character is the truth about one name.
type character struct {
	last       host.Change // its last take, resize or stop
	on         int         // its host
	sizes      map[string]int64
	dimensions map[string]string
	restsUntil time.Time
}

// story is what happens to some sandboxes on two hosts.
type story struct {
	random *rand.Rand
	hosts  [2]storyHost
	ran    totals
}

func pick[T any](random *rand.Rand, among ...T) T { return among[random.IntN(len(among))] }

func (s *story) happen(who *character, c host.Change) {
	if !who.last.Step.Stops() {
		s.ran.add(who.dimensions, who.sizes, c.At.Sub(who.last.At).Microseconds())
		s.ran.add(who.dimensions, map[string]int64{"running": 1, "vcpu": who.last.VCPUMilli}, c.At.Sub(who.last.At).Microseconds())
	}
	if c.Step.Sizes() {
		c.VCPUMilli = 1 + s.random.Int64N(64)
		c.Sizes = pick(s.random, nil, nil, map[string]int64{}, map[string]int64{"gpu": 1 + s.random.Int64N(8)})
		c.Dimensions = pick(s.random, nil, nil, map[string]string{}, map[string]string{"plan": "free"}, map[string]string{"plan": "paid"})
	}
	if c.Sizes != nil || c.Step == host.Start {
		who.sizes = c.Sizes
	}
	if c.Dimensions != nil || c.Step == host.Start {
		who.dimensions = c.Dimensions
	}
	who.last = c
	s.hosts[who.on].record(c)
}

// meter reports up to two meters, which may be equal but for their ids.
func (s *story) meter(who *character, c host.Change) {
	c.Step, c.Meters, c.Dimensions = host.Meter, map[string]int64{"tokens": s.random.Int64N(1 << 40)}, map[string]string{}
	maps.Copy(c.Dimensions, who.dimensions)
	for range s.random.IntN(3) {
		c.ID = fmt.Sprint(s.random.Uint64())
		s.ran.add(c.Dimensions, c.Meters, 1)
		s.hosts[who.on].record(c)
	}
}

// change makes one step happen, with meters of the same time on either side.
func (s *story) change(who *character, step host.Step) {
	c := host.Change{Name: who.last.Name, Step: step}
	c.At, c.Uptime = host.Now()
	s.meter(who, c)
	s.happen(who, c)
	s.meter(who, c)
}

func (s *story) changeInPlace(who *character) {
	switch time.Sleep(time.Until(who.restsUntil)); who.last.Step {
	case host.End:
		s.change(who, host.Start)
	case host.Hibernate:
		s.change(who, pick(s.random, host.Wake, host.Wake, host.End))
	default:
		s.change(who, pick(s.random, host.Resize, host.Resize, host.Hibernate, host.End))
	}
}

func (s *story) move(who *character) {
	time.Sleep(time.Until(who.last.At.Add(beyondSkew)))
	arrival := map[host.Step]host.Step{host.End: host.Start, host.Hibernate: host.Wake}[who.last.Step]
	if arrival == "" {
		s.change(who, host.End)
		arrival = host.Adopt
	}
	who.on = 1 - who.on
	s.change(who, arrival)
	who.restsUntil = who.last.At.Add(beyondSkew)
}

// play returns what ran. The seed alone decides the changes, with or without faults. In each act, half of the sandboxes change and half move.
func play(seed uint64, tenant string, hosts [2]storyHost, withFaults bool) totals {
	s, faults := story{rand.New(rand.NewPCG(seed, 0)), hosts, totals{}}, rand.New(rand.NewPCG(seed, 1))
	var halves [2][]*character
	for i := range 8 {
		name := host.Name{Tenant: tenant, Sandbox: fmt.Sprint(i)}
		halves[i%2] = append(halves[i%2], &character{last: host.Change{Name: name, Step: host.End}, on: i / 4})
	}
	for act := range 5 {
		for range 3 {
			mend := func() {}
			if withFaults {
				mend = pick(faults, hosts[:]...).fail(faults.IntN(3) == 0)
			}
			for range 8 {
				s.changeInPlace(pick(s.random, halves[act%2]...))
				time.Sleep(time.Duration(s.random.IntN(40)) * time.Millisecond)
			}
			s.move(halves[1-act%2][0])
			halves[1-act%2] = append(halves[1-act%2][1:], halves[1-act%2][0])
			mend()
			time.Sleep(time.Duration(s.random.IntN(400)) * time.Millisecond) // so the next fault may find a recovery under way
		}
	}
	for _, who := range append(halves[0], halves[1]...) {
		if time.Sleep(time.Until(who.restsUntil)); who.last.Step != host.End {
			s.change(who, host.End)
		}
	}
	hosts[0].finish()
	hosts[1].finish()
	return s.ran
}

// wantFaultsToChangeNoLine plays each story with and without faults, and compares every line's totals with what ran.
func wantFaultsToChangeNoLine(t *testing.T, binary string, newHost func(t *testing.T, name string, cell *uptest.Cell) storyHost) {
	for seed := range *stories {
		for _, withFaults := range []bool{false, true} {
			t.Run(fmt.Sprintf("seed %d with faults %v", seed, withFaults), func(t *testing.T) {
				t.Parallel()
				cell := startCell(t, binary)
				ran, billed := play(seed, "t", [2]storyHost{newHost(t, "a", cell), newHost(t, "b", cell)}, withFaults), totals{}
				end := time.Now().Add(3 * time.Second) // past any event that was moved
				for _, line := range closed[billedLine](t, binary, cell.DB, end, "--lines") {
					billed.add(line.Dimensions, line.Sizes, 1)
					billed.add(line.Dimensions, map[string]int64{"running": line.Running, "vcpu": line.VCPU, "tokens": line.Values.Tokens}, 1)
				}
				if unresolved := closedRows(t, binary, cell.DB, end, "--unresolved"); !maps.Equal(billed, ran) || len(unresolved) > 0 {
					t.Errorf("billed %v\n   ran %v\nwith these unresolved: %+v", billed, ran, unresolved)
				}
			})
		}
	}
}

func TestRestartsAndStallsChangeNoLine(t *testing.T) {
	testkit.Slow(t)
	binary := testkit.Binary(t)
	t.Run("Go", func(t *testing.T) {
		t.Parallel()
		wantFaultsToChangeNoLine(t, binary, newGoHost)
	})
	t.Run("Python", func(t *testing.T) {
		needPython(t)
		t.Parallel()
		wantFaultsToChangeNoLine(t, binary, agentHosts(binary, "python3", "-B", module+"/clients/python/test_daemon.py"))
	})
}
