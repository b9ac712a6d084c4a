package cell

// A cell's level says which events its log may hold, and which rules bill them. It is kept in the log,
// and falls only if the cell is recovered from a disk that is older than its upgrade.
// A replica or reader states the highest level that it understands, and one that states none is at FirstLevel.
const (
	// FirstLevel is the level of a cell that was founded by release 0.3 or earlier, until `plimsoll cell upgrade`.
	FirstLevel = 1
	// SecondLevel adds usage events, a tracker's events, further sizes and dimensions.
	SecondLevel = 2
	// ThirdLevel adds the time at which a machine went down, and the cell's record of its billing database.
	ThirdLevel = 3
	// FourthLevel adds numbered blocks, lets a stop outlast a resize in billing, and lets replicas go on without a missing clock after a power cut.
	// It also lets a change of `tally --close-at` take back another, and a recovery record which cuts it has lost.
	// It also has a journal save a note for each untracked sandbox that a reboot has ended, or a suspension has paused.
	FourthLevel = 4
	// HighestLevel is the highest level that this release understands. New cells begin there.
	HighestLevel = FourthLevel
)

// Upgrade is the reply to POST /v1/cell/upgrade.
type Upgrade struct {
	From  int `json:"from"` // the same as Level if the cell was already there
	Level int `json:"level"`
}
