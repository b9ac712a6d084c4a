package host

import (
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/trackerid"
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
	//	ID         string            // optional; tells a meter from an equal one of the same time
	//	Uptime     event.Uptime      // optional; see Now
	//	Size                         // VCPUMilli and MemoryMiB, on a take or resize
	//	Sizes      map[string]int64  // up to 8 more sizes, such as GPUs, which are multiplied by time too
	//	Dimensions map[string]string // up to 8 strings to bill by, such as a region
	//	Meters     map[string]int64  // amounts used since they were last reported
	//	Labels     map[string]string
	//
	// On a take or resize, Sizes and Dimensions each replace the earlier set whole. A nil map keeps that set, and an
	// empty map clears it. A Start keeps nothing. Meters get the sandbox's dimensions, unless their change has its own.
	//
	// The Name, Step, At, Uptime, amounts and ID identify a change, so it is saved once however often it is given. A daemon can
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

// lastNow is the last result of Now.
var lastNow struct {
	sync.Mutex
	time event.Time
}

// Now returns the present time for a change's At, and the machine's uptime for its Uptime. With both, any copy of
// the journal dates the change rightly, even if the wall clock was wrong and that copy never saw the wrong clock.
//
// No two calls give the same result, even in different processes, so equal meters that Now has dated all count.
func Now() (time.Time, event.Uptime) {
	const maxReadings = 1000 // a test's clock may stand still
	lastNow.Lock()
	defer lastNow.Unlock()
	now := tracker.ReadClocks()
	// A time in whole milliseconds would pass for a coarse one.
	for readings := 1; (now.Time == lastNow.time || now.Time.Std().Nanosecond()%int(time.Millisecond) == 0) && readings < maxReadings; readings++ {
		now = tracker.ReadClocks()
	}
	lastNow.time = now.Time
	now.Uptime.Elapsed -= ((now.Uptime.Elapsed-ownResidue())%residues + residues) % residues
	if now.Uptime.Elapsed%trackerid.RoundUptime == 0 { // that would pass for a rounded uptime
		now.Uptime.Elapsed -= residues
	}
	return now.Time.Std(), now.Uptime
}

const residues = trackerid.UptimeResidues

// ownResidue is the remainder to which this process rounds its uptimes down, by some microseconds. Two processes can read
// the very same nanosecond. The namespace counts because two containers can have the same process id.
// The factors keep the remainders of near ids further apart than a float can alter them.
var ownResidue = sync.OnceValue(func() time.Duration {
	var namespace syscall.Stat_t
	_ = syscall.Stat("/proc/self/ns/pid", &namespace) // without /proc there is only the process id to go by
	return time.Duration((19617*uint64(os.Getpid()) + 7919*namespace.Ino) % residues)
})
