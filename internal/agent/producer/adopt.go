package producer

import (
	"context"
	"errors"
	"fmt"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// Adopt fences, seals and lands the journal in cfg.Dir, whichever host it belongs to, and returns
// its status when it has left the minimum. It can be run again after any failure.
func Adopt(ctx context.Context, cfg Config) (Status, error) {
	cfg.Host, cfg.Rejoin, cfg.Grants = "", false, false
	if cfg.FS == nil && cfg.WitnessDirs == nil {
		cfg.WitnessDirs, cfg.WitnessPlaces = disk.WitnessDirs(cfg.Dir, ""), AdoptersPlaces(cfg.Dir, "")
	}
	p, err := open(cfg, true)
	if err != nil {
		return Status{}, err
	}
	err = p.awaitLeft(ctx)
	return p.Status(), errors.Join(err, p.Close())
}

// AdoptersPlaces judges what disk.WitnessDirs gives to a process that opens another's journal. Another user's places
// never had its witnesses, so they count as chosen.
func AdoptersPlaces(dir, chosen string) journal.WitnessPlaces {
	if chosen == "" && disk.SeesWitnessesOf(dir) {
		return journal.UsualPlaces
	}
	return journal.ChosenPlaces
}

// awaitLeft returns once a sealed journal has left the minimum, or says why waiting will not bring that about.
func (p *Producer) awaitLeft(ctx context.Context) error {
	var outcome error
	err := p.until(ctx, func() bool {
		status, who := p.shipper.Status(), p.journal.Producer()
		outcome = p.fatal
		if status.Left && len(status.Stranded) > 0 {
			outcome = fmt.Errorf("all that this journal holds has landed, and %v has left, but epoch %d is still in the watermark, "+
				"as the journal is damaged, forked, restored or was copied unsealed: unless the original is running, adopt the original or another copy, or run `plimsoll host declare-lost %s --epoch %[2]d`",
				who, status.Stranded[0], who.Host)
		}
		if status.Left {
			outcome = errors.Join(outcome, p.checkNoneLeftOut())
		}
		return status.Left || outcome != nil
	})
	return errors.Join(err, outcome)
}

// checkNoneLeftOut fails if a journal that has left may hold the only copy of some events.
func (p *Producer) checkNoneLeftOut() error {
	events := p.shipper.LeftOut()
	if events == 0 {
		return nil
	}
	return LeftOutError(p.journal.Producer(), events)
}

// warnOfLeftOut follows a welcome.
func (p *Producer) warnOfLeftOut() {
	if events := p.shipper.LeftOut(); events > p.leftOut && !p.adopter {
		p.leftOut = events
		p.cfg.Log.Warn("keep this disk: some of its events were billed before the cell was recovered, so the cell lacks them and they cannot land again", "events", events)
	}
}

// LeftOutError says that a journal has left, and may hold the only copy of some events.
func LeftOutError(who event.Producer, events event.Seq) error {
	return fmt.Errorf("%v has left the watermark, but keep its disk: %d of its events cannot land again, as they were billed before the cell was recovered. "+
		"The cell lacks them, and so may the archive and any billing database that is behind the one given to `cell recover --bills`. "+
		"`plimsoll journal dump` prints the journal's events", who, events)
}
