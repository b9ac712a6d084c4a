package core_test

import (
	"fmt"
	"io"
	"sync"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/biller/core/memdb"
	"github.com/larchpoint/plimsoll/internal/biller/spread"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// Each checkpoint is written some pages after its snapshot, and most are loaded. With little memory, shards are stowed
// and their copies go to a scratch file.
func TestBillsAreTheSameWhenSavesAreWrittenBesideLaterSlices(t *testing.T) {
	t.Parallel()
	kinds := []func(uint64) billingtest.History{
		billingtest.Generate, billingtest.GenerateLives, billingtest.GenerateTracked, billingtest.GenerateReuses, billingtest.GenerateMoves,
	}
	for seed := *firstSeed; seed < *firstSeed+uint64(testkit.Seeds(*seeds)); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			x := newTrial(t, kinds[seed%5](seed).AmongTenants(1+seed%7).WithSets(seed), seed)
			if x.beside, x.config.ByTenant = true, seed%11 == 0; seed%3 == 0 {
				x.db.Transcripts, x.config.TrailBytes = &memdb.Transcripts{Legs: 1}, 1
			}
			x.land()
			x.config.LongestSlice = x.Window / time.Duration(1+x.r.IntN(5))
			x.config.MaxDormant *= x.r.IntN(2)
			if seed%7 == 0 {
				x.config.MaxBytes, x.config.Spread, x.config.Workers = 1<<10, spread.Tasks, 3
			}
			x.config.Scratch = func() (billing.Scratch, error) { return new(fileInMemory), nil }
			pages := float64(len(x.cells[0]) * x.Cells)
			x.faults = min(20/pages, 0.2)
			for kill := 15 / pages; ; kill *= 0.9 {
				b, err := x.run(kill)
				if testkit.Check(t, err); b != nil {
					testkit.Check(t, b.EndSave())
					break
				}
			}
			x.check(t.Name())
		})
	}
}

// fileInMemory is a scratch file that is quick to make.
type fileInMemory struct {
	mu   sync.Mutex
	data []byte
}

func (f *fileInMemory) WriteAt(data []byte, at int64) (int, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.data = append(f.data, make([]byte, max(int(at)+len(data)-len(f.data), 0))...)
	return copy(f.data[at:], data), nil
}

func (f *fileInMemory) ReadAt(data []byte, at int64) (int, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if int(at)+len(data) > len(f.data) {
		return 0, io.EOF
	}
	return copy(data, f.data[at:]), nil
}

func (f *fileInMemory) Close() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.data = nil
	return nil
}
