package cell

import "github.com/larchpoint/plimsoll/event"

// ReaderStatus is an item of GET /v1/readers: a registered reader, and how far behind it is.
type ReaderStatus struct {
	Reader
	// Level is the highest level that the reader stated when it last registered.
	Level int `json:"level,omitzero"`
	// CursorTime is about when the events at the cursor landed.
	CursorTime event.Time `json:"cursor_time"`
	// ClosedThrough is the end of its last closed window, if it has told the cell.
	ClosedThrough event.Time `json:"closed_through,omitzero"`
	// SaidAt is when it last registered.
	SaidAt event.Time `json:"said_at,omitzero"`
	// Running says that it has registered in the last 10 s. If it is behind, it waits for something else.
	Running bool `json:"running,omitzero"`
	// BehindSeconds is how far the watermark has gone past the end of the first window that it has not
	// closed. It is zero for a biller that has closed every sealed window, however long windows are.
	BehindSeconds float64 `json:"behind_seconds"`
	// PinsRetention says that the reader is behind, and that entries are kept only for such readers.
	PinsRetention bool `json:"pins_retention"`
}

// ArchiveOwner owns an archiver's position, and so keeps it apart from that of a biller with the same certificate.
const ArchiveOwner = "archive"
