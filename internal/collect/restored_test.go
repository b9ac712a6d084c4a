package collect_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/host"
	"github.com/larchpoint/plimsoll/host/memjournal"
	"github.com/larchpoint/plimsoll/internal/collect/cgroups"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func (m *machine) wantLeftOut(count float64, name string) {
	m.Helper()
	named := false
	for line := range strings.Lines(m.log.String()) {
		named = named || (strings.Contains(line, "may have been billed already") || strings.Contains(line, "no longer has every id")) && strings.Contains(line, name)
	}
	if got := m.metric("refused_total"); got != count || named != (count > 0) {
		m.Errorf("%v sandboxes are counted as left out, want %v, and the log is %s", got, count, &m.log)
	}
}

// expireIDs waits until a busy journal has forgotten every meter.
func (m *machine) expireIDs() { m.forgetIDsIn(30 * time.Hour) }

// forgetIDsIn can be given as little as ten minutes, for a journal whose ids are short of room.
func (m *machine) forgetIDsIn(wait time.Duration) {
	m.sleep(wait)
	m.set(func() { m.expiries = append(m.expiries, event.TimeOf(time.Now())) })
}

// forgetful stands for a busy journal, since one in memory forgets no id. A meter from after an expiry gets an
// id that no earlier one had. An earlier meter that comes again is a duplicate, where a busy journal would refuse it.
// One that needs the ids from before an expiry is refused, as in the journal's TestP1AnIDThatMayBeForgottenIsRefusedIfItsCallerAsks.
type forgetful struct {
	*memjournal.Journal
	machine *machine
}

func (j forgetful) Append(ctx context.Context, events []event.Event) (_ []host.Saved, err error) {
	events = slices.Clone(events)
	j.machine.set(func() {
		for i, e := range events {
			if expired, _ := slices.BinarySearch(j.machine.expiries, e.Time+1); e.Type == event.Usage {
				events[i].ID += strings.Repeat("+", expired)
				if since := e.Hints.IDSince; since != event.Unset && expired > 0 && since <= j.machine.expiries[expired-1] {
					err = cell.Errorf(cell.IDConflict, "the id may be forgotten")
				}
			}
		}
	})
	if err != nil {
		return nil, err
	}
	return j.Journal.Append(ctx, events)
}

// comeBackInDays leaves the collector running.
func (k *kernel) comeBackInDays() {
	k.kill()
	k.expireIDs()
	k.settle()
}

func TestAnOldBackupCountsNothingAgain(t *testing.T) {
	for name, goOn := range map[string]func(*kernel, *cgroup){
		"the collector has run since": func(k *kernel, _ *cgroup) { k.comeBackInDays() },
		"it stopped soon after":       func(k *kernel, _ *cgroup) { k.kill(); k.expireIDs() },
		"the cgroup has been idle":    func(k *kernel, c *cgroup) { k.populate(c, false); k.comeBackInDays() },
		"the agent returns late": func(k *kernel, _ *cgroup) {
			k.comeBackInDays()
			k.stopAgent()
		},
	} {
		t.Run(name, func(t *testing.T) {
			story(t, func(k *kernel, c *cgroup) {
				k.stopAgent()
				k.use(c, 5) // is queued in the backup
				k.sleep(settling)
				k.kill()
				backup := k.disk.Snapshot()
				k.use(c, 10)
				k.wantMetered(115)
				goOn(k, c)
				k.kill()
				k.disk = backup
				if k.agent == nil { // the book is saved again before the agent is asked
					k.start()
					k.sleep(time.Minute)
					k.kill()
				}
				k.wantMetered(115)
				k.wantLeftOut(1, "web/")
				k.use(c, 1)
				k.wantMetered(116)
			})
		})
	}
}

func TestABackupThatReplacesANewBookCountsNothingAgain(t *testing.T) {
	story(t, func(k *kernel, c *cgroup) {
		k.kill()
		backup := k.disk
		k.use(c, 1000) // is free
		k.disk = memdisk.New(2)
		k.settle()
		k.use(c, 10)
		k.populate(c, false) // so the agent lists nothing
		k.wantMetered(110)
		k.kill()
		k.disk = backup
		k.wantMetered(110)
		k.wantLeftOut(1, "web/")
	})
}

func TestAnOldBackupOfTheLastProcessCountsNothingAgain(t *testing.T) {
	for _, stillRuns := range []bool{true, false} {
		story(t, func(k *kernel, c *cgroup) {
			backup := k.disk.Snapshot()
			k.use(c, 10)
			k.populate(c, stillRuns)
			k.wantMetered(110)
			k.kill()
			k.expireIDs()
			k.disk = backup
			k.wantMetered(110)
			k.wantLeftOut(1, "web/")
		})
	}
}

