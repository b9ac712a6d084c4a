// Package stamp decides the time of each event that a journal saves.
//
// A Timekeeper says what time it is, and whether the cell has checked that time. Clocks records what the host's
// wall clock has shown in each boot (its walls), and the stretches in which the journal stamped events by an
// unchecked clock (its spells). Clocks.Date picks the clock that gave an event's time, and Clocks.Place corrects the
// event by that clock's error. Once the time is known, Clocks.ChooseShifts works out the error of each spell, and the
// journal rewrites the spell's events with Spell.Apply.
//
// The package writes only the files spells and spare. It holds no goroutine, lock or clock.
//
// # Invariants
//
//  1. Nothing is promised by a Reading that is Unchecked, or while a spell is Pending.
//  2. A spell is durable before a record or a hold names it. The caller ensures that with Clocks.Secure.
//  3. A spell's shift never changes once it is stored, and starts from an event's first time. So a crash during a
//     rewrite shifts no event twice.
//  4. A wall clock that proves to be within the skew of the true time keeps its readings.
//  5. If another clock can have given a caller's time, and would put the event elsewhere, the event is marked as
//     guessed. The file unsure.go has that rule.
package stamp

import (
	"github.com/larchpoint/plimsoll/internal/agent/journal/retryid"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
)

// moment is a time that may still have to be shifted with a spell.
type moment = running.Moment

// place is a position in the journal's whole history.
type place = retryid.Position
