package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/backup"
)

// contents is what a listing cannot show. An archiver writes it after a checkpoint, and before it
// deletes anything. An archive of release 0.2 has none.
type contents struct {
	// The log of Life, which was the last to be archived, has no gap from the entry LogFrom on.
	Life    uint64 `json:"life,string"`
	LogFrom uint64 `json:"log_from"`
	// Index is that of the newest checkpoint. Releases up to 0.4.0 do not give it.
	Index uint64 `json:"index,omitzero"`
	// GivenUp is the entry before which the log was deleted for room, and is not copied again.
	GivenUp uint64 `json:"given_up,omitzero"`
	// Abandoned is the other lives that have had checkpoints here, but for those that Life came from.
	Abandoned []uint64 `json:"abandoned,omitempty"`
	// Confirmed is the last life to be archived that was the cell's first, or a confirmed recovery.
	Confirmed confirmedLife `json:"confirmed,omitzero"`
}

type confirmedLife struct {
	Life  uint64     `json:"life,string"`
	Began event.Time `json:"began,omitzero"`
}

// errOtherLife is from a replica that has not heard that its life was given up, or of a recovery that may yet be.
var errOtherLife = errors.New("a replica offers a life of the cell that cannot replace the archived one")

// after returns the confirmed life once cp is archived. Only a later confirmed life can abandon it.
func (l confirmedLife) after(cp *backup.Checkpoint) (confirmedLife, error) {
	_, continues := cp.Earlier[l.Life]
	switch continues = continues || l.Life == 0 || l.Life == cp.Life; {
	case continues && cp.Unconfirmed:
		return l, nil
	case continues, !cp.Unconfirmed && cp.Began > l.Began:
		return confirmedLife{cp.Life, cp.Began}, nil
	case cp.Began > l.Began:
		return l, fmt.Errorf("%w until its recovery is confirmed", errOtherLife)
	}
	return l, fmt.Errorf("%w, which is later: empty the replicas of the earlier life, or if that is the true one, delete the archive's contents.json", errOtherLife)
}

func (a Archive) readContents(ctx context.Context) (c contents, err error) {
	if err = a.getJSON(ctx, a.contentsKey(), &c); errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return c, err
}

func (c contents) equal(other contents) bool {
	return c.Life == other.Life && c.LogFrom == other.LogFrom && c.Index == other.Index && c.GivenUp == other.GivenUp &&
		c.Confirmed == other.Confirmed && slices.Equal(c.Abandoned, other.Abandoned)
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
