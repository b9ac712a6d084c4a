package producer

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/sys/link"
)

// What a zero Config field means.
const (
	DefaultGrace   = 250 * time.Millisecond
	DefaultMaxSkew = 5 * time.Second
	DefaultKeep    = 24 * time.Hour
)

// Config describes one host. Host, Dir, Replicas and Net are required.
type Config struct {
	Host      string
	Dir       string
	Cell      string // as in host.Options
	Replicas  []string
	Grace     time.Duration // negative for none
	MaxSkew   time.Duration
	Keep      time.Duration // negative for none
	MaxBytes  int64         // zero for no limit but the disk's
	MaxLate   time.Duration
	LocalIDs  bool
	Rejoin    bool
	Grants    bool
	GrantIdle time.Duration
	// Ack, AckTimeout and FenceAfter are as in host.Options.
	Ack                    Ack
	AckTimeout, FenceAfter time.Duration
	// WitnessDirs are places that are not restored with Dir, such as disk.WitnessDirs gives.
	WitnessDirs   []string
	WitnessPlaces journal.WitnessPlaces

	Net   *link.Net
	Clock clock.Clock
	FS    disk.FS
	Log   *slog.Logger
	// OnLanded is called, one call at a time, when more events have landed. It must not block.
	OnLanded func(event.Epoch, event.Seq)
	// OnBounds is given the highest bound that was sent, and the landed one, after each message. It must not block.
	OnBounds func(sent, landed event.Time)

	fenceReason string        // an adopter's
	welcomeWait time.Duration // replaces firstWelcomeWait in tests
}

func (c *Config) complete() error {
	switch {
	case c.Dir == "":
		return errors.New("a journal directory is required")
	case len(c.Replicas) == 0:
		return errors.New("the address of at least one replica is required")
	case c.MaxSkew < 0 || c.MaxBytes < 0:
		return errors.New("the maximum skew and the byte budget must not be negative")
	case c.GrantIdle < 0:
		return errors.New("the time that an idle grant is kept must not be negative")
	case c.MaxLate != 0 && c.MaxLate < journal.MinMaxLate:
		return fmt.Errorf("ids must be remembered for at least %v, not %v", journal.MinMaxLate, c.MaxLate)
	}
	if err := c.completeAck(); err != nil {
		return err
	}
	if err := disk.CheckOutside(c.Dir, c.WitnessDirs); err != nil {
		return err
	}
	for _, addr := range c.Replicas {
		if err := c.Net.Allow(addr); err != nil {
			return err
		}
	}
	c.Grace = max(cmp.Or(c.Grace, DefaultGrace), 0)
	c.Keep = max(cmp.Or(c.Keep, DefaultKeep), 0)
	c.MaxLate = cmp.Or(c.MaxLate, journal.DefaultMaxLate)
	c.MaxSkew = cmp.Or(c.MaxSkew, DefaultMaxSkew)
	c.Clock = cmp.Or[clock.Clock](c.Clock, clock.System{})
	c.FS = cmp.Or[disk.FS](c.FS, disk.OS{})
	c.Log = cmp.Or(c.Log, slog.New(slog.DiscardHandler))
	return nil
}

type (
	// Saved is a result of Append.
	Saved = journal.Saved
	// Found is a result of Lookup.
	Found = journal.Found
	// Hold is the result of Producer.Hold.
	Hold = journal.Hold
	// Running is the result of Producer.Running.
	Running = journal.Running
	// Sandbox is one of those.
	Sandbox = journal.Sandbox
)

// Status is a host's view of itself.
type Status struct {
	Host      string      `json:"host"`
	Epoch     event.Epoch `json:"epoch"` // zero until enrolled
	SavedSeq  event.Seq   `json:"saved_seq"`
	LandedSeq event.Seq   `json:"landed_seq"`
	Bound     event.Time  `json:"bound"` // the landed bound
	Connected bool        `json:"connected"`
	Boot      event.Boot  `json:"boot"`  // the stretch in which the host is running now
	Level     int         `json:"level"` // the cell's, as far as this journal has learned it
	Ack       Ack         `json:"ack"`   // the present epoch's mode, which follows Config.Ack once a new epoch has enrolled

	Sealed     bool           `json:"sealed"`
	Left       bool           `json:"left"` // sealed, landed and out of the minimum
	ClockFault bool           `json:"clock_fault"`
	Holds      int            `json:"holds"`
	Grants     int            `json:"grants,omitzero"` // of tenants, held or asked for
	Bytes      int64          `json:"bytes"`
	Counts     journal.Counts `json:"counts"`
	// IDHorizonSeconds is how far back every id is remembered. IDsShortened says that this is less than MaxLate.
	IDHorizonSeconds int64  `json:"id_horizon_seconds"`
	IDsShortened     bool   `json:"ids_shortened"`
	Refusal          string `json:"refusal,omitzero"` // why appends are refused
	Detail           string `json:"detail,omitzero"`  // why shipping is held up
}
