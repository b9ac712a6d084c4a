package hosttest

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// A disk returns after its epoch was declared lost in a recovered cell, which lacks events that the
// earlier life had billed.
func TestP7ALostDiskGivesARecoveredCellNothingThatWasBilled(t *testing.T) {
	for _, forgetful := range []bool{false, true} {
		t.Run(fmt.Sprint("forgetful=", forgetful), func(t *testing.T) {
			l := newLab(t)
			h := l.newHost("h")
			l.waitPast(h.save(10))
			l.replicas[0].end(syscall.SIGTERM)
			l.unload() // so that the events' numbers are known
			from := l.history.name(0)
			l.waitPast(h.save(100).Add(2 * time.Second))
			to := l.history.name(0)
			h.goAway(20)
			l.declareLost("h", 1)
			l.waitPast(l.steady[0].save(1).Add(2 * time.Second))
			if forgetful {
				h.forgetProgress()
			}
			before := l.recoverFromFirst()
			l.declareLost("h", 1)
			l.run("cell", "recover", "--store", l.store, "--replica", l.addrs[0], "--confirm")
			l.follow()
			l.waitPast(before.mark)

			// The journal cannot know whether its last events were billed, and the cell was given no bills.
			adopt := []string{"host", "adopt", "--from", h.dir, "--store", l.store}
			l.answer(adopt, 111)
			l.refused("declare-lost h --epoch ", adopt...) // the billed events are missing from their resealed windows
			debt := int(testkit.Must(l.client.Hosts(l.ctx))[1].Epoch)
			l.refused(fmt.Sprint("declare-lost h --epoch ", debt), adopt...)
			l.declareLost("h", debt)
			l.history.excuse(from, to)
			l.finish()
			l.wantNotLandedAgain(before, from, to)
		})
	}
}

// The same, with the biller's record: what was never sent lands after all, and no second loss is needed.
func TestP7ARecoveryWithTheBillsLandsWhatWasNotBilled(t *testing.T) {
	l := newLab(t)
	db := filepath.Join(l.dir, "bills.db")
	biller := l.start("tally", "--store", l.store, "--db", db)
	h := l.newHost("h")
	l.waitPast(h.save(10).Add(2 * time.Second))
	l.replicas[0].end(syscall.SIGTERM)
	l.unload() // so that the events' numbers are known
	from := l.history.name(0)
	l.waitPast(h.save(100).Add(2 * time.Second))
	to := l.history.name(0)
	unsent := h.goAway(20)
	l.declareLost("h", 1)
	l.eventually("their windows close", func() bool {
		return l.start("bills", "--db", db, "--to", unsent.Add(2*time.Second).Window(time.Second).String()).wait() == nil
	})
	biller.end(syscall.SIGTERM)
	l.waitPast(l.steady[0].save(1))
	h.forgetProgress()
	before := l.recoverFromFirst()
	for range 2 {
		l.run("cell", "recover", "--store", l.store, "--replica", l.addrs[0], "--bills", db)
	}
	l.declareLost("h", 1)
	l.run("cell", "recover", "--store", l.store, "--replica", l.addrs[0], "--confirm")
	l.follow()
	l.waitPast(before.mark)

	for range 2 {
		l.refused("keep its disk: 100 of its events", "host", "adopt", "--from", h.dir, "--store", l.store)
	}
	l.refused("keep its disk: 100 of its events", "host", "retire", "h", "--store", l.store)
	dump := l.start("journal", "dump", "--dir", h.dir)
	l.check(dump.wait())
	if n := strings.Count(dump.output.String(), `"epoch":1,`); n != 100 {
		t.Errorf("the dump has %d of those events", n)
	}
	l.history.excuse(from, to)
	l.finish()
	l.wantNotLandedAgain(before, from, to)
}

