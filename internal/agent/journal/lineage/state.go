package lineage

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/frames"
	"github.com/larchpoint/plimsoll/internal/agent/journal/level"
	"github.com/larchpoint/plimsoll/internal/agent/journal/stamp"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

const (
	// level3Version of the state is the newest that release 0.6 reads. Release 0.5 refuses it, and would save a tracker's changes again.
	level3Version = 5
	// NewestVersion is for a journal that knows its cell at level 4, and so may have what release 0.6 would misread.
	NewestVersion = 6
)

// Files names the two copies of the state, since without a state no event could land. The first is never the older.
var Files = [...]string{"state", "state.copy"}

// State is what rarely changes: who the journal is.
type State struct {
	Host       string      `json:"host"`
	Identity   string      `json:"identity"` // of the lock file, which a copy does not share
	Salt       uint32      `json:"salt"`     // seeds header checksums, so that no event can pose as a header
	CellID     uint64      `json:"cell_id,string"`
	Epoch      event.Epoch `json:"epoch"` // zero until enrolled
	Enrolment  Enrolment   `json:"enrolment"`
	EnrolFloor event.Time  `json:"enrol_floor"`
	Carried    event.Seq   `json:"carried,omitzero"` // how many events the epoch began with
	Seal       *Position   `json:"seal,omitzero"`    // the last event there will ever be
	Next       *Enrolment  `json:"next,omitzero"`    // an epoch that has been asked for and not yet begun
	Past       []Past      `json:"past,omitzero"`
	Level      level.Gate  `json:"level,omitzero"`
	Forsaken   []Forsaken  `json:"forsaken,omitzero"` // oldest first
	// EndedLives are the lives of the cell that a confirmed recovery has replaced.
	EndedLives []uint64 `json:"ended_lives,omitzero"`
	// Forked is the last few runs that the journal has found to have gone on in another machine too.
	Forked []runs.ID `json:"forked,omitzero"`
	// CopyUntil is when the journal, as a copy, last left its original's epoch for one of its own, or Unset.
	CopyUntil event.Time `json:"copy_until,omitzero"`
}

// Past is an earlier epoch, for a recovered cell that has lost its events. It outlasts its segments.
type Past struct {
	Epoch      event.Epoch `json:"epoch"`
	Enrolment  Enrolment   `json:"enrolment"`
	EnrolFloor event.Time  `json:"enrol_floor"`
	Saved      Position    `json:"saved"`            // its last event
	Landed     Position    `json:"landed"`           // as far as the journal had seen it land
	Retired    bool        `json:"retired,omitzero"` // only in version 1
	// LeftOut is its events that were billed before a recovery, and that the cell lacks. The journal may have the only copy.
	LeftOut runs.Ranges `json:"left_out,omitempty"`
}

// Enrolment is an epoch as the journal asks for it, and what the journal has since learnt of it.
type Enrolment struct {
	JournalID []byte      `json:"journal_id"`
	Parent    event.Epoch `json:"parent,omitzero"` // the journal's epoch before this one
	Runs      runs.Table  `json:"runs"`            // the names of its events
	// OwesLoss says that saved events are gone whose names are not known, and that no epoch stalls for them.
	OwesLoss bool `json:"owes_loss,omitzero"`
	// Disputed is the events that may have landed under other names.
	Disputed runs.Ranges `json:"disputed,omitzero"`
	// Shared is set in a copy: another run may have saved other events after this one. A copy never owns its epoch.
	Shared *event.Seq `json:"shared,omitzero"`
	// Witnessed is set in a restored backup: the last event that its witness saw the original save.
	Witnessed event.Seq `json:"witnessed,omitzero"`
	// Met is how far it had saved when it first reached a recovered cell. No earlier life has had the rest.
	Met Verified `json:"met,omitzero"`
	// Passed is set if a recovery's watermark was past all that this journal had promised.
	Passed Passed `json:"passed,omitzero"`
	// Outrun says that the bills were past that too, or have a forgotten journal's events. A copy may have landed other events under its seqs.
	Outrun bool `json:"outrun,omitzero"`
	// Unshifted is the events that a copy had landed when their clock was found wrong. They have other times here.
	Unshifted runs.Ranges `json:"unshifted,omitzero"`
	// Borrowed is how many of the events that it began with are in an older epoch's files; see wal.Loan.
	Borrowed event.Seq `json:"borrowed,omitzero"`
	// Shifts is what some of those get as they are made.
	Shifts stamp.CarriedShifts `json:"shifts,omitzero"`
	// Withdrawn is the requests for an epoch to follow this one that came to nothing, oldest first.
	Withdrawn []Withdrawal `json:"withdrawn,omitzero"`
	// Ack is how the epoch confirms appends.
	Ack Ack `json:"ack,omitzero"`
	Plan
}