func TestBug4102ARecentBackupCountsNothingAgainOnceItsIDsAreForgotten(t *testing.T) {
	for name, forget := range map[string]func(*kernel){
		"early, for want of room": func(k *kernel) { k.forgetIDsIn(11 * time.Minute) },
		"after the collector has started": func(k *kernel) {
			k.journal.Fail(cell.Errorf(cell.JournalFull, "full"))
			k.settle()
			k.kill()
			k.set(func() { k.expiries = append(k.expiries, k.journal.Events()[len(k.journal.Events())-1].Time) })
			k.journal.Fail(nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			story(t, func(k *kernel, c *cgroup) {
				backup := k.disk.Snapshot()
				k.use(c, 10)
				k.wantMetered(110)
				k.kill()
				k.disk = backup
				forget(k)
				k.wantMetered(110)
				k.wantLeftOut(1, "web/")
				k.use(c, 1)
				k.wantMetered(111)
			})
		})
	}
}

// The agent names only the first refusal in a history, and here it refuses a meter of every cgroup.
func TestBug4401RefusedMetersAreNotEachGivenAgainWithAllTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const count = 60
		k := newKernel(t, 1)
		for i := range count {
			k.populate(k.create(fmt.Sprint("tenant-", i)), true)
		}
		useAll := func(micros int64) {
			for _, c := range k.all {
				k.use(c, micros)
			}
			k.settle()
		}
		k.settle()
		useAll(100)
		backup := k.disk.Snapshot()
		useAll(10)
		k.kill()
		k.disk = backup
		k.set(func() { k.givenMeters = 0 })
		useAll(5)
		k.wantLeftOut(count, "web/")
		k.set(func() {
			if k.givenMeters < count || k.givenMeters > 10*count {
				t.Errorf("to drop %d meters, the collector has given %d", count, k.givenMeters)
			}
		})
		useAll(1)
		all := k.bills()
		for _, c := range k.all {
			if bills := all[c.tenant]; len(bills) != 1 || bills[0].meters[cgroups.Meter] != 111 {
				t.Errorf("%s has used 111 µs that were not left out, and its bills are %+v", c.tenant, bills)
			}
		}
	})
}

// The new book's meters begin at other readings, and the agent that would have fenced the backup's tracker has lost its tokens.
func TestABackupIsNotBelievedByAnAgentThatDoesNotKnowIt(t *testing.T) {
	story(t, func(k *kernel, c *cgroup) {
		k.kill()
		backup := k.disk
		k.use(c, 1000) // is free
		k.disk = memdisk.New(2)
		k.settle()
		k.use(c, 10)
		k.wantMetered(110)
		k.kill()
		k.stopAgent()
		k.disk, k.agentDisk = backup, memdisk.New(3)
		testkit.Check(k, k.agentDisk.MkdirAll("/agent"))
		k.wantMetered(110)
		k.wantLeftOut(1, "web/")
	})
}

func TestAnOldBackupCountsNoLaterCgroupAgain(t *testing.T) {
	story(t, func(k *kernel, c *cgroup) {
		k.kill()
		backup := k.disk.Snapshot()
		k.remove(c)
		next := k.create("acme")
		k.populate(next, true)
		k.use(next, 10)
		k.wantMetered(110)
		k.comeBackInDays()
		k.kill()
		k.disk = backup
		k.wantMetered(110)
		k.wantLeftOut(1, "web/")
	})
}

// Only a book that was closed can be told from a backup of its own process, once the journal has forgotten what followed.
func TestACollectorThatWasAwayForDaysCountsAllOnceOrSaysWhatItLeavesOut(t *testing.T) {
	for name, absence := range map[string]struct {
		killed, forgotten bool
	}{"killed": {true, false}, "stopped, and forgotten": {false, true}, "killed, and forgotten": {true, true}} {
		for waited := time.Second; waited <= 2*period; waited += 3 * time.Second {
			t.Run(name+" after "+waited.String(), func(t *testing.T) {
				story(t, func(k *kernel, c *cgroup) {
					k.use(c, 10)
					k.sleep(waited)
					if absence.killed {
						k.kill()
					} else {
						testkit.Check(k, k.stop())
					}
					before := k.metered()
					if absence.forgotten {
						k.expireIDs()
					} else {
						k.sleep(30 * time.Hour)
					}
					k.use(c, 1)
					if absence.killed && absence.forgotten {
						k.wantMetered(before)
						k.wantLeftOut(1, "web/")
					} else {
						k.wantMetered(111)
						k.wantLeftOut(0, "")
					}
				})
			})
		}
	}
}

