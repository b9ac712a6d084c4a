package journal

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

const (
	lockFile  = "lock"
	markFile  = "mark"
	markSlot  = pageBytes // a page each, so that a torn write spoils only one
	metaMagic = "PLM"
	metaHead  = 12
)

// The state is kept twice, since without it no event could land. The first is never the older.
var stateFiles = [...]string{"state", "state.copy"}

var errUnreadable = errors.New("its checksum is wrong")

// errVersion marks intact data from another release, which must never pass for damage.
var errVersion = fmt.Errorf("this release reads only version %d", formatVersion)

func otherVersion(version byte) error {
	return fmt.Errorf("it has format version %d, and %w", version, errVersion)
}

// State is what rarely changes: who the journal is.
type State struct {
	Host       string      `json:"host"`
	Identity   string      `json:"identity"` // of the lock file, which a copy does not share
	Salt       uint32      `json:"salt"`     // seeds header checksums, so that no event can pose as a header
	CellID     uint64      `json:"cell_id,string"`
	Epoch      event.Epoch `json:"epoch"` // zero until enrolled
	Enrolment  Enrolment   `json:"enrolment"`
	EnrolFloor event.Time  `json:"enrol_floor"`
	Carried    event.Seq   `json:"carried,omitzero"`   // how many events the epoch began with
	Seal       *Position   `json:"seal,omitzero"`      // the last event there will ever be
	Next       *Enrolment  `json:"next,omitzero"`      // an epoch that has been asked for and not yet begun
	Asked      []Question  `json:"questions,omitzero"` // oldest first
	Past       []Past      `json:"past,omitzero"`
}

// Past is an earlier epoch whose segments are still kept, for a recovered cell that has lost them.
type Past struct {
	Epoch      event.Epoch `json:"epoch"`
	Enrolment  Enrolment   `json:"enrolment"`
	EnrolFloor event.Time  `json:"enrol_floor"`
	Landed     Position    `json:"landed"`
	Retired    bool        `json:"retired"`
}

// Enrolment asks for an epoch.
type Enrolment struct {
	JournalID []byte      `json:"journal_id"`
	Parent    event.Epoch `json:"parent,omitzero"`         // the journal's epoch before this one
	Branch    *Branch     `json:"branch,omitzero"`         // set by fork recovery and salvage
	Searched  event.Epoch `json:"searched_epoch,omitzero"` // the highest epoch the search covered
	Life      uint64      `json:"life,string,omitzero"`    // of the cell that was searched
	Ahead     bool        `json:"ahead,omitzero"`          // the old epoch had not landed anything after the branch
	Landed    Position    `json:"landed,omitzero"`         // how much of the old epoch is this journal's and has landed
	Saved     Position    `json:"saved,omitzero"`          // the old epoch's end when Carry was planned, so no recovery may cut it
	Carry     Ranges      `json:"carry,omitzero"`          // the old epoch's events that the new one begins with
	KeepTimes bool        `json:"keep_times,omitzero"`     // the carried events may have landed before a recovery of the cell
	KeepFrom  event.Time  `json:"keep_from,omitzero"`      // the earliest of them that was in a sealed window
	// Set in a file copy or a restored backup of a journal that could still save: the last event that the
	// two share. The copy lands those, but it cannot speak for the original, so it gives the epoch no bound or seal.
	Shared *event.Seq `json:"shared,omitzero"`
	// Set in a restored backup: the last event that its witness saw the original save in this epoch.
	Witnessed event.Seq `json:"witnessed,omitzero"`
	// Saved events are gone, and no other epoch stalls for them. This one does, until it is declared lost.
	OwesLoss bool `json:"owes_loss,omitzero"`
	// The highest branch whose gap this journal was seen to have the events for.
	FillsGapsTo event.Epoch `json:"fills_gaps_to,omitzero"`
}

// Sealable reports whether this journal's seal may end the epoch.
func (e Enrolment) Sealable() bool { return e.Shared == nil && !e.OwesLoss }

// Branch is the position that a new epoch's first event followed.
type Branch struct {
	Epoch event.Epoch `json:"epoch"`
	Position
	Gap Position `json:"gap,omitzero"` // the end of the unreadable events that it left to the old epoch
}

// Verified is a position that the store has acknowledged and the journal has checked.
type Verified struct {
	Position
	// Whatever lands later is in an entry after Index, within the cell's Life.
	Life  uint64 `json:"life,string"`
	Index uint64 `json:"index"`
}

// mark is what changes about once a second. An older mark is always safe to fall back on, except
// that a lower ceiling can cost a fork recovery.
type mark struct {
	Number    uint64      `json:"number"`
	Ceiling   event.Time  `json:"ceiling"`
	Anchor    anchor      `json:"anchor"`
	Epoch     event.Epoch `json:"epoch"` // of the positions
	Saved     Position    `json:"saved"`
	Verified  Verified    `json:"verified"`
	Reached   event.Seq   `json:"reached,omitzero"` // the highest that Verified has been
	Landings  landings    `json:"landings,omitzero"`
	Vitals    vitals      `json:"vitals,omitzero"`
	RetryWait event.Time  `json:"retry_wait,omitzero"` // when the floor last began to wait for retries
}

