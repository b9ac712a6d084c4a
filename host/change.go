package host

import (
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/tracker"
)

type (
	// Name identifies a sandbox: its Tenant and Sandbox.
	Name = tracker.Name
	// Size is what a sandbox is charged for while it runs: its VCPUMilli and MemoryMiB.
	Size = tracker.Size
	// Step is a kind of Change.
	Step = tracker.Step
	// Change is something that has happened to a sandbox. It has these fields:
	//
	//	Name                         // Tenant and Sandbox
	//	Step       Step
	//	At         time.Time         // when it happened
	//	ID         string            // needed with Meters; unique among all the changes that the Name ever has
	//	Uptime     event.Uptime      // optional; see Now
	//	Size                         // VCPUMilli and MemoryMiB, on a take or resize
	//	Sizes      map[string]int64  // up to 8 more sizes, such as GPUs, which are multiplied by time too
	//	Dimensions map[string]string // up to 8 strings to bill by, such as a region
	//	Meters     map[string]int64  // amounts used since they were last reported
	//	Labels     map[string]string
	//
	// On a take or resize, Sizes and Dimensions each replace the earlier set whole. A nil map keeps that set, and an
	// empty map clears it. A Start keeps nothing. A change with Meters needs Dimensions, and an empty map says that it has none.
	//
	// The Name and the ID, or else the Name, Step and At, identify a change, so it is saved once however often it is given. A daemon can
	// keep a change as JSON. Call its Check method first, which refuses a change that could not be recorded.
	Change = tracker.Change
)

// The steps of a sandbox's life on one host.
const (
	Start     = tracker.Start     // it was created, with a Size
	Adopt     = tracker.Adopt     // it arrived from another host, with a Size
	Wake      = tracker.Wake      // it was resumed, here or from elsewhere, with a Size
	Resize    = tracker.Resize    // it has a new Size
	Meter     = tracker.Meter     // it has only Meters to report
	Hibernate = tracker.Hibernate // it was paused
	End       = tracker.End       // it was destroyed, died, or left for another host
)

// Now returns the present time for a change's At, and the machine's uptime for its Uptime. With both, any copy of
// the journal dates the change rightly, even if the wall clock was wrong and that copy never saw the wrong clock.
func Now() (time.Time, event.Uptime) {
	now := tracker.ReadClocks()
	return now.Time.Std(), now.Uptime
}
