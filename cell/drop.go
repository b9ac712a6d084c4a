package cell

import "github.com/larchpoint/plimsoll/event"

// Drop says that the leader removed a silent producer whose appends return only once they have landed. A drop is no loss:
// the producer had confirmed no event after LandedSeq. From is its last bound, and To is the time of the drop. Usage that
// the host had not confirmed is billed as an adjustment if the host returns, and otherwise never.
type Drop struct {
	event.Producer
	LandedSeq event.Seq  `json:"landed_seq"`
	From      event.Time `json:"from"`
	To        event.Time `json:"to"`
}
