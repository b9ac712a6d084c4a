package producer

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/store"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// The machine has booted without the volume that holds its backlog.
func TestP6RetireFailsWhileAnotherJournalOfTheHostHasNotLeft(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c, volume := startCell(t), memdisk.New(1)
	c.check(c.open(c.config(volume, false)).Close())
	c.saveCutOff(volume, 4)
	p := c.open(c.config(memdisk.New(2), false))
	if err := p.Retire(c.ctx); err == nil || !strings.Contains(err.Error(), "do not wipe this machine: epochs [1]") {
		t.Fatalf("with the epochs at %q, Retire gives %v", c.states(), err)
	}
	c.wantStates("live 0, retired 0")
	c.check(c.adopt(volume))
	c.check(p.Retire(c.ctx))
	c.wantEachOnce(0)
}

func TestP1WaitLandedFailsWhileDamagedEventsAreOwed(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c, fs := startCell(t), memdisk.New(1)
	c.check(c.open(c.config(fs, false)).Close())
	c.saveCutOff(fs, 2)
	c.saveCutOff(fs, 3)
	fs.FlipBitAt(fs.Paths()[0], 75)
	wantOwed := func(p *Producer) {
		t.Helper()
		if err := p.WaitLanded(c.ctx); err == nil || !strings.Contains(err.Error(), "declare-lost h --epoch 1") {
			t.Fatalf("with the epochs at %q, WaitLanded gives %v", c.states(), err)
		}
	}
	p := c.open(c.config(fs, false))
	wantOwed(p)
	c.check(p.Close())

	p = c.open(c.config(fs, true))
	brief, cancel := context.WithTimeout(c.ctx, 50*time.Millisecond)
	defer cancel()
	if err := p.WaitLanded(brief); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("after a restart, and with no word from the store, WaitLanded gives %v", err)
	}
	c.check(p.Close())

	p = c.open(c.config(fs, false))
	wantOwed(p)
	c.change(1, "lost")
	c.eventually("the loss heard of", func() bool { return p.WaitLanded(c.ctx) == nil })
	c.wantEachOnce(2)
}

// stallsAsDamaged returns a running producer that has gone on without two damaged events, and a backup that has them intact.
func (c *testCell) stallsAsDamaged() (p *Producer, fs, backup *memdisk.FS) {
	fs = memdisk.New(1)
	c.check(c.open(c.config(fs, false)).Close())
	c.saveCutOff(fs, 2)
	c.saveCutOff(fs, 3)
	backup = fs.Copy()
	fs.FlipBitAt(fs.Paths()[0], 75)
	p = c.open(c.config(fs, false))
	c.wantStates("live 0, live 3")
	return p, fs, backup
}

func TestBug5063VerifyShowsTheDamageThatAnEarlierEpochStallsFor(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := startCell(t)
	p, fs, _ := c.stallsAsDamaged()
	c.check(p.Close())
	report := testkit.Must(testkit.Must(journal.Inspect(fs, c.config(fs, false).Dir)).Verify())
	if d := report.Earlier; report.Epoch != 2 || len(d) != 1 || d[0].Epoch != 1 || d[0].From != 1 || d[0].To != 2 {
		t.Fatalf("the report is %+v", report)
	}
}

func TestBug5014TheAdviceForAnUnsealedBackupLandsTheDamagedEvents(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := startCell(t)
	_, _, backup := c.stallsAsDamaged()
	if err := c.adopt(backup); err == nil || !strings.Contains(err.Error(), "keep this copy, run `plimsoll agent --host h") {
		t.Fatalf("adopting the backup gives %v", err)
	}
	p := c.open(c.config(backup, false))
	c.eventually("the backup's agent connect", func() bool { return p.Status().Connected })
	c.check(p.Close())
	c.check(c.adopt(backup))
	c.wantWatermarkToPassNow()
	c.wantEachOnce(0)
}

