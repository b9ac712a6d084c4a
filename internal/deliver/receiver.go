// Package deliver is the core of `plimsoll deliver`, which sends the stream of closed bills to a receiver.
// Courier orders the steps, package service runs it, and each kind of receiver has a package of its own.
package deliver

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/deliver/state"
)

// Receiver is where bills go. Its methods are called from one goroutine.
//
// The Courier calls SendRows and then Commit for each page. After an error from either, it pauses and
// starts again at SendRows. A row can be given again at any later time, with the same ID and content.
type Receiver interface {
	// SendRows returns nil once each row is either taken or named in a Refusal. There may be no rows.
	// The Courier keeps refused rows and offers them again later, so they can follow their tenant's newer rows.
	SendRows(ctx context.Context, rows []bills.Row) ([]Refusal, error)
	// Commit sends the markers, if there are any, and returns nil once the receiver has the rows and
	// markers for good. Only a PlaceKeeper uses place. Any other may return a RefusedMarkers.
	Commit(ctx context.Context, markers []Marker, place string) error
	Close() error
}

// PlaceKeeper is a Receiver that saves the place atomically with the rows and markers.
type PlaceKeeper interface {
	// Resume abandons whatever was not committed, and returns the place of the last Commit that took
	// effect, or "" if there is none. It is called before the first SendRows, and after each error.
	Resume(ctx context.Context) (place string, err error)
}

// Shared is a PlaceKeeper to which other deliveries may send too.
type Shared interface {
	PlaceKeeper
	// OtherPlaces returns their places by their names, as the last Resume found them.
	OtherPlaces() map[string]string
}

// Replaceable is a PlaceKeeper whose place can outlive the topic that has the rows.
type Replaceable interface {
	// Destination returns an id that a new topic of the same name would not have, or "" if there is no such id.
	Destination() string
}

// Rewinder is a Receiver that remembers the rows it was given.
type Rewinder interface {
	// Rewind says that the stream begins again, and that some of those rows may no longer be in it.
	Rewind(ctx context.Context) error
}

// Doubter is a Receiver that would charge again for a row that it does not remember.
type Doubter interface {
	// Doubt says that the state may have gone back with the billing database. The same setback may be given again.
	// It reports whether the receiver stops for that, or has already had a person's answer.
	Doubt(ctx context.Context, setback bills.Setback) (stops bool, err error)
}

// Tender is a Receiver with work of its own, such as checking what it has sent.
type Tender interface {
	// Tend is called after each page, and about once a second while there is none.
	Tend(ctx context.Context) error
}

// Options are what every kind of receiver is opened with.
type Options struct {
	State   *state.Store
	Secret  string    // from --secret-file or $PLIMSOLL_SECRET, without surrounding space; "" if there is none
	DryRun  io.Writer // if not nil, print here and send nothing; State is then a temporary copy
	Log     *slog.Logger
	Metrics prometheus.Registerer
}

// Refusal says why a receiver will not take a row until a person changes something.
type Refusal struct {
	ID     string // the row's
	Code   string // such as "http_422"
	Detail string // a sentence, with no secret in it
}

// Marker says that a window is closed, and follows the window's rows.
type Marker struct {
	bills.Window
	// Refused counts the window's rows that the receiver has refused. If it is not 0, a second
	// marker with 0 follows once the receiver has taken them all.
	Refused  int    `json:"refused"`
	IDPrefix string `json:"-"`
}

// RefusedMarkers is the error of a Commit that succeeded for all but some markers. It has the
// reasons by the windows' starts. The Courier offers those markers again later.
type RefusedMarkers map[event.Time]string

func (r RefusedMarkers) Error() string { return fmt.Sprintf("the receiver refused %d markers", len(r)) }

// ErrTooSlow is wrapped by an error of a Receiver that could not take a page in time. The Courier then tries a smaller page.
var ErrTooSlow = errors.New("the page was not taken in time")

// ErrRefusesAll is wrapped by an error of SendRows when the receiver refuses whatever it is sent, so
// that the rows cannot be blamed. The Courier then reads the page again, in case there are more rows to try.
var ErrRefusesAll = errors.New("the receiver refuses every request")

// HaltError stops a delivery until a person restarts it.
type HaltError struct{ Err error }

func (e *HaltError) Error() string { return e.Err.Error() }
func (e *HaltError) Unwrap() error { return e.Err }

// Halt marks an error that trying again cannot mend.
func Halt(err error) error { return &HaltError{err} }

// BusyError is a failure that says how long to pause.
type BusyError struct {
	Err        error
	Pause      time.Duration // the least that the receiver has asked for
	Progressed bool          // the receiver answered for a part of the page first, so the pause need not grow
}

func (e *BusyError) Error() string { return e.Err.Error() }
func (e *BusyError) Unwrap() error { return e.Err }
