package cell

import "github.com/larchpoint/plimsoll/event"

// Windows is a page of the windows that have events or losses, in order. The sealed ones come first.
type Windows struct {
	Windows []Manifest `json:"windows"`
	// Watermark is the cell's. A window that ends by then and is not listed is sealed and empty.
	Watermark event.Time `json:"watermark"`
	// Resealed, if set, is the start of the first resealed window in the page's range. It may be empty, and so not listed.
	Resealed event.Time `json:"resealed,omitzero"`
	// Next, if set, is the time from which to ask for the rest.
	Next event.Time `json:"next,omitzero"`
}