// The old epoch stalls for what the original may have saved, none of which is the copy's.
func TestWaitLandedVouchesForACopyWhoseOriginalIsAway(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c, fs := startCell(t), memdisk.New(1)
	c.check(c.open(c.config(fs, false)).Close())
	c.saveCutOff(fs, 2)
	twin := fs.Copy()
	c.saveCutOff(twin, 3)
	c.check(c.open(c.config(twin, false)).WaitLanded(c.ctx))
	c.wantEachOnce(0)
}

func TestP6AFenceIfIdleWaitsForTheSandboxesOfAHostThatWasAway(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	for name, end := range map[string]func(*testCell, *Producer){
		"it stops": func(c *testCell, p *Producer) {
			testkit.Must(p.Append(c.ctx, []event.Event{{Type: event.Reap, Tenant: "t", Sandbox: "s"}}))
			c.wantStates("retired 2")
		},
		"it is forced": func(c *testCell, _ *Producer) {
			c.change(1, "fence")
			c.wantStates("retired 1")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, fs := startCell(t), memdisk.New(1)
			p := c.open(c.config(fs, false))
			testkit.Must(p.Append(c.ctx, []event.Event{{Type: event.Claim, Tenant: "t", Sandbox: "s"}}))
			c.check(p.Close())
			c.eventually("the fence", func() bool {
				return c.client.Call(c.ctx, http.MethodPost, store.HostPath(event.Producer{Host: "h", Epoch: 1}, "fence"), store.HostChange{IfIdle: true}, nil) == nil
			})
			p = c.open(c.config(fs, false))
			c.wantWatermarkToPassNow()
			if p.Status().Sealed {
				t.Fatal("it has sealed with a sandbox running")
			}
			c.eventually("the sandbox named", func() bool {
				held := c.watermark().HeldBy
				return len(held) == 1 && held[0].Reason == cell.Healthy && strings.Contains(held[0].Detail, `"s" of "t"`)
			})
			end(c, p)
		})
	}
}

// daysLater is the system's clock, three days on.
type daysLater struct{ clock.System }

func (d daysLater) Now() clock.Now {
	const days = 72 * time.Hour
	now := d.System.Now()
	return clock.Now{Wall: now.Wall.Add(days), Boot: now.Boot + days}
}

func TestAnAdopterKeepsWhatTheAgentWasToldToKeep(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c, fs := startCell(t), memdisk.New(1)
	c.check(c.open(c.config(fs, false)).Close())
	p := c.open(c.config(fs, true))
	c.save(p, 3)
	c.check(errors.Join(p.exclusively(c.ctx, p.journal.CloseSegment), p.Close()))
	cfg := c.config(fs, false)
	cfg.Keep = 7 * 24 * time.Hour
	p = c.open(cfg)
	c.check(errors.Join(p.WaitLanded(c.ctx), p.chores(true), p.Close()))
	before := fs.Paths()

	cfg = c.config(fs, true)
	cfg.Host, cfg.Clock = "", daysLater{}
	adopter := testkit.Must(open(cfg, true))
	c.check(errors.Join(adopter.chores(true), adopter.Close()))
	for _, path := range before {
		if !slices.Contains(fs.Paths(), path) {
			t.Errorf("it has deleted %s", path)
		}
	}
}

func TestBug2353ACopysForcedExitFailsWithTheNamesOfItsOriginalsSandboxes(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c, fs := startCell(t), memdisk.New(1)
	c.check(c.open(c.config(fs, false)).Close())
	backup := fs.Copy()
	original := c.open(c.config(fs, false))
	testkit.Must(original.Append(c.ctx, journal.Slice{{Type: event.Claim, Tenant: "acme", Sandbox: "later"}}))
	c.check(original.WaitLanded(c.ctx))
	c.check(original.Close())
	restored := c.open(c.config(backup, false))
	c.eventually("the original's sandbox heard of", func() bool { return restored.Running().Unclaimed })
	if err := restored.ForceRetire(c.ctx); err == nil || !strings.Contains(err.Error(), `(1): "later" of "acme"`) {
		t.Errorf("its forced exit gives %v", err)
	}
}
