package rescue

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/agent/producer"
	"github.com/larchpoint/plimsoll/internal/store"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// declarer is who a loss is declared by. Under TLS, the certificate's name takes its place.
const declarer = "rescue"

// outcome is how an attempt ended. It is a label of the metrics.
type outcome string

const (
	adopted      outcome = "adopted"
	declaredLost outcome = "declared_lost"
	noAnswer     outcome = "no_answer"
	notNeeded    outcome = "not_needed"
	dryRun       outcome = "dry_run"

	programFailed  outcome = "program_failed"
	timedOut       outcome = "timed_out"
	badAnswer      outcome = "bad_answer"
	wrongDisk      outcome = "wrong_disk"
	lossNotAllowed outcome = "loss_not_allowed"
	actionFailed   outcome = "action_failed"
)

// messages has the log line of every outcome.
var messages = map[outcome]string{
	adopted:        "adopted the journal",
	declaredLost:   "declared the disk lost",
	noAnswer:       "the program printed nothing, and will be asked again if the host stays away",
	notNeeded:      "the producer has come back or left meanwhile, so nothing was done",
	dryRun:         "would run the program, but for --dry-run",
	programFailed:  "the program failed",
	timedOut:       "the program or the disk took too long",
	badAnswer:      "the program's answer is not understood",
	wrongDisk:      "the program gave the wrong disk",
	lossNotAllowed: "the program says that the disk is destroyed, and --declare-lost was not given",
	actionFailed:   "acting on the program's answer failed",
}

// attempt runs the program for one target, acts on its answer, and logs and counts the outcome.
// hostUp says that the target's host is running, under a later epoch.
func (r *Rescuer) attempt(ctx context.Context, t target, hostUp bool) {
	log := r.cfg.Log.With("cell", t.cell.name, "host", t.Host, "epoch", t.Epoch)
	began := time.Now()
	result, err := r.try(ctx, t, hostUp, log)
	if err != nil && ctx.Err() != nil {
		return // the rescuer is stopping
	}
	r.metrics.attempts.WithLabelValues(string(result)).Inc()
	log = log.With("outcome", result, "took", time.Since(began).Round(time.Millisecond).String())
	if err != nil {
		log.Warn(messages[result], "error", err)
		return
	}
	log.Info(messages[result])
}

func (r *Rescuer) try(ctx context.Context, t target, hostUp bool, log *slog.Logger) (outcome, error) {
	if r.cfg.DryRun {
		return dryRun, nil
	}
	e := r.steps.within(ctx, t, r.cfg.Timeout, func(ctx context.Context) ending { return r.ask(ctx, t, hostUp, log) })
	if e.outcome != "" {
		return e.outcome, e.err
	}
	a := e.answer
	var begun atomic.Bool
	e = r.steps.within(ctx, t, r.cfg.Timeout, func(ctx context.Context) ending {
		result, err := r.act(ctx, t, a, &begun)
		return ending{outcome: result, err: err}
	})
	if !begun.Load() || e.outcome == declaredLost {
		return e.outcome, e.err
	}
	return r.confirm(ctx, t, a, e)
}

// confirm asks the cell what came of an action. It has its own time, because an action can take effect just as its time
// runs out, and no later attempt would report a producer that has left.
func (r *Rescuer) confirm(ctx context.Context, t target, a answer, action ending) (outcome, error) {
	ctx, cancel := context.WithTimeout(ctx, r.cfg.Timeout)
	defer cancel()
	now, err := t.look(ctx)
	switch {
	case a.Dir != "" && now.State == cell.StateRetired:
		return adopted, nil
	case a.Dir == "" && now.State == cell.StateLost:
		return declaredLost, nil
	case action.err != nil:
		return action.outcome, action.err
	case err != nil:
		return actionFailed, err
	case inMinimum(now):
		return wrongDisk, fmt.Errorf("the journal in %s has landed, and %v is still in the watermark", a.Dir, t.Producer)
	}
	return adopted, nil
}

