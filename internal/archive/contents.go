package archive

import (
	"context"
	"errors"
	"io/fs"
	"slices"

	"github.com/larchpoint/plimsoll/internal/format/backup"
)

// contents is what a listing cannot show. An archiver writes it after a checkpoint, and before it
// deletes anything. An archive of release 0.2 has none.
type contents struct {
	// The log of Life, which was the last to be archived, has no gap from the entry LogFrom on.
	Life    uint64 `json:"life,string"`
	LogFrom uint64 `json:"log_from"`
	// Abandoned is the other lives that have had checkpoints here, but for those that Life came from.
	Abandoned []uint64 `json:"abandoned,omitempty"`
}

func (a Archive) readContents(ctx context.Context) (c contents, err error) {
	if err = a.getJSON(ctx, a.contentsKey(), &c); errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return c, err
}

func (c contents) equal(other contents) bool {
	return c.Life == other.Life && c.LogFrom == other.LogFrom && slices.Equal(c.Abandoned, other.Abandoned)
}

// abandonedBy returns the lives that are abandoned, given that the cell now has cp.
func (c contents) abandonedBy(cp *backup.Checkpoint, listed []checkpointName) []uint64 {
	lives := slices.Clone(c.Abandoned)
	for _, n := range listed {
		lives = append(lives, n.life)
	}
	slices.Sort(lives)
	return slices.DeleteFunc(slices.Compact(lives), func(life uint64) bool {
		_, earlier := cp.Earlier[life]
		return earlier || life == cp.Life
	})
}
