package trail

import (
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/memory"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
)

// journal is a Trail's input, kept whole.
type journal struct {
	next   event.Seq
	events map[int][]rules.Sighting // by sandbox
	linked map[int]event.Seq
}

// addBatch makes a batch, and mostly adds it to the trail.
func (j *journal) addBatch(r *rand.Rand, t *Trail, mayLeaveOut bool) {
	first, leftOut := j.next, mayLeaveOut && r.IntN(20) == 0
	var places []event.Time
	var events []Event
	for range 1 + r.IntN(300) {
		sandbox, e := r.IntN(50), Event{Marks: rules.Marks(j.next % 3 * 4)}
		if last := j.linked[sandbox]; last != 0 {
			e.Link = uint32(j.next - last)
		}
		if !leftOut {
			j.linked[sandbox] = j.next
		}
		places, events = append(places, 1e15+event.Time(j.next)*1000-event.Time(r.IntN(5000))), append(events, e)
		j.events[sandbox] = append(j.events[sandbox], rules.Sighting{Seq: j.next, Place: places[len(places)-1]})
		j.next++
	}
	if !leftOut {
		t.Add(first, places, events)
	}
}

// faulty is a scratch file that fails some writes, and garbles some reads.
type faulty struct {
	*os.File
	r *rand.Rand
}

func (f faulty) WriteAt(data []byte, at int64) (int, error) {
	if f.r.IntN(8) == 0 {
		return 0, errors.New("full")
	}
	return f.File.WriteAt(data, at)
}

func (f faulty) ReadAt(data []byte, at int64) (int, error) {
	n, err := f.File.ReadAt(data, at)
	data[f.r.IntN(len(data))] ^= byte(f.r.IntN(20) / 19)
	return n, err
}

// Whatever is left out, overwritten or damaged, a Reader gives a sandbox's last events with none missing between them.
func TestAReaderGivesAnUnbrokenEndOfASandboxsEvents(t *testing.T) {
	for seed := range uint64(8) {
		r, lossy := rand.New(rand.NewPCG(seed, 1)), seed > 0
		log := NewLog(blockBytes, []int64{1 << 30, 3 * blockBytes}[seed%2], func() (memory.Scratch, error) {
			file, err := os.CreateTemp(t.TempDir(), "")
			if seed&2 != 0 {
				return faulty{file, r}, err
			}
			return file, err
		})
		j := journal{next: 1, events: map[int][]rules.Sighting{}, linked: map[int]event.Seq{}}
		for range 1500 {
			j.addBatch(r, log.Trail(Journal{}), seed&4 != 0)
		}
		reader := Reader{Log: log}
		for sandbox := range 50 {
			all := j.events[sandbox]
			seen, marks := reader.Last(Journal{}, all[len(all)-1].Seq, len(all)+1)
			if !slices.Equal(seen, all[len(all)-len(seen):]) || !lossy && len(seen) < len(all) || seed < 4 && len(seen) < 100 {
				t.Fatalf("seed %d: got %d of a sandbox's %d events, or not its last ones", seed, len(seen), len(all))
			}
			if !slices.EqualFunc(seen, marks, func(s rules.Sighting, m rules.Marks) bool { return m == rules.Marks(s.Seq%3*4) }) {
				t.Fatalf("seed %d: wrong marks", seed)
			}
		}
		log.Close()
	}
}
