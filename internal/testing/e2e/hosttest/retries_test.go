package hosttest

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
)

// A meter is billed, and its daemon never hears that it was saved. The cell is recovered from a survivor that lacks the meter,
// and the host's disk is destroyed too. The retry goes to the host's new journal, and is billed again. The bill must say so.
func TestP7ARetryOfABilledMeterThatARecoveryLacksIsListed(t *testing.T) {
	l := newLab(t)
	b := l.startBilling()
	h := l.newHost("h")
	b.waitClosed(h.save(1))
	l.replicas[0].end(syscall.SIGTERM)
	name, at := l.history.name(1), event.TimeOf(time.Now())
	meter := fmt.Appendf(nil, `{"id":"%d","type":"usage","tenant":"metered","sandbox":"%[1]d","time":"%v","values":{"tokens":7}}`, name, at)
	giveMeter := func(to *host) (landsAt event.Time) {
		l.eventually("the meter saved", func() bool {
			saved, err := to.agent.Append(l.ctx, meter, 0)
			if err == nil {
				landsAt = saved[0].Time
			}
			return err == nil
		})
		return landsAt
	}
	b.waitClosed(giveMeter(h).Add(time.Second))
	h.end(syscall.SIGKILL)

	l.recoverFromFirst()
	l.declareLost("h", 1)
	l.eventually("the recovery confirmed", func() bool {
		return l.start("cell", "recover", "--store", l.store, "--replica", l.addrs[0], "--confirm", "--no-bills").wait() == nil
	})
	next := l.newHost("h")
	giveMeter(next)
	b.waitClosed(next.save(1).Add(2 * time.Second))

	rows := b.start("bills", "--db", b.db, "--tenant", "metered", "--json")
	l.check(rows.wait())
	if got := strings.Count(rows.output.String(), `"tokens"`); got != 2 {
		t.Fatalf("the meter is in %d rows:\n%s", got, &rows.output)
	}
	listed := b.start("bills", "--db", b.db, "--unresolved")
	l.check(listed.wait())
	if want := fmt.Sprintf(",%v,maybe_billed,metered,%d,", at.Window(time.Second), name); !strings.Contains(listed.output.String(), want) {
		t.Errorf("no entry has %q:\n%s", want, &listed.output)
	}
}
