package shipper

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
)

func TestP11AJournalSyncsItsMode(t *testing.T) {
	w, m := newTrackedWorld(t, 1)
	for _, landed := range []bool{true, false} {
		m.ackLanded, m.cut = landed, true
		m.reboot()
		if w.run(time.Second); m.j.AcksLanded() == landed {
			t.Fatal("the mode changed while the host was cut off")
		}
		m.save(3)
		m.cut = false
		w.run(2 * time.Second)
		m.reboot()
		if m.j.AcksLanded() != landed || m.j.State().Carried > 0 {
			t.Fatalf("with --ack landed %t, the state is %+v", landed, m.j.State())
		}
	}
	w.wantAllLanded()
}

func TestP11AtLevel1ANewJournalSavesNothingAndALocalOneStaysLocal(t *testing.T) {
	w, local := newWorld(t, 1)
	local.ackLanded = true
	local.reboot()
	if w.run(2 * time.Second); local.j.AcksLanded() || len(local.save(1)) == 0 {
		t.Errorf("the local journal's state is %+v", local.j.State())
	}

	w = emptyWorld(t, 1)
	fresh := &machine{world: w, fs: memdisk.New(1), ackLanded: true}
	w.copies = append(w.copies, fresh)
	fresh.open()
	if w.run(2 * time.Second); cell.CodeOf(fresh.j.Refusal()) != cell.Level || len(fresh.save(1)) > 0 {
		t.Errorf("the new journal's refusal is %v", fresh.j.Refusal())
	}
}

func TestP11AppendsPauseBrieflyAfterARestartInTheMiddleOfAChangeOfMode(t *testing.T) {
	w, m := newTrackedWorld(t, 1)
	m.ackLanded = true
	m.reboot()
	for m.j.State().Next == nil {
		w.run(LiveEvery)
	}
	m.ackLanded, m.cut = false, true
	if m.reboot(); !m.s.PausesAppends(m.now()) {
		t.Error("an append would be saved under an epoch that has asked to end")
	}
	if w.run(LongestAckPause); m.s.PausesAppends(m.now()) {
		t.Error("a host that is cut off does not go on saving")
	}
}

func TestTheEventsBeforeADamagedOneLandBeforeTheHostReconnects(t *testing.T) {
	w, m := newWorld(t, 1)
	intact := m.save(1)[0]
	m.save(1)
	paths := m.fs.Paths()
	segment := paths[slices.IndexFunc(paths, func(path string) bool { return strings.HasSuffix(path, ".seg") })]
	m.fs.FlipBitAt(segment, m.j.Bytes()-2)
	m.save(1)
	for range 4 { // the leader makes no entry meanwhile
		w.elapsed += LiveEvery
		m.send()
	}
	m.store.hurry(2 * LiveEvery)
	if _, landed := w.store.landed[intact]; !landed {
		t.Fatal("the host hung up, and so the leader discarded its batch")
	}
	if w.run(2 * time.Second); m.j.State().Epoch != 2 {
		t.Errorf("the host has not gone on past the damage: %+v", m.s.Status())
	}
}

func TestP11OnlyADisposableHostFallsSilentWhileItsSyncHangs(t *testing.T) {
	for _, disposable := range []bool{true, false} {
		w, m := newTrackedWorld(t, 1)
		m.ackLanded, m.opt.FenceAfter = disposable, 5*time.Second
		m.reboot()
		w.run(2 * time.Second)
		finish := m.stamp(1, nil)
		sync := m.j.NextCommit()
		for range 11 * 40 {
			if m.session != nil || !m.s.DiskHangs(m.now()) {
				m.step()
			}
			w.elapsed += 25 * time.Millisecond
		}
		if status := m.s.Status(); status.Connected == disposable {
			t.Fatalf("with --ack landed %t, the status is %+v", disposable, status)
		}
		m.do(sync)
		finish()
		w.run(3 * time.Second)
		w.wantAllLanded()
	}
}
