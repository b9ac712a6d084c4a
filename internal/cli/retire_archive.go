package cli

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/larchpoint/plimsoll/internal/store"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// awaitArchives waits until every archive has what the cell has landed by now. Until then, a cell that was restored
// from an archive would need the retired hosts' disks.
func (r *retireCmd) awaitArchives(ctx context.Context, c *console, start time.Time) error {
	var end uint64
	for began, told := time.Now(), false; ; {
		var a store.Archived
		if err := r.call(ctx, c, http.MethodGet, "/v1/backup/archived", nil, &a); err != nil {
			return fmt.Errorf("whether the archive has its events is not known: %w", err)
		}
		if end == 0 {
			end = a.End
		}
		if maps.DeleteFunc(a.Through, func(_ string, through uint64) bool { return through >= end }); len(a.Through) == 0 {
			return nil
		}
		behind := strings.Join(slices.Sorted(maps.Keys(a.Through)), ", ")
		if !told && time.Since(began) > retireQuiet {
			told = true
			fmt.Fprintf(c.Err, "The events have landed. Waiting for the archiver %s to save a checkpoint that has them. To skip this wait, give --no-archive.\n", behind)
		}
		if r.Timeout > 0 && time.Since(start) > r.Timeout || !clock.Sleep(ctx, retirePoll) {
			return fmt.Errorf("the archiver %s has yet to save its events; run this again to wait for that", behind)
		}
	}
}
