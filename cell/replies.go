package cell

import (
	"crypto/sha256"
	"encoding/hex"
	"time"

	"github.com/larchpoint/plimsoll/event"
)

// Reason says why a producer's bound is where it is.
type Reason string

// The reasons.
const (
	Healthy     Reason = "healthy"
	Unreachable Reason = "unreachable"
	Backlog     Reason = "backlog"
	Hold        Reason = "hold"
	Clock       Reason = "clock"
	Fenced      Reason = "fenced"
	Forked      Reason = "forked"
	Damaged     Reason = "damaged"
)

// Watermark says that every event before Watermark lies before Cursor.
type Watermark struct {
	Watermark event.Time `json:"watermark"`
	Cutoff    event.Time `json:"cutoff,omitzero"` // only while it is ahead of the watermark; see Cut
	Passed    int        `json:"passed,omitzero"` // counts the producers that the cutoff has gone on without
	Cursor    Cursor     `json:"cursor"`
	HeldBy    []Holder   `json:"held_by"` // the producers furthest behind, lowest bound first
	CellClock event.Time `json:"cell_clock"`
	Troubles  []Trouble  `json:"troubles,omitempty"`
	// The backlog that connected hosts report, and how long it will take at the present rate.
	BacklogEvents uint64  `json:"backlog_events"`
	SecondsLeft   float64 `json:"seconds_left,omitzero"`
}

// Holders is the reply to GET /v1/holders: those fields of a Watermark, and who waits for each holder.
type Holders struct {
	HeldBy    []Holder   `json:"held_by"`
	CellClock event.Time `json:"cell_clock"`
	Frontier  event.Time `json:"frontier,omitzero"` // as in Early, if it is ahead of the watermark
}

// Holder is a producer that holds the watermark back.
type Holder struct {
	event.Producer
	Bound         event.Time `json:"bound"`
	Reason        Reason     `json:"reason"`
	Cause         Cause      `json:"cause,omitzero"`
	Since         event.Time `json:"since,omitzero"`
	Detail        string     `json:"detail,omitzero"`
	BacklogEvents uint64     `json:"backlog_events,omitzero"`
	SecondsLeft   float64    `json:"seconds_left,omitzero"`
	Remedy        string     `json:"remedy,omitzero"` // what ends the stall, with the command
	Passed        bool       `json:"passed,omitzero"` // the cutoff has gone on without it
	// Tenants is set, in Holders, if the producer is not healthy and holds only some tenants.
	Tenants *HeldTenants `json:"tenants,omitzero"`
}

// Manifest describes the window [Start, End). Once Sealed, it changes only after a recovery of the cell.
type Manifest struct {
	Start  event.Time `json:"start"`
	End    event.Time `json:"end"`
	Sealed bool       `json:"sealed"`
	// Resealed says that the cell was recovered from a disk that lacked this window's seal. If a
	// loss was declared before or since, the first manifest, which is gone, may have been different.
	Resealed bool `json:"resealed,omitzero"`
	event.Tally
	Losses     []Loss `json:"losses"`
	Drops      []Drop `json:"drops,omitempty"`
	FromCursor Cursor `json:"from_cursor"`
	ToCursor   Cursor `json:"to_cursor"`
	// HeldTenants is not nil if the window is unsealed and behind the frontier. It lists, in order, the
	// only tenants that may get events in it after ToCursor.
	HeldTenants []string `json:"held_tenants,omitzero"`
}

// Loss is an operator's declaration that a producer's events after LandedSeq are gone.
// They would have had times from From to To.
type Loss struct {
	event.Producer
	LandedSeq event.Seq  `json:"landed_seq"`
	From      event.Time `json:"from"`
	To        event.Time `json:"to"`
	By        string     `json:"by"`
	Reason    string     `json:"reason"`
}

// NoticeKind is a step in a producer's life.
type NoticeKind string

// The kinds of notice.
const (
	NoticeEnrolled NoticeKind = "enrolled"
	NoticeFenced   NoticeKind = "fenced"
	NoticeRetired  NoticeKind = "retired"
	NoticeLost     NoticeKind = "lost"
	NoticeDropped  NoticeKind = "dropped"
)

// Notice tells readers that a producer changed state.
type Notice struct {
	Kind NoticeKind `json:"kind"`
	event.Producer
	Loss *Loss  `json:"loss,omitzero"`
	Drop *Drop  `json:"drop,omitzero"`
	By   string `json:"by,omitzero"` // who fenced it, and any reason that they gave
}

// State is where a producer is in its life. Live and fenced producers are in the minimum.
type State string

// The states.
const (
	StateLive    State = "live"
	StateFenced  State = "fenced"
	StateRetired State = "retired"
	StateLost    State = "lost"
	StateDropped State = "dropped"
)

// Left reports whether a producer in this state has left the minimum.
func (s State) Left() bool { return s == StateRetired || s == StateLost || s == StateDropped }

