package sets

import (
	"fmt"
	"os"
	"sync"
	"testing"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/memory"
)

func TestASweepFreesOnlyTheSetsThatNoSandboxOrOpenSliceHas(t *testing.T) {
	table := Table{MaxBytes: 20 * entryBytes, Scratch: func() (memory.Scratch, error) { return os.CreateTemp(t.TempDir(), "") }}
	defer table.Close()
	running := table.Number([]byte("running"), 1)
	for now := event.Time(2); now < 200; now++ {
		var open [50]Number
		text := func(i int) string { return fmt.Sprint(int(now)*25 + i) } // half were in the slice before too
		var folding sync.WaitGroup
		folding.Go(func() {
			for i := range open {
				open[i] = table.Number([]byte(text(i)), now)
			}
		})
		table.Sweep(now, func(keep func(Number)) { keep(running) })
		folding.Wait()
		for i, number := range open {
			if table.Text(number) != text(i) || number > 200 {
				t.Fatalf("set %s has number %d, which stands for %s", text(i), number, table.Text(number))
			}
		}
	}
	table.Sweep(event.MaxTime, func(keep func(Number)) { keep(running) })
	if table.Len() != 1 || table.Text(running) != "running" || table.Bytes() != entryBytes+int64(len("running")) {
		t.Errorf("%d sets of %d bytes are left", table.Len(), table.Bytes())
	}
}
