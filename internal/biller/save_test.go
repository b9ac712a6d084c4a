package biller

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/biller/billing/history"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// stuckSave is a log that holds up each save before its end, while it is on.
type stuckSave struct {
	slog.Handler
	on, stuck *atomic.Bool
	released  chan struct{}
}

func (stuckSave) Enabled(context.Context, slog.Level) bool { return true }

func (s stuckSave) Handle(_ context.Context, r slog.Record) error {
	if r.Message == "made a checkpoint" && s.on.Load() {
		s.stuck.Store(true)
		<-s.released
	}
	return nil
}

func TestWindowsCloseWhileASaveIsBeingMade(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h, config := shortLives(), tempDB(t)
		log := stuckSave{slog.DiscardHandler, new(atomic.Bool), new(atomic.Bool), make(chan struct{})}
		config.Log = slog.New(log)
		m := startMember(t, config, h, minute(2))
		m.await(t, minute(2))
		log.on.Store(true)
		func() {
			defer close(log.released)
			for n := 3; n <= 12; n++ {
				m.allow(minute(n))
				m.await(t, minute(n))
				time.Sleep(time.Second)
			}
		}()
		if !log.stuck.Load() {
			t.Error("no save was begun")
		}
		time.Sleep(time.Second)
		m.stop()
		m = startMember(t, config, h, h.End)
		m.await(t, h.End)
		m.stop()
		checkBills(t, config.DB, h, billingtest.Start)
	})
}

func TestASaveYieldsOnlyToACloseThatDoesNotNeedIt(t *testing.T) {
	const streams = 8
	for _, awaited := range []bool{false, true} {
		w := withLongTranscript(t, 1)
		testkit.Check(t, w.forSaves().Put([]history.Page{{File: 2, Data: make([]byte, leastBatch), Passing: true}}))
		w.stageCheckpoint(new(core.Checkpoint), awaited)
		w.yielding, w.closing = true, true
		if due := w.dueQueue(streams) == &w.state; due != awaited {
			t.Errorf("whether the close needs the save: %v; whether that is written: %v", awaited, due)
		}
		w.hurrySaves(func() {
			if w.dueQueue(streams) != &w.state {
				t.Error("the billing waits for pages that are not written")
			}
		})
	}
}

func TestASaveKeepsPaceWithTheStreams(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := &writer{biller: &biller{Config: Config{Memory: DefaultMemory}}, ctx: t.Context(), changed: make(chan struct{}), leads: true}
		most, data := w.savingBytes()/leastBatch, make([]byte, leastBatch)
		var put atomic.Int64
		go func() {
			for w.forSaves().Put([]history.Page{{File: 1, Last: put.Load(), Data: data, Passing: true}}) == nil {
				put.Add(1)
			}
		}()
		for stored := range 3 {
			if synctest.Wait(); int(put.Load()) != most+stored {
				t.Fatalf("with %d pages stored, %d have been made", stored, put.Load())
			}
			testkit.Check(t, w.update(t.Context(), nil, func() { w.state.noteStored(w.state.take(leastBatch)) }))
		}
	})
}

// The book counts as a few bytes, so each close waits for a save, and the standby has memory for no stopped sandbox.
func TestBug5641ASuccessorHasLittleHistoryToWrite(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h, config := shortLives(), tempDB(t)
		config.bookCountsAs, config.pourBytes = 2, 1
		leader := startMember(t, config, h, minute(3))
		leader.await(t, minute(3))
		config.Memory = 1 << 16
		adoptions := &countedLog{Handler: slog.DiscardHandler, message: "adopted the leader's state"}
		config.Log = slog.New(adoptions)
		standby := startMember(t, config, h, minute(3))
		testkit.Eventually(t, "a standby", standby.standsBy.Load)
		passes := standby.passes.Load()
		for n := 4; n <= 12; n++ {
			standby.allow(minute(n))
			time.Sleep(time.Second)
			leader.allow(minute(n))
			standby.await(t, minute(n))
		}
		leader.stop()
		standby.allow(h.End)
		standby.await(t, h.End)
		standby.stop()
		if adoptions.count.Load() < 5 || standby.passes.Load() != passes {
			t.Errorf("after %d adoptions, the standby %s", adoptions.count.Load(), standby.story())
		}
		checkBills(t, config.DB, h, billingtest.Start)
	})
}

// countedLog counts one message. It can slow each slice, so that sealed windows queue.
type countedLog struct {
	slog.Handler
	message string
	slice   time.Duration
	count   atomic.Int64
}

func (*countedLog) Enabled(context.Context, slog.Level) bool { return true }

func (l *countedLog) Handle(_ context.Context, r slog.Record) error {
	switch r.Message {
	case l.message:
		l.count.Add(1)
	case "billed a slice":
		time.Sleep(l.slice)
	}
	return nil
}

func TestBug5642ABacklogThatOutweighsTheBookIsNotTranscribed(t *testing.T) {
	t.Parallel()
	for book, want := range map[int64]int64{100: 1, 1 << 30: 0} {
		synctest.Test(t, func(t *testing.T) {
			h, config := shortLives(), tempDB(t)
			log := &countedLog{Handler: slog.DiscardHandler, message: "a backlog's windows will share saves", slice: time.Second}
			config.bookCountsAs, config.pourBytes, config.Log = book, 1, slog.New(log)
			m := startMember(t, config, h, minute(2))
			m.await(t, minute(2))
			time.Sleep(10 * time.Second)
			log.count.Store(0)
			m.allow(h.End)
			m.await(t, h.End)
			m.stop()
			if got := log.count.Load(); got != want {
				t.Errorf("with a book of %d bytes, the transcript was given up %d times", book, got)
			}
			checkBills(t, config.DB, h, billingtest.Start)
		})
	}
}