// Passed is the highest bound that a journal can have promised before it met a life of a recovered cell.
type Passed struct {
	Life     uint64     `json:"life,string"`
	Promised event.Time `json:"promised"`
	// ByGrants says that it lacked the grant for all tenants, so windows could close without it.
	ByGrants bool `json:"by_grants,omitzero"`
}

// Plan is how a branch begins. It is zero in a first epoch and in a rejoin.
type Plan struct {
	Branch  *Branch     `json:"branch,omitzero"`
	Life    uint64      `json:"life,string,omitzero"` // of the cell that it was made for
	Saved   Position    `json:"saved,omitzero"`       // the old epoch's end at the time, so no recovery may cut it
	Carry   runs.Ranges `json:"carry,omitzero"`       // the old epoch's events that the new one begins with
	Earlier Rescue      `json:"earlier,omitzero"`     // and before those
	Forsake runs.Ranges `json:"forsake,omitzero"`     // the old epoch's events that will be Forsaken

	// In a recovered cell, the carried events that were billed Keep their times, and the rest move up to Least.
	Keep      runs.Ranges `json:"keep,omitzero"`
	Least     event.Time  `json:"least,omitzero"`
	KeepFrom  event.Time  `json:"keep_from,omitzero"`  // if set, the epoch may start no later
	KeepTimes bool        `json:"keep_times,omitzero"` // the epoch starts at the watermark, however low

	// EndsJam says that the epoch moves late events up to Least, so that a small store can seal a window.
	EndsJam bool `json:"ends_jam,omitzero"`
}

// Rescue is events of an earlier epoch that a recovered cell lacks, and cannot take under that epoch.
type Rescue struct {
	Epoch event.Epoch `json:"epoch"`
	Carry runs.Ranges `json:"carry"`
	Keep  runs.Ranges `json:"keep,omitzero"` // as in Plan
}

// Count is how many events the new epoch has, once the old one has saved so many.
func (p Plan) Count(saved event.Seq) event.Seq {
	return p.Earlier.Carry.Count() + p.Carry.Through(saved).Count()
}

// Branch is the event that a new epoch's first one followed.
type Branch struct {
	Epoch event.Epoch `json:"epoch"`
	Seq   event.Seq   `json:"seq"`
}

// Verified is a position that the store has acknowledged and the journal has checked.
type Verified struct {
	Position
	Life  uint64 `json:"life,string"`    // of the cell that did
	Index uint64 `json:"index,omitzero"` // the epoch's later events are in later entries of its log
}

// Encode returns the content of a state file.
func Encode(s State) []byte {
	if s.Level.Level() >= cell.FourthLevel {
		return frames.EncodeAs(NewestVersion, s)
	}
	return frames.EncodeAs(level3Version, s)
}

// Read returns the state, and whether both copies hold it.
func Read(files disk.FS, dir string) (state State, whole bool, err error) {
	var first []byte
	err = fs.ErrNotExist
	for i, name := range Files {
		data, problem := disk.ReadFile(files, filepath.Join(dir, name))
		if err == nil {
			return state.named(), problem == nil && string(data) == string(first), nil
		}
		if problem == nil {
			problem = frames.DecodeUpTo(NewestVersion, data, &state)
		}
		switch {
		case problem == nil:
			first, err = data, nil
		case errors.Is(problem, frames.ErrVersion):
			return state, false, fmt.Errorf("%s: %w", filepath.Join(dir, name), problem)
		case i == 0 || !errors.Is(problem, fs.ErrNotExist):
			err = fmt.Errorf("%s: %w", filepath.Join(dir, name), problem)
		}
	}
	return state.named(), false, err
}

// AsCopy is the state of a journal whose original may have gone on saving after the event at
// shared: under this epoch, or under the one that it had asked for.
func (s State) AsCopy(shared event.Seq) State {
	if s.Seal == nil && s.Enrolment.Shared == nil {
		s.Enrolment.Shared = &shared
	}
	if s.Next != nil && (s.Seal == nil || s.Next.Branch == nil && s.Epoch != 0) {
		s.Next = new(*s.Next)
		s.Next.Shared = new(event.Seq)
	}
	return s
}
