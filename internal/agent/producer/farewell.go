package producer

import (
	"time"

	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// SayFarewells has the producer save the reaps of journal.Farewells as they fall due, until it is closed.
func (p *Producer) SayFarewells() {
	opened := time.Now()
	p.loops.Go(func() {
		for clock.Sleep(p.ctx, journal.FarewellWait) {
			for p.sayFarewell(time.Since(opened)) {
			}
		}
	})
}

// sayFarewell reports whether it has saved any reaps. After a failure, the same reaps are still due.
func (p *Producer) sayFarewell(open time.Duration) bool {
	var reaps journal.Slice
	if p.locked(func() { reaps = p.journal.Farewells(open, p.cfg.Clock.Now()) }); len(reaps) == 0 {
		return false
	}
	_, err := p.AppendCall(p.ctx, &journal.Call{ByJournal: true, SaveUngranted: true}, reaps)
	return err == nil
}
