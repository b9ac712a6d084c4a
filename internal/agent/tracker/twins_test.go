package tracker

import (
	"testing"
	"time"
)

func TestBug2237WithNoObjectOnlyTheSameUptimeShowsARepeat(t *testing.T) {
	var twins Twins
	admit := func(uptime time.Duration, want bool) (forget func()) {
		t.Helper()
		c := Change{Step: Meter, At: time.Unix(1, 0), Meters: map[string]int64{"calls": 1}}
		c.Uptime.Elapsed = uptime
		forget, err := twins.Admit(&c, nil)
		if (err == nil) != want {
			t.Fatalf("the uptime %d got %v", uptime, err)
		}
		return forget
	}
	admit(1, true)
	forget := admit(1, true)
	admit(2, true)()
	admit(10, false)
	forget()
	admit(10, true)
	admit(1, false)
}