// The survivor has forgotten the loss, and the host is back before the operator has repeated it.
func TestP7AHostThatReturnsToAForgottenLossLandsNothingInClosedWindows(t *testing.T) {
	l := newLab(t)
	h := l.newHost("h")
	l.waitPast(h.save(10))
	l.replicas[0].end(syscall.SIGTERM)
	h.goAway(20)
	l.declareLost("h", 1)
	l.waitPast(l.steady[0].save(1).Add(2 * time.Second))
	before := l.recoverFromFirst()

	adopt := []string{"host", "adopt", "--from", h.dir, "--store", l.store}
	l.refused("--confirm", append(adopt, "--timeout", "5s")...)
	l.declareLost("h", 1)
	l.run("cell", "recover", "--store", l.store, "--replica", l.addrs[0], "--confirm")
	l.follow()
	l.waitPast(before.mark)
	l.answer(adopt, 11)
	l.run(adopt...)
	l.finish()
	l.history.unfollow()
	for start, was := range before.windows {
		if is := l.history.windows[start]; is.Events != was.Events {
			t.Errorf("a closed window was %+v and is %+v", was, is)
		}
	}
}

// answer runs an adoption until it asks how far its epoch was billed, and says.
func (l *lab) answer(adopt []string, through int) {
	l.Helper()
	p := l.start(append(adopt, "--timeout", "5s")...)
	_ = p.wait() // it cannot finish
	l.giveWord(p, 1, through)
}

// giveWord waits for a process to ask how far an epoch was billed, and says.
func (l *lab) giveWord(p *process, epoch, through int) {
	l.Helper()
	var asked []string
	l.eventually("the question", func() bool {
		asked = regexp.MustCompile(fmt.Sprintf(`--billed (h/%d/\d+/)SEQ`, epoch)).FindStringSubmatch(p.output.String())
		return asked != nil
	})
	l.run("cell", "recover", "--store", l.store, "--replica", l.addrs[0], "--billed", fmt.Sprint(asked[1], through))
}

// forgetProgress removes the journal's record of what has landed.
func (h *host) forgetProgress() { h.check(os.Remove(filepath.Join(h.dir, "mark"))) }

// The survivor knows only the epoch that has retired, and the disk has events of the next.
func TestBug2431RetireCallsNoDiskSafeToWipeDuringARecovery(t *testing.T) {
	l := newLab(t)
	h := l.newHost("h")
	l.run("host", "retire", "--force", "h", "--store", l.store)
	h.end(syscall.SIGTERM)
	l.waitPast(l.steady[0].save(1).Add(2 * time.Second))
	l.replicas[0].end(syscall.SIGTERM)
	l.waitPast(h.up(l.store, "--rejoin").save(1))
	h.end(syscall.SIGTERM)
	l.recoverFromFirst()
	l.refused("is being recovered", "host", "retire", "--force", "h", "--store", l.addrs[0])
}

// The survivor never heard of either epoch, and the watermark has passed both when the host returns.
func TestP7AForgottenHostThatReturnsAfterTheConfirmationIsNotBilledAgain(t *testing.T) {
	l := newLab(t)
	l.waitPast(l.steady[0].save(1))
	l.replicas[0].end(syscall.SIGTERM)
	l.unload() // so that the events' numbers are known
	from, h := l.history.name(0), l.newHost("h")
	l.run("host", "retire", "--force", "h", "--store", l.store)
	h.end(syscall.SIGTERM)
	l.waitPast(h.up(l.store, "--rejoin").save(100).Add(2 * time.Second))
	h.end(syscall.SIGTERM)
	to := l.history.name(0)
	before := l.recoverFromFirst()
	l.run("cell", "recover", "--store", l.store, "--replica", l.addrs[0], "--confirm")
	l.follow()
	l.waitPast(before.mark.Add(time.Second))
	h.up(l.store)
	for epoch := 1; epoch <= 2; epoch++ { // they were seen to land, which does not show that they were billed
		l.giveWord(h.process, epoch, to-from)
	}
	l.wantStates("h", "live, live, live")
	l.declareLost("h", 1)
	l.declareLost("h", 2)
	l.history.excuse(from, to)
	l.finish()
	l.wantNotLandedAgain(before, from, to)
}

func (l *lab) wantNotLandedAgain(before seen, from, to int) {
	l.history.unfollow()
	for n := from; n < to; n++ {
		if again, twice := l.history.landed[n]; twice {
			l.Fatalf("event %d was billed as %+v, and landed again as %+v", n, before.landed[n], again)
		}
	}
}
