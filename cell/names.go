package cell

import "github.com/larchpoint/plimsoll/event"

// Seqs is some of one producer's events.
type Seqs struct {
	event.Producer
	// Ends are ranges in order, each as the seq before its first event and the seq of its last.
	Ends []uint64 `json:"ends"`
}

// NamesRequest asks what some events that have landed are called. An event's name outlasts its
// epoch and seq, which a fork or `cell recover` can change.
type NamesRequest struct {
	Life   uint64 `json:"life,string"` // of the cursors with which they were read
	Events []Seqs `json:"events"`
}

// Names is the reply: an opaque set, for a biller to keep with the windows that it closes.
type Names struct {
	Names []byte `json:"names"`
	// Hosts says whose each run of those names is, and an epoch in which it landed them.
	Hosts map[uint64]event.Producer `json:"hosts,omitzero"`
}

// BilledRun says whose a run is.
type BilledRun struct {
	Run  uint64 `json:"run,string"`
	Host string `json:"host"`
	// Epoch is one in which it landed an event.
	Epoch event.Epoch `json:"epoch"`
	// Since is a time before which it had an event.
	Since event.Time `json:"since"`
}

// Bills is a part of what a biller had billed, for a recovered cell.
type Bills struct {
	Names []byte `json:"names"`
	// From is the start of the first window from which the record is unbroken.
	From event.Time `json:"from"`
	// LandedBefore, if set, says that these events are of windows which are closed for only some
	// tenants. Each was billed if its tenant is closed up to this time.
	LandedBefore event.Time `json:"landed_before,omitzero"`
	// Held is some of the tenants that are not closed up to Before, and how far each is.
	Held map[string]event.Time `json:"held,omitzero"`
	// Earlier, if set, numbers a group of parts whose events are of a life before the last. Each was
	// billed unless one of those parts has its tenant in Except.
	Earlier uint32   `json:"earlier,omitzero"`
	Except  []string `json:"except,omitzero"`
	// Runs is some of the runs that the record has.
	Runs []BilledRun `json:"runs,omitzero"`
	// Digests is what the last windows to be closed for every tenant were billed with, by their starts.
	Digests map[event.Time]event.Digest `json:"digests,omitzero"`
	// Before is the end of the last window that was closed for any tenant. Only the last part has it.
	Before event.Time `json:"before,omitzero"`
	// IncompleteFrom, if set, is the last window's complete_through, which is before its end. Only the last part has it.
	IncompleteFrom event.Time `json:"incomplete_from,omitzero"`
	// LateThrough is a time from which no window had late events of the cell, nor is owed any. If the last window is incomplete, it is
	// just after Before. Only the last part has it, and only from FourthLevel.
	LateThrough event.Time `json:"late_through,omitzero"`
	// Level stands in place of the rest. It is the highest level at which the biller has read the cell.
	Level int `json:"level,omitzero"`
	// Word stands in place of the rest, for a biller that keeps no record.
	Word *Word `json:"word,omitzero"`
}

// Word says that none of a producer's events after a seq was billed.
type Word struct {
	event.Producer
	Ticket  uint32    `json:"ticket"` // as the journal that asks gave it
	Through event.Seq `json:"through"`
}