func metaSum(head, text []byte) uint32 {
	return crc32.Update(crc32.Checksum(head, castagnoli), castagnoli, text)
}

func frame(content []byte) []byte {
	data := append([]byte(metaMagic), formatVersion)
	data = le.AppendUint32(data, uint32(len(content)))
	return append(le.AppendUint32(data, metaSum(data, content)), content...)
}

// unframe returns the content of the frame at the start of data.
func unframe(data []byte) ([]byte, error) {
	if len(data) < metaHead || string(data[:3]) != metaMagic || int64(le.Uint32(data[4:])) > int64(len(data)-metaHead) {
		return nil, errUnreadable
	}
	content := data[metaHead:][:le.Uint32(data[4:])]
	switch {
	case le.Uint32(data[8:]) != metaSum(data[:8], content):
		return nil, errUnreadable
	case data[3] != formatVersion:
		return nil, otherVersion(data[3])
	}
	return content, nil
}

func encodeMeta(v any) []byte {
	text, err := json.Marshal(v)
	if err != nil {
		panic("journal: " + err.Error())
	}
	data := frame(text)
	return append(data, make([]byte, -len(data)&(pageBytes-1))...)
}

func decodeMeta(data []byte, v any) error {
	text, err := unframe(data)
	if err != nil {
		return err
	}
	return json.Unmarshal(text, v)
}

// readState returns the state, and whether both copies hold it.
func readState(files disk.FS, dir string) (state State, whole bool, err error) {
	var first []byte
	err = fs.ErrNotExist
	for i, name := range stateFiles {
		data, problem := disk.ReadFile(files, filepath.Join(dir, name))
		if err == nil {
			return state, problem == nil && string(data) == string(first), nil
		}
		if problem == nil {
			problem = decodeMeta(data, &state)
		}
		switch {
		case problem == nil:
			first, err = data, nil
		case errors.Is(problem, errVersion):
			return state, false, fmt.Errorf("%s: %w", filepath.Join(dir, name), problem)
		case i == 0 || !errors.Is(problem, fs.ErrNotExist):
			err = fmt.Errorf("%s: %w", filepath.Join(dir, name), problem)
		}
	}
	return state, false, err
}

// setState makes s the state, durably. A failure may leave either state on the disk, so the
// journal takes no appends until a later call succeeds.
func (j *Journal) setState(s State) error {
	data := encodeMeta(s)
	for _, name := range stateFiles {
		path := filepath.Join(j.opt.Dir, name)
		err := disk.Replace(j.opt.FS, path, data)
		if disk.IsFull(err) {
			// A full disk must still be sealed. The other copy covers a crash during this write.
			err = j.withRoom(func() error { return overwrite(j.opt.FS, path, data) })
		}
		if j.unsettled = err; err != nil {
			return err
		}
	}
	j.state = s
	return nil
}

// writeSynced writes, syncs and closes.
func writeSynced(f disk.File, data []byte, offset int64) error {
	_, err := f.WriteAt(data, offset)
	if err == nil {
		err = f.Sync()
	}
	return errors.Join(err, f.Close())
}

func overwrite(files disk.FS, path string, data []byte) error {
	f, err := files.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return disk.Replace(files, path, data)
	} else if err != nil {
		return err
	}
	return writeSynced(f, data, 0)
}

// readMark returns the newer intact mark, or the zero mark, and the epoch's receipt.
func readMark(files disk.FS, dir string, epoch event.Epoch) (newest mark, receipt Position, err error) {
	data, _, err := salvageFile(files, filepath.Join(dir, markFile))
	if errors.Is(err, fs.ErrNotExist) {
		return newest, receipt, nil
	}
	for slot := range slices.Chunk(data[:min(receiptOffset, len(data))], markSlot) {
		var m mark
		if err := decodeMeta(slot, &m); errors.Is(err, errVersion) {
			return newest, receipt, fmt.Errorf("%s: %w", filepath.Join(dir, markFile), err)
		} else if err == nil && m.Number > newest.Number {
			newest = m
		}
	}
	return newest, readReceipt(data, epoch), err
}

// openMark opens the mark file with both slots allocated, so that a full disk cannot stop the
// ceiling, and with it the bound.
func openMark(files disk.FS, dir string) (disk.File, error) {
	path := filepath.Join(dir, markFile)
	f, err := files.Open(path)
	if !errors.Is(err, fs.ErrNotExist) {
		return f, err
	}
	if err := disk.Replace(files, path, make([]byte, receiptOffset+sectorBytes)); err != nil {
		return nil, err
	}
	return files.Open(path)
}

func writeMark(f disk.File, m mark) error {
	if _, err := f.WriteAt(encodeMeta(m), int64(m.Number%2)*markSlot); err != nil {
		return err
	}
	return f.Sync()
}
