// Package inventory keeps the list of a host's running sandboxes across restarts and reboots.
//
// Package running has the table. A List feeds that table the journal's synced events, stores it, and records when the
// machine was last known to be up, so that a reboot ends the sandboxes that were running.
//
// # Invariants
//
//  1. The table shows only events that are synced. EndOf also counts those that wait for a sync.
//  2. The file reaches some place in the history, and Load replays the events and reboots after that place. If some of
//     those events are gone, the list says that it is incomplete.
//  3. What a replay needs to know of a reboot is durable before any later event is. The caller ensures that with SecureReplay.
package inventory

import (
	"github.com/larchpoint/plimsoll/internal/agent/journal/retryid"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
)

// moment is a time that may still have to be shifted with a spell.
type moment = running.Moment

// place is a position in the journal's whole history.
type place = retryid.Position

// Sandbox is one that is running on the journal's host.
type Sandbox = running.Sandbox
