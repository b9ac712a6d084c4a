package clock

import "time"

// Beat lets the timers of a process fire together. Waking an idle process costs more than most of its periodic work does.
type Beat struct{ origin time.Time }

// NewBeat returns a Beat whose periods count from now.
func NewBeat() Beat { return Beat{time.Now()} }

// Until returns the time to the end of the present period, which is above zero and at most period.
func (b Beat) Until(period time.Duration) time.Duration { return period - time.Since(b.origin)%period }