// The book is lost, or replaced by any earlier one, among the other faults. CPU time may then be free, but never counts twice.
func TestSeededRestoresCountNothingAgain(t *testing.T) {
	seeds(t, 20, func(t *testing.T, seed uint64) {
		k := newKernel(t, seed)
		k.settle()
		backups := []*memdisk.FS{memdisk.New(seed)}
		for range 150 {
			switch what := k.random.IntN(24); {
			case what < 12:
				k.act(false)
			case what < 14:
				k.failAgent()
			case what < 15:
				k.failCollector()
			case what < 18:
				k.settle()
			case what < 20:
				backups = append(backups, k.disk.Snapshot())
			case what < 22:
				k.kill()
				k.disk = backups[k.random.IntN(len(backups))].Snapshot()
			case what < 23:
				k.kill()
				k.forgetIDsIn([]time.Duration{11 * time.Minute, 30 * time.Hour}[k.random.IntN(2)])
			case k.agent != nil || k.stop != nil: // a new book needs the agent
				k.set(func() { k.lostReplies = 0 })
				k.start()
			}
			k.sleep(time.Duration(1+k.random.Int64N([]int64{900, 30_000}[k.random.IntN(2)])) * time.Millisecond)
		}
		k.settle()
		bills, total := k.bills(), int64(0)
		for _, c := range slices.Backward(k.all) {
			var metered int64
			bills[c.tenant] = slices.DeleteFunc(bills[c.tenant], func(b bill) bool {
				if !b.first.Std().Before(c.created) {
					metered += b.meters[cgroups.Meter]
				}
				return !b.first.Std().Before(c.created)
			})
			if total += metered; metered > c.used {
				k.explain(c.tenant)
				t.Fatalf("%s, made at %v, has used %d µs, and %d are metered", c.tenant, c.created, c.used, metered)
			}
		}
		if total == 0 {
			t.Error("nothing is metered")
		}
	})
}

// labelled runs with a node whose tenants are in a label.
func labelled(t *testing.T, tell func(n *node, label func(*livePod, string))) {
	synctest.Test(t, func(t *testing.T) {
		n := newNode(t, 1)
		n.source.TenantLabel = "team"
		n.settle()
		tell(n, func(p *livePod, team string) {
			p.Labels = map[string]string{"team": team}
			n.report(p)
			n.sleep(settling)
		})
	})
}

func TestARelabelledPodIsBilledOnceAfterItsBookIsLostOrRestored(t *testing.T) {
	for _, fate := range []string{"lost", "restored"} {
		t.Run(fate, func(t *testing.T) {
			labelled(t, func(n *node, label func(*livePod, string)) {
				n.kill()
				replacement := map[string]*memdisk.FS{"lost": memdisk.New(2), "restored": n.disk.Snapshot()}[fate]
				n.settle()
				ended, running, endsUnseen := n.create(), n.create(), n.create()
				for _, p := range n.pods {
					label(p, p.Namespace)
					label(p, "other")
				}
				n.finish(ended, false)
				n.settle()
				n.kill()
				n.finish(endsUnseen, false)
				n.api.drop(false, true)
				n.disk = replacement
				n.settle()
				n.wantLeftOut(1, ended.Name)
				n.kill() // the next start must leave it out too
				n.settle()
				n.finish(running, false)
				n.check(nil)
				if other := n.bills()["other"]; other != nil {
					t.Errorf("a second tenant is billed %v", other)
				}
			})
		})
	}
}

func TestARelabelledPodIsBilledOnceIfTheJournalIsLostToo(t *testing.T) {
	for _, fate := range []string{"lost", "restored"} {
		t.Run(fate, func(t *testing.T) {
			labelled(t, func(n *node, label func(*livePod, string)) {
				replacement := map[string]*memdisk.FS{"lost": memdisk.New(2), "restored": n.disk.Snapshot()}[fate]
				p := n.create()
				label(p, "first")
				label(p, p.Namespace)
				n.kill()
				n.stopAgent()
				n.api.drop(false, true)
				n.disk, n.journal = replacement, memjournal.New()
				p.ran[0].from = time.Now() // the lost journal has billed the rest
				n.settle()
				n.wantLeftOut(1, p.Name)
				n.check(nil)
			})
		})
	}
}

func TestALabelledPodThatBeganInAnAbsenceIsBilledFromItsStart(t *testing.T) {
	labelled(t, func(n *node, label func(*livePod, string)) {
		earlier := n.create()
		label(earlier, earlier.Namespace)
		n.kill()
		p := n.create()
		label(p, p.Namespace)
		n.api.drop(false, true)
		n.settle()
		n.wantLeftOut(0, "")
		n.check(nil)
	})
}
