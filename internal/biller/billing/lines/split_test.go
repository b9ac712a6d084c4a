package lines

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/memory"
	"github.com/larchpoint/plimsoll/internal/biller/billing/sets"
	"github.com/larchpoint/plimsoll/internal/biller/billing/wide"
	"github.com/larchpoint/plimsoll/internal/biller/spread"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// completedRows implements Rows for a Ledger that has only meters.
type completedRows map[Account]completedRow

type completedRow struct {
	meters []Named
	list   List
}

func (completedRows) Adjust(Account, *Time) {}
func (completedRows) Time(Account) Time     { return Time{} }

func (r completedRows) Complete(a Account, _, meters []Named, list List) {
	r[a] = completedRow{meters, list}
}

// metered is the sums of two meters, by account and dimensions.
type metered map[Account]map[sets.Dimensions][2]int64

var meterNames = [2]string{"a", "b"}

// fillStripe gives a few accounts of stripe 0 most of its lines. Many sums cancel, and so do all of one account's but its last.
func fillStripe(r *rand.Rand, ledger *Ledger) metered {
	clerk, all := Clerk{Ledger: ledger}, metered{}
	defer clerk.Flush()
	add := func(a Account, dimensions sets.Dimensions, meter int, amount int64) {
		if clerk.AddMeter(a, dimensions, meterNames[meter], wide.OfInt(amount)); all[a] == nil {
			all[a] = map[sets.Dimensions][2]int64{}
		}
		sums := all[a][dimensions]
		sums[meter] += amount
		all[a][dimensions] = sums
	}
	for range 30_000 {
		a := Account{event.Time(r.IntN(2)), Stripes * uint32(min(r.IntN(40), r.IntN(2)*r.IntN(2)*40))}
		dimensions := sets.Dimensions(fmt.Sprintf(`{"n":"%d"}`, r.IntN(9000)))
		if r.IntN(100) == 0 {
			dimensions = ""
		}
		add(a, dimensions, r.IntN(2), []int64{-1, 1, r.Int64N(1<<r.IntN(50) + 1)}[r.IntN(3)])
	}
	for n := range 12_000 {
		add(Account{Tenant: 50 * Stripes}, sets.Dimensions(fmt.Sprintf(`{"n":"%05d"}`, n)), 0, int64(n/11_999))
	}
	return all
}

func TestALongListIsFinishedInSections(t *testing.T) {
	for seed := range uint64(12) {
		var sections atomic.Int64
		room := &Room{MaxBytes: 1 << (20 + seed%3*3), Scratch: func() (memory.Scratch, error) { return os.CreateTemp(t.TempDir(), "") }}
		ledger, rows := room.NewLedger(), completedRows{}
		all := fillStripe(rand.New(rand.NewPCG(seed, 1)), ledger)
		room.Pool = spread.Pool{Workers: 4, Run: func(workers, tasks int, do func(worker, task int) error) error {
			sections.Add(int64(tasks))
			return spread.Tasks(workers, tasks, do)
		}}
		testkit.Check(t, ledger.Close().Finish(0, rows))
		if sections.Load() == 0 || len(rows) != len(all) {
			t.Errorf("seed %d: %d of %d rows, and %d sections", seed, len(rows), len(all), sections.Load())
		}
		for a, sums := range all {
			if err := rows[a].check(sums); err != nil {
				t.Fatalf("seed %d, account %v: %v", seed, a, err)
			}
		}
		room.Close()
	}
}

func (row completedRow) check(sums map[sets.Dimensions][2]int64) error {
	var want, got []string
	var totals [2]int64
	var hash uint64
	order := slices.Sorted(maps.Keys(sums))
	if order[0] == "" {
		order = append(order[1:], "")
	}
	for _, dimensions := range order {
		line := Line{Dimensions: dimensions}
		for i, sum := range sums[dimensions] {
			totals[i], line.Meters = totals[i]+sum, append(line.Meters, Named{meterNames[i], wide.OfInt(sum)})
		}
		if line.trim() && (dimensions != "" || len(want) > 0) {
			want, hash = append(want, fmt.Sprint(line)), hash+xxh3.Hash(line.Append(nil))
		}
	}
	for part := 0; part*PerPart < row.list.Len(); part++ {
		err := new(Reader).Each(row.list.Part(part), func(l *Line) error {
			got = append(got, fmt.Sprint(*l))
			return nil
		})
		if err != nil {
			return err
		}
	}
	for _, meter := range row.meters {
		totals[slices.Index(meterNames[:], meter.Name)] -= int64(meter.Sum[0])
	}
	if !slices.Equal(got, want) || hash != row.list.Hash() || totals != [2]int64{} {
		return fmt.Errorf("its %d lines or their hash differ from the %d that were added, or its sums lack %v", len(got), len(want), totals)
	}
	return nil
}
