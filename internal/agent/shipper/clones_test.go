package shipper

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/crc"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// In these tests two events can have one name. The store fails any in which an event lands twice.

// snapshot returns clones that go on in the machine's own run, as snapshots with its memory would.
// All are cut off, and have saved the same so many events in that run.
func (m *machine) snapshot(clones, shared int) []*machine {
	m.goAway()
	image, seed := m.fs.Clone(), [32]byte{1, byte(m.rng.Uint32()), byte(m.rng.Uint32()), byte(m.rng.Uint32())}
	entropy, named := m.entropy, m.named
	var all []*machine
	for i := range clones + 1 {
		source := &struct{ io.Reader }{rand.NewChaCha8(seed)}
		m.entropy, m.named = source, named
		next := m
		if i == 0 {
			m.fs.Kill()
			m.open()
		} else {
			next = &machine{world: m.world, fs: image.Clone(), cut: true, boots: m.boots, skew: m.skew}
			next.open()
			m.copies, all = append(m.copies, next), append(all, next)
		}
		source.Reader = entropy // only the run is the same
		next.save(shared)
	}
	m.entropy = entropy
	return all
}

// comeBack connects each machine in turn.
func (w *world) comeBack(machines ...*machine) {
	for _, m := range machines {
		m.cut = false
		w.run(3 * time.Second)
	}
}

// wantNoLoss checks that all has landed, that later events do, and that no epoch stalls.
func (w *world) wantNoLoss() {
	w.t.Helper()
	for _, m := range w.copies {
		m.save(1)
	}
	w.run(5 * time.Second)
	w.wantAllLanded()
	w.wantCurrentWatermark()
}

func TestP1ACloneOfARunningProcessLandsItsOwnEvents(t *testing.T) {
	testkit.Slow(t)
	for _, lost := range []bool{false, true} { // the original then lands its events under another epoch
		for _, shared := range []int{0, 2} {
			for _, own := range []int{0, 2, 3, 5} {
				t.Run(fmt.Sprint(lost, shared, own), func(t *testing.T) {
					w, m := newWorld(t, 1)
					clone := m.snapshot(1, shared)[0]
					m.save(3)
					clone.save(own)
					if lost {
						w.store.lose(1)
					}
					w.comeBack(m, clone)
					w.wantNoLoss()
				})
			}
		}
	}
}

// Both copies of the clone must give its events the same new names, however far the original has got.
func TestP1CopiesOfACloneLandItsEventsOnce(t *testing.T) {
	w, m := newWorld(t, 1)
	clone := m.snapshot(1, 2)[0]
	m.save(1)
	clone.save(4)
	twin := w.add(clone.fs.Clone())
	twin.cut = true
	twin.save(1)
	w.comeBack(m, clone)
	m.save(2)
	w.run(time.Second)
	w.comeBack(twin)
	w.wantNoLoss()
}

func TestP1ACloneThatTheLogCanNoLongerBeComparedWithOwesALoss(t *testing.T) {
	for _, count := range []int{1, 3, 5} { // fewer events than the original, as many, and more
		w, m := newWorld(t, 1)
		clone := m.snapshot(1, 2)[0]
		m.save(3)
		own := clone.save(count)
		w.comeBack(m)
		w.store.log = nil
		w.comeBack(clone)
		w.wantAllLanded(own...)
		w.wantOneLoss()
		clone.save(1)
		w.run(3 * time.Second)
		w.wantAllLanded(own...)
		w.wantCurrentWatermark()
	}
}

func TestP1ClonesOfRunningProcessesLandEachEventOnce(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	for seed := range testkit.Seeds(*seedsFlag) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			w, _ := newWorld(t, seed)
			for i := range 60 {
				m := w.copies[w.rng.IntN(len(w.copies))]
				switch n := w.rng.IntN(10); {
				case i%20 == 5:
					m.snapshot(1, w.rng.IntN(3))
				case n < 4:
					m.save(1 + w.rng.IntN(3))
				case n < 6:
					m.cut = !m.cut
				case n < 7 && w.rng.IntN(3) == 0:
					w.store.lose(event.Epoch(1 + w.rng.IntN(len(w.store.ledger().Epochs("h")))))
				default:
					w.run(time.Duration(w.rng.IntN(300)) * time.Millisecond)
				}
			}
			w.comeBack(w.copies...)
			w.wantAllLanded()
		})
	}
}

// upgrade takes the runs out of every journal and of the ledger, which leaves them as release 0.1 would.
func (w *world) upgrade() {
	for _, m := range w.copies {
		m.goAway()
		m.fs.Kill()
		unname(m.fs)
		for _, path := range []string{"/j/state", "/j/state.copy"} {
			testkit.Check(w.t, disk.Replace(m.fs, path, releasedState(w.t, testkit.Must(disk.ReadFile(m.fs, path)))))
		}
		m.open()
	}
	from := w.store.survivor()
	var state wire.LedgerState
	testkit.Check(w.t, proto.Unmarshal(from.checkpoint[1:len(from.checkpoint)-crc.Size], &state))
	for _, p := range state.Producers {
		p.Naming, p.Enrolled.Naming = nil, nil
	}
	from.checkpoint = crc.Seal(append([]byte{1}, testkit.Must(proto.Marshal(&state))...))
	w.store.restore(from)
}

