package hosttest

import (
	"bytes"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// resumesPast is long enough for the biller to save a state from which it need not read a window again.
const resumesPast = 22 * time.Second

// billing is a running biller and its database.
type billing struct {
	*lab
	db     string
	biller *process
}

func (l *lab) startBilling() *billing {
	b := &billing{lab: l, db: filepath.Join(l.dir, "bills.db")}
	b.biller = l.start("tally", "--store", l.store, "--db", b.db)
	return b
}

func (b *billing) waitClosed(t event.Time) {
	b.Helper()
	b.eventually("the window of "+t.String()+" close", func() bool {
		p := b.start("bills", "--db", b.db, "--windows", "--from", t.Window(time.Second).String())
		return p.wait() == nil && strings.Count(testkit.WithoutNotes(p.output.String()), "\n") > 1
	})
}

// wantDisputed recovers the cell, and checks that the biller says that the window of a time has changed.
func (b *billing) wantDisputed(at event.Time, recovered func()) {
	b.Helper()
	b.recoverFromFirst()
	recovered()
	b.eventually("the recovery confirmed", func() bool {
		return b.start("cell", "recover", "--store", b.store, "--replica", b.addrs[0], "--confirm", "--no-bills").wait() == nil
	})
	b.waitClosed(b.steady[0].save(1).Add(time.Second))
	b.biller.end(syscall.SIGTERM)
	if log := b.biller.output.String(); !strings.Contains(log, "its bill stands") {
		b.Fatalf("the biller says nothing of the window of %v:\n%s", at, log)
	}
	p := b.start("bills", "--db", b.db, "--unresolved")
	if want := "," + at.Window(time.Second).String() + ",resealed,"; p.wait() != nil || !strings.Contains(p.output.String(), want) {
		b.Errorf("no row has %q:\n%s", want, &p.output)
	}
}

// The survivor never heard of the host, so no loss tells of its events.
func TestP7TheBillerReportsAWindowThatLostARetiredHostsEvents(t *testing.T) {
	l := newLab(t)
	b := l.startBilling()
	b.waitClosed(l.steady[0].save(1))
	l.replicas[0].end(syscall.SIGTERM)
	h := l.newHost("h")
	at := h.save(1)
	l.run("host", "retire", "--force", "h", "--store", l.store)
	h.end(syscall.SIGKILL)
	b.waitClosed(at.Add(resumesPast))
	b.wantDisputed(at, func() {})
}

// To the survivor, the image is the journal after a restart.
func TestP7TheBillerReportsAWindowThatLostEventsToAnImage(t *testing.T) {
	l := newLab(t)
	b := l.startBilling()
	h := l.newHost("h")
	b.waitClosed(h.save(1))
	h.end(syscall.SIGTERM)
	image := h.copy()
	l.replicas[0].end(syscall.SIGTERM)
	at := h.up(l.store).save(10)
	b.waitClosed(at.Add(resumesPast))
	h.end(syscall.SIGKILL)
	l.remove(h.dir, "*.seg")
	h.restore(image)
	b.wantDisputed(at, func() { h.up(l.store, "--witness-dir", t.TempDir()) })
	l.wantStates("h", "live")
}

// A recovered cell may need a backlog again, however old it was when it landed.
func TestAnOldBacklogIsKeptFromItsLanding(t *testing.T) {
	const keep = 8 * time.Second
	l := newLab(t)
	l.unload()
	l.history.unfollow() // it knows events by their ids, and these have none
	h := l.hostAt("h")
	run := func(store string, events int) {
		h.process = h.start("agent", "--host", h.name, "--dir", h.dir, "--store", store, "--keep", keep.String())
		body := bytes.Repeat([]byte(`{"type":"renew","tenant":"t","sandbox":"s"}`+"\n"), events)
		for range 2 {
			l.eventually("an append", func() bool { _, err := h.agent.Append(l.ctx, body, 0); return err == nil })
		}
	}
	run(l.store, 1)
	h.end(syscall.SIGKILL)
	run(l.nowhere, 50_000)
	h.end(syscall.SIGTERM)
	segments := testkit.Must(filepath.Glob(filepath.Join(h.dir, "*.seg")))
	time.Sleep(keep)

	began := time.Now()
	run(l.store, 1)
	l.eventually("the backlog's segment go", func() bool { return h.segment() > segments[len(segments)-2] })
	if kept := time.Since(began); kept < keep {
		t.Errorf("it went %v after the agent had connected", kept)
	}
}
