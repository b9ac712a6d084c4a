package cell

import (
	"errors"
	"fmt"
)

// Code is the kind of an Error. It is part of the HTTP API.
type Code string

// The codes of both servers, with their HTTP status.
const (
	Invalid        Code = "invalid"         // 400
	BadCursor      Code = "bad_cursor"      // 400
	Forbidden      Code = "forbidden"       // 403
	NotFound       Code = "not_found"       // 404
	Conflict       Code = "conflict"        // 409
	Taken          Code = "taken"           // 409; the sandbox runs under another tracker
	IDConflict     Code = "id_conflict"     // 409
	NoGrant        Code = "no_grant"        // 409
	Level          Code = "level"           // 409: the request needs a higher level of the cell, or of the reader
	TrackerFenced  Code = "fenced"          // 409: a later tracker has taken over the host
	CursorExpired  Code = "cursor_expired"  // 410
	CursorDiverged Code = "cursor_diverged" // 410: beyond the log that a recovered cell kept
	Resealed       Code = "resealed"        // 410: a recovered cell cannot give the window's first manifest
	Sealed         Code = "sealed"          // 410
	TooLarge       Code = "too_large"       // 413
	BadEncoding    Code = "bad_encoding"    // 415
	Internal       Code = "internal"        // 500
	Unavailable    Code = "unavailable"     // 503: try again, here or on another replica
	NotEnrolled    Code = "not_enrolled"    // 503
	NotLanded      Code = "not_landed"      // 504: no refusal, since the events are written and may yet land
	JournalFull    Code = "journal_full"    // 507
)

// Error is a refusal by an agent or a replica.
type Error struct {
	Code    Code   `json:"code"`
	Message string `json:"message"`
	// With NoGrant: the events that lack a grant, counted from 1, and their tenants. Each has at most 1,000.
	Events  []int    `json:"events,omitempty"`
	Tenants []string `json:"tenants,omitempty"`
	// From a tracker in an agent: the changes of the request that were refused, counted from 1.
	Changes []int `json:"changes,omitempty"`
}

func (e *Error) Error() string { return e.Message }

// Errorf returns an *Error.
func Errorf(code Code, format string, args ...any) error {
	return &Error{Code: code, Message: fmt.Sprintf(format, args...)}
}

// CodeOf returns the code of the *Error in err's chain, or "" if there is none.
func CodeOf(err error) Code {
	if e, ok := errors.AsType[*Error](err); ok {
		return e.Code
	}
	return ""
}