func releasedState(t *testing.T, file []byte) []byte {
	var state any
	decoder := json.NewDecoder(bytes.NewReader(file[12:]))
	decoder.UseNumber()
	testkit.Check(t, decoder.Decode(&state))
	var strip func(any)
	strip = func(v any) {
		switch v := v.(type) {
		case map[string]any:
			delete(v, "runs")
			delete(v, "shared")
			for _, field := range v {
				strip(field)
			}
		case []any:
			for _, element := range v {
				strip(element)
			}
		}
	}
	strip(state)
	text := testkit.Must(json.Marshal(state))
	head := binary.LittleEndian.AppendUint32([]byte("PLM\x01"), uint32(len(text)))
	return append(binary.LittleEndian.AppendUint32(head, crc.Update(crc.Of(head), text)), text...)
}

// releasedCopies returns two cut-off copies that share two unlanded events, and have so many of their own.
func releasedCopies(t *testing.T, own, others int) (w *world, m, other *machine) {
	w, m = newWorld(t, 1)
	m.save(1)
	w.run(2 * time.Second)
	m.goAway()
	m.save(2)
	other = w.add(m.fs.Clone())
	other.cut = true
	m.save(own)
	other.save(others)
	return w, m, other
}

func TestP1CopiesFromTheFirstReleaseLandTheirOwnEvents(t *testing.T) {
	testkit.Slow(t)
	for _, others := range []int{0, 2, 3, 5} {
		t.Run(fmt.Sprint(others), func(t *testing.T) {
			w, m, other := releasedCopies(t, 3, others)
			w.comeBack(m)
			w.upgrade()
			w.comeBack(m, other)
			w.wantNoLoss()
		})
	}
}

// Each has been given a new epoch for its events before the other has landed any.
func TestP1TwoUnfinishedForksOfTheFirstReleaseLoseNothing(t *testing.T) {
	for _, others := range []int{2, 3, 5} {
		t.Run(fmt.Sprint(others), func(t *testing.T) {
			w, m, other := releasedCopies(t, 3, others)
			w.store.lose(1)
			m.stepUntilPlanned()
			other.stepUntilPlanned()
			w.upgrade()
			for _, each := range w.copies {
				each.cut = false
				each.step() // enrols, and begins the branch
				each.goAway()
			}
			w.comeBack(m, other)
			w.wantNoLoss()
		})
	}
}

// Release 0.1 has carried one copy's events to a branch, where they have other names.
func TestP1ACopyLandsOnlyWhatABranchOfTheFirstReleaseLacks(t *testing.T) {
	for _, branch := range []string{"has landed", "has a gap", "comes first", "comes second", "is lost and comes second"} {
		t.Run(branch, func(t *testing.T) {
			w, m := newWorld(t, 1)
			m.goAway()
			m.save(2)
			_, flip := m.saveDamaged(2)
			m.save(2)
			other := w.add(m.fs.Clone())
			other.cut = true
			m.save(3)
			other.save(2)
			if branch == "has a gap" {
				flip()
			}
			w.store.lose(1)
			m.stepUntilPlanned()
			m.cut = false
			m.step() // enrols, and begins the branch
			if branch == "has landed" || branch == "has a gap" {
				w.run(2 * time.Second)
			}
			if branch == "has a gap" {
				w.wantOneLoss()
			}
			w.upgrade()
			if branch == "is lost and comes second" {
				w.store.lose(2)
			}
			if branch == "comes first" {
				w.comeBack(m)
			}
			w.comeBack(other, m)
			w.wantNoLoss()
		})
	}
}

// The branch has skipped damage and landed nothing yet, so its intact twin numbers their events otherwise.
func TestP1ATwinThatMisjudgesABranchOfTheFirstReleaseLandsNothingTwice(t *testing.T) {
	for _, first := range []string{"branch", "twin"} {
		t.Run(first, func(t *testing.T) {
			w, m := newWorld(t, 1)
			m.goAway()
			m.save(2)
			_, flip := m.saveDamaged(2)
			m.save(3)
			twin := w.add(m.fs.Clone())
			twin.cut = true
			own := m.save(3)
			twin.save(2)
			flip()
			w.store.lose(1)
			m.stepUntilPlanned()
			m.cut = false
			m.step() // enrols, and begins the branch
			w.upgrade()
			if first == "branch" {
				twin.cut = false
				twin.step() // takes the branch's names
				twin.goAway()
				w.comeBack(m, twin)
				w.wantAllLanded()
				return
			}
			w.comeBack(twin, m)
			w.wantAllLanded(own...)
			if !slices.ContainsFunc(w.store.holders(), func(h cell.Holder) bool { return h.Epoch > 4 && h.Reason == cell.Damaged }) {
				t.Fatalf("no epoch owes the branch's own events: %+v", w.store.holders())
			}
		})
	}
}
