package ledger

import "bytes"

// KeptPrefix begins the journal id of an epoch that a recovery enrols for the events that it has kept.
// The text is stored in entries and checkpoints.
const KeptPrefix = "salvage "

// IsDebt reports whether p is an epoch that no journal has. A debt only holds the watermark for
// the missing events of another epoch.
func (p *Producer) IsDebt() bool { return p.Closed && len(p.Enrolled.JournalId) == 0 }

// AwaitsKept reports whether p was enrolled for events that a recovery kept from a lost epoch. p may be nil.
func (p *Producer) AwaitsKept() bool {
	return p != nil && p.Closed && bytes.HasPrefix(p.Enrolled.JournalId, []byte(KeptPrefix))
}
