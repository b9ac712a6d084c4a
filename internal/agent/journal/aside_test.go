package journal

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
)

// adoptFor runs an adopter on the journal's own disk, and kills it. The next start is the host's.
func (a *away) adoptFor(d time.Duration, each func()) {
	host := a.options.Host
	a.options.Host = ""
	a.reboot(0)
	a.must(a.settle())
	for end := a.truth.Add(d); a.truth < end; a.wait(time.Second) {
		each()
		a.do(a.NextMark(a.now))
	}
	a.disk.Kill()
	a.options.Host = host
}

// The clock steps forward after the adopter's last look. So it cannot have shown a time from well before that.
func TestP9AnAdoptersLooksSayWhenTheClockStepped(t *testing.T) {
	a := newAway(t, 1)
	a.reboot(0)
	a.must(a.settle())
	a.adoptFor(time.Minute, func() {})
	happened := a.truth.Add(-20 * time.Second)
	a.now.Wall = a.truth.Add(25 * time.Second)
	a.reopen()
	a.must(a.settle())
	a.save(dated(about(event.Claim, "sb"), happened))
	a.wantLastBilledAt(happened)
}

// The adopter's clock is wrong for a while. That dates a caller's time only if its machine is the host's.
func TestP9AnAdoptersWrongClockCountsOnlyInABootOfTheHosts(t *testing.T) {
	for _, sameMachine := range []bool{true, false} {
		a := newAway(t, 1)
		a.keepUp(time.Hour)
		a.NoteAlive(a.now)
		a.adoptFor(30*time.Second, func() { a.now.Wall = a.truth.Add(-2 * time.Minute) })
		happened, read := a.truth.Add(-10*time.Second), a.now.Wall.Add(-10*time.Second)
		if a.now.Wall = a.truth; !sameMachine {
			a.options.BootID, happened = "another", read
		}
		a.reopen()
		a.must(a.settle())
		a.save(dated(about(event.Claim, "sb"), read))
		a.wantLastBilledAt(happened)
	}
}