func (r *Rescuer) ask(ctx context.Context, t target, hostUp bool, log *slog.Logger) ending {
	log.Info("running the program", "program", r.cfg.Program, "host_up", hostUp)
	printed, said, err := runProgram(ctx, r.cfg.Program, r.cfg.Timeout, hostUp, t.cell.name, t.Host, fmt.Sprint(t.Epoch))
	if said != "" {
		log.Info("the program wrote to its standard error", "text", said)
	}
	if errors.Is(err, context.DeadlineExceeded) {
		return ending{outcome: timedOut, err: err}
	}
	if err != nil {
		return ending{outcome: programFailed, err: err}
	}
	a, err := parseAnswer(printed)
	if err != nil {
		return ending{outcome: badAnswer, err: err}
	}
	if a == (answer{}) {
		return ending{outcome: noAnswer}
	}
	return ending{answer: a}
}

// act sets begun before it does anything that could change the cell.
func (r *Rescuer) act(ctx context.Context, t target, a answer, begun *atomic.Bool) (outcome, error) {
	now, err := t.look(ctx)
	switch {
	case err != nil:
		return actionFailed, err
	case isThere(now) || !inMinimum(now):
		return notNeeded, nil
	case a.Dir != "":
		return r.adopt(ctx, t, now, a, begun)
	case !r.cfg.DeclareLost:
		return lossNotAllowed, errors.New(a.Destroyed)
	}
	begun.Store(true)
	change := store.HostChange{By: declarer, Reason: a.Destroyed}
	if err := t.cell.client.Call(ctx, http.MethodPost, store.HostPath(t.Producer, "lost"), change, nil); err != nil {
		return actionFailed, err
	}
	return declaredLost, nil
}

func (r *Rescuer) adopt(ctx context.Context, t target, listed cell.Host, a answer, begun *atomic.Bool) (outcome, error) {
	if err := t.checkJournal(listed, a.Dir); err != nil {
		return wrongDisk, err
	}
	if err := ctx.Err(); err != nil { // a disk that hung has answered, and the program's word is old
		return timedOut, err
	}
	begun.Store(true)
	cfg := producer.Config{Dir: a.Dir, Cell: t.cell.name, Replicas: t.cell.client.Replicas(), Net: r.cfg.Net, Clock: r.cfg.Clock}
	_, err := producer.Adopt(ctx, cfg)
	if disk.CannotWrite(err) {
		if !a.OutOfUse {
			return actionFailed, fmt.Errorf(`%w: the journal cannot be sealed, so mount its disk for writing, or answer "out_of_use": true if no agent will ever run on it again`, err)
		}
		_, err = producer.OutOfUse{}.Adopt(ctx, cfg)
	}
	if errors.Is(err, journal.ErrWitnessesLost) {
		return actionFailed, fmt.Errorf("the journal in %s has lost its witnesses, so only a person can say whether its volume was rolled back. "+
			"If it was not, run `plimsoll host adopt --from %[1]s --witness-dir DIR` with any empty DIR. "+
			"If it may have been, copy its files to a new directory and adopt that. To avoid this, give agents in containers --witness-dir", a.Dir)
	} else if err != nil {
		return actionFailed, err
	}
	return adopted, nil
}

// checkJournal changes nothing in dir, since adopting would seal the journal of some other host.
func (t target) checkJournal(listed cell.Host, dir string) error {
	j, err := journal.Inspect(disk.ReadOnly{}, dir)
	if err != nil {
		return err
	}
	state := j.State()
	// A machine can die after the cell has given it an epoch, and before it has heard the number.
	// If that was its first, the journal does not yet say which cell it belongs to.
	enrolling := state.Next != nil && state.Epoch < t.Epoch && (state.Epoch != 0 || cell.JournalDigest(state.Next.JournalID) == listed.Journal)
	switch {
	case state.Host != t.Host || state.Epoch != t.Epoch && !enrolling:
		return fmt.Errorf("%s holds the journal of %v, not of %v", dir, j.Producer(), t.Producer)
	case state.Epoch != 0 && state.CellID != t.cell.id:
		return fmt.Errorf("%s holds a journal of the cell with id %d, and cell %s has id %d", dir, state.CellID, t.cell.name, t.cell.id)
	}
	return nil
}