// Host is one epoch of a host.
type Host struct {
	event.Producer
	State     State      `json:"state"`
	LandedSeq event.Seq  `json:"landed_seq"`
	Bound     event.Time `json:"bound"`
	Connected bool       `json:"connected"`
	Reason    Reason     `json:"reason,omitzero"` // while it is in the minimum
	Cause     Cause      `json:"cause,omitzero"`
	Detail    string     `json:"detail,omitzero"` // as in Holder, when one host is asked for
	Remedy    string     `json:"remedy,omitzero"`
	// HostUp says that an agent of this host is in touch with the leader: under any epoch, welcomed or
	// turned away. An adopter does not count. It is given while the producer is in the minimum.
	HostUp bool `json:"host_up,omitzero"`
	// AgentVersion is the release that a connected host runs.
	AgentVersion string `json:"agent_version,omitzero"`
	// Journal tells the epoch from those of namesakes in other cells; see JournalDigest. It is given when one host is asked for,
	// while the producer is in the minimum.
	Journal string `json:"journal,omitzero"`
	// BranchOf is the epoch from which this one's journal went on, if any.
	BranchOf event.Epoch `json:"branch_of,omitzero"`
	// Closed says that its journal has left it with no seal, so its branches may have more of that journal's events.
	Closed bool `json:"closed,omitzero"`
	// LeftOut counts the events of BranchOf that a journal has saved and the cell will never have, since they were billed
	// before a recovery. It is given when one host is asked for.
	LeftOut event.Seq `json:"left_out,omitzero"`
}

// JournalDigest returns Host.Journal for the random id under which a journal has asked for an epoch.
func JournalDigest(id []byte) string {
	sum := sha256.Sum256(id)
	return hex.EncodeToString(sum[:8])
}

// Reader is a registered reader. Retention keeps everything after its cursor.
type Reader struct {
	Name   string `json:"name"`
	Cursor Cursor `json:"cursor"`
	Owner  string `json:"owner,omitzero"` // whose position it is, if the reader said; see OwnedName
}

// Role is what a replica is doing.
type Role string

// The roles.
const (
	Leader     Role = "leader"
	Follower   Role = "follower"
	Recovering Role = "recovering"
	// Spare is the role of a spare replica while it does not vote. It follows the log and serves readers.
	Spare Role = "spare"
	// NoAnswer is the role, in a list of replicas, of one that could not be asked.
	NoAnswer Role = "unreachable"
)

// Serves reports whether a replica with this role answers readers.
func (r Role) Serves() bool { return r == Leader || r == Follower || r == Spare }

// SpareReplica is a replica that votes only in place of a dead voter.
type SpareReplica struct {
	Replica     string `json:"replica"`
	StandsInFor string `json:"stands_in_for,omitzero"` // the voter in whose place it votes now
}

// LossyLink is one direction between two replicas that has lost at least 0.5% of its packets in the last few seconds.
type LossyLink struct {
	From string  `json:"from"`
	To   string  `json:"to"`
	Loss float64 `json:"loss"` // the share of packets that were lost, from 0 to 1
}

// Room is how much a cell still takes.
type Room string

// The degrees of room.
const (
	RoomAmple   Room = "ample"
	RoomReserve Room = "reserve" // only events that the oldest unsealed window waits for
	RoomFull    Room = "full"
)

// Status is one replica's view of its cell.
type Status struct {
	Cell          string   `json:"cell"` // empty until the replica belongs to one
	Replica       string   `json:"replica"`
	Leader        string   `json:"leader"`
	Role          Role     `json:"role"`
	CellID        uint64   `json:"cell_id,string"`
	Life          uint64   `json:"life,string,omitzero"` // changes at each recovery
	WindowSeconds int64    `json:"window_seconds"`
	Replicas      []string `json:"replicas"`
	Silent        []string `json:"silent,omitempty"` // those of Replicas that it does not hear
	Term          uint64   `json:"term"`
	AppliedIndex  uint64   `json:"applied_index"`
	Bytes         int64    `json:"bytes"`
	Detail        string   `json:"detail,omitzero"`       // why it does not serve, and the remedy
	Room          Room     `json:"room,omitzero"`         // only the leader knows
	Unconfirmed   bool     `json:"unconfirmed,omitzero"`  // the cell was recovered, and waits for `cell recover --confirm`
	DroppedBy     string   `json:"dropped_by,omitzero"`   // the biller that has dropped the cell, while it refuses new hosts
	Version       string   `json:"version,omitzero"`      // the release that the replica runs
	ShipVersion   int      `json:"ship_version,omitzero"` // of the protocol that it speaks with hosts
	// Level is the cell's level, as far as this replica has applied the log. Releases before 0.4 give none, which means FirstLevel.
	Level int `json:"level,omitzero"`
	// ReplicaLevel is the highest level that this replica understands. Releases before 0.4 give none, which means FirstLevel.
	ReplicaLevel int `json:"replica_level,omitzero"`
	// TooOld lists those of Replicas that are not admitted, because they state a level below the cell's.
	TooOld []string `json:"too_old,omitempty"`
	// Removed lists the last addresses that an operator took out of the cell.
	Removed []string `json:"removed,omitempty"`
	// Spares lists those of Replicas that are spares.
	Spares []SpareReplica `json:"spares,omitempty"`
	// LossyLinks lists this replica's links to other replicas that are losing packets.
	LossyLinks []LossyLink `json:"lossy_links,omitempty"`
	// LacksBBR says that the kernel refuses this replica the BBR congestion control, without which a lossy link is far slower.
	LacksBBR bool `json:"lacks_bbr,omitzero"`
	// Shortfall is nil unless this replica's --retain is forecast not to fit.
	Shortfall *Shortfall `json:"shortfall,omitzero"`
}

// Shortfall is a forecast, from the last day's traffic, that a replica lacks the space for its --retain.
type Shortfall struct {
	Bytes            int64 `json:"bytes"`                       // how much more it needs
	FitsSeconds      int64 `json:"fits_seconds"`                // how much history it has space for
	FullInSeconds    int64 `json:"full_in_seconds"`             // when it is into its reserve, if nothing expires first
	RetainMinSeconds int64 `json:"retain_min_seconds,omitzero"` // its --retain-min
}

// Window is the length of the cell's windows.
func (s Status) Window() time.Duration { return time.Duration(s.WindowSeconds) * time.Second }
