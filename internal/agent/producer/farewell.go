package producer

import (
	"context"
	"errors"
	"time"

	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// SayFarewells has the producer save the notes of journal.Farewells and journal.SuspensionNotes as they fall due, until it is closed.
func (p *Producer) SayFarewells() {
	opened := time.Now()
	p.locked(func() { p.saysFarewells = true })
	p.loops.Go(func() {
		for clock.Sleep(p.ctx, journal.FarewellWait) {
			p.noteSuspensions(p.ctx)
			for p.sayFarewell(time.Since(opened)) {
			}
		}
	})
}

// sayFarewell reports whether it has saved any notes. After a failure, the same notes are still due.
func (p *Producer) sayFarewell(open time.Duration) bool {
	var notes journal.Slice
	if p.locked(func() { notes = p.journal.Farewells(open, p.cfg.Clock.Now()) }); len(notes) == 0 {
		return false
	}
	_, err := p.AppendCall(p.ctx, &journal.Call{SaveUngranted: true}, notes)
	return err == nil
}

// errSlept keeps an append behind the notes of a suspension.
var errSlept = errors.New("the machine has been suspended")

// noteSuspensions saves the notes that are due, up to the first failure. It does not wait for them to land.
func (p *Producer) noteSuspensions(ctx context.Context) {
	for {
		var notes journal.Slice
		if p.locked(func() { notes = p.journal.SuspensionNotes(p.cfg.Clock.Now()) }); len(notes) == 0 {
			return
		}
		if _, err := p.appendOnce(ctx, &journal.Call{ByJournal: true, SaveUngranted: true}, notes, false); err != nil {
			return
		}
	}
}
