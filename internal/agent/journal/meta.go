package journal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/badsector"
	"github.com/larchpoint/plimsoll/internal/agent/journal/frames"
	"github.com/larchpoint/plimsoll/internal/agent/journal/lineage"
	"github.com/larchpoint/plimsoll/internal/agent/journal/receipt"
	"github.com/larchpoint/plimsoll/internal/agent/journal/stamp"
	"github.com/larchpoint/plimsoll/internal/agent/journal/wal"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

var le = binary.LittleEndian

const (
	lockFile = "lock"
	markFile = "mark"
	// receiptOffset is where the last commit's receipt is in the mark file.
	receiptOffset = 2 * markSlot
	markSlot      = badsector.PageBytes // a page each, so that a torn write spoils only one
)

// mark is what changes about once a second. An older mark is always safe to fall back on, except
// that a lower ceiling can cost a fork recovery.
type mark struct {
	Number    uint64           `json:"number"`
	Ceiling   event.Time       `json:"ceiling"`
	Basis     stamp.Basis      `json:"anchor"` // the stored name is older than the type's
	Epoch     event.Epoch      `json:"epoch"`  // of the positions
	Saved     Position         `json:"saved"`
	Verified  lineage.Verified `json:"verified"`
	Reached   event.Seq        `json:"reached,omitzero"` // the highest that Verified has been
	Landings  landings         `json:"landings,omitzero"`
	Vitals    stamp.Vitals     `json:"vitals,omitzero"`
	Looked    int64            `json:"looked,omitzero"`     // see aside
	RetryWait event.Time       `json:"retry_wait,omitzero"` // when the floor last began to wait for retries
	HasGrants bool             `json:"has_grants,omitzero"` // so a missing file of grants has been lost
	Unsaved   bool             `json:"unsaved,omitzero"`    // the files of the record of clocks are out of date
	Usual     bool             `json:"usual,omitzero"`      // see usesUsualPlaces
	Pinned    *event.Seq       `json:"pinned,omitzero"`     // see Journal.pinned; nil from release 0.4 and earlier
}

// setState makes s the state, durably. A failure may leave either state on the disk, so the
// journal takes no appends until a later call succeeds.
func (j *Journal) setState(s lineage.State) error { return j.writeState(s, true) }

// writeState gives each file a spare page, for a state that has to grow on a full disk.
func (j *Journal) writeState(s lineage.State, mayUseSpare bool) error {
	data := lineage.Encode(s)
	mayOverwrite := mayUseSpare || len(data) <= len(lineage.Encode(j.state))
	for _, name := range lineage.Files {
		path := filepath.Join(j.opt.Dir, name)
		err := disk.Replace(j.opt.FS, path, slices.Concat(data, make([]byte, badsector.PageBytes)))
		if disk.IsFull(err) && mayOverwrite {
			// A full disk must still be sealed. The other copy covers a crash during this write.
			err = j.withRoom(func() error { return frames.Overwrite(j.opt.FS, path, data) })
		}
		if j.unsettled = err; err != nil {
			return err
		}
	}
	j.state = s
	return nil
}

// readMark returns the newer intact mark, or the zero mark, and the epoch's receipt with its run.
func readMark(files disk.FS, dir string, epoch event.Epoch) (newest mark, synced Position, run wal.RunStart, err error) {
	data, err := disk.ReadFile(files, filepath.Join(dir, markFile))
	if errors.Is(err, fs.ErrNotExist) {
		return newest, synced, run, nil
	}
	for slot := range slices.Chunk(data[:min(receiptOffset, len(data))], markSlot) {
		var m mark
		if err := frames.Decode(slot, &m); errors.Is(err, frames.ErrVersion) {
			return newest, synced, run, fmt.Errorf("%s: %w", filepath.Join(dir, markFile), err)
		} else if err == nil && m.Number > newest.Number {
			newest = m
		}
	}
	marked := receiptIn(data)
	synced = marked.Position(epoch)
	return newest, synced, marked.Run(synced), err
}

// receiptIn takes the content of the mark file.
func receiptIn(marks []byte) receipt.Marked { return marks[min(receiptOffset, len(marks)):] }

// openMark opens the mark file with both slots allocated, so that a full disk cannot stop the
// ceiling, and with it the bound.
func openMark(files disk.FS, dir string) (disk.File, error) {
	path := filepath.Join(dir, markFile)
	f, err := files.Open(path)
	if !errors.Is(err, fs.ErrNotExist) {
		return f, err
	}
	if err := disk.Replace(files, path, make([]byte, receiptOffset+disk.SectorBytes)); err != nil {
		return nil, err
	}
	return files.Open(path)
}

func writeMark(f disk.File, m mark) error {
	if _, err := f.WriteAt(frames.Encode(m), int64(m.Number%2)*markSlot); err != nil {
		return err
	}
	return f.Sync()
}
