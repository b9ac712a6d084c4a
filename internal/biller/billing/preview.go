package billing

import (
	"cmp"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/fold"
	"github.com/larchpoint/plimsoll/internal/biller/billing/tags"
)

// Question asks for the rows of the windows that are open for some tenants.
type Question struct {
	Wanted *tags.Wanted
	// Until is the time to charge up to. Only the first so many Windows of those that have yet to be billed are charged.
	Until   event.Time
	Windows int
	// Enough, if set, is an earlier time that will do. If the Book has billed that far, no sandbox is copied.
	Enough event.Time
	// Workers is how many cores may bill the copy.
	Workers int
	// Visit is given each row, with the start of its window. The row's lines can be read only during the call.
	Visit func(window event.Time, row *Line) error
}

// Answer says what the rows of a preview cover.
type Answer struct {
	// Closed is how far each tenant's windows were committed. A tenant's rows begin exactly there.
	Closed Progress
	// From is the start of the first window that was not billed to its end, and To is the time that the rows reach.
	From, To event.Time
	// Charged is To, but for the tenants whose windows have been billed early to a later time.
	Charged Progress
	// Guessed says that closing would have read a cell again for some sandbox, and may charge it otherwise.
	Guessed bool
}

// Preview bills open windows from the events that a Folder has been given so far, and changes nothing. It may overlap
// with any method of the Book or the Folder but Discard. Where closing would read a cell again, it guesses.
func (b *Book) Preview(folder *fold.Folder, q Question) (answer Answer, err error) {
	defer b.Sets.Borrow()()
	x := b.newExcerpt(q.Wanted, q.Workers)
	defer x.discardOwn()
	var finished []finishedRow
	b.Guard.Read(func() {
		answer.Closed, finished = b.uncommitted.rowsOf(q.Wanted)
		err = x.copyFrom(b, folder, &q)
	})
	if err != nil {
		return answer, err
	}
	visitOpen := func(window event.Time, row *Line) error {
		if window < answer.Closed.Of(row.Tenant) { // a restart or a standby bills closed windows again
			return nil
		}
		return q.Visit(window, row)
	}
	for i := range finished {
		if err := visitOpen(finished[i].window, &finished[i].Line); err != nil {
			return answer, err
		}
	}
	answer.From = x.AsOf.Window(x.Window)
	if x.rest != nil {
		if err := x.finishRound(q.Wanted); err != nil {
			return answer, err
		}
	}
	answer.To = x.AsOf
	if x.unbilled != nil {
		for _, slice := range folder.Excerpts(x.unbilled, q.Wanted, q.Until, q.Windows) {
			if slice.End <= x.AsOf {
				continue
			}
			if err := x.finishBefore(slice.Start.Window(x.Window), visitOpen); err != nil {
				return answer, err
			}
			if err := x.bill(slice); err != nil {
				return answer, err
			}
			answer.From, answer.To = cmp.Or(answer.From, slice.Start), slice.End
		}
	}
	answer.Charged = x.Ahead.Max(Progress{Through: answer.To})
	answer.Guessed = x.guessed.Load()
	return answer, x.finishBefore(event.MaxTime, visitOpen)
}

// copyFrom fills an empty excerpt. Nothing may change the Book meanwhile.
func (x *excerpt) copyFrom(b *Book, folder *fold.Folder, q *Question) error {
	x.State = b.State
	if b.underway != nil {
		b.settleWorkers(b.underway)
		if b.store.HasStowed.Load() && b.rates.Bytes() > 0 { // scratch files do not record who is prepaid
			return ErrBusy
		}
		x.copyRound(b, q.Wanted)
	}
	if err := x.copyTotals(b.totals, q.Wanted); err != nil {
		return err
	}
	if err := x.unpayCopy(b, q.Wanted); err != nil {
		return err
	}
	if b.earlyTotals != nil {
		if err := x.copyTotals(b.earlyTotals, q.Wanted); err != nil {
			return err
		}
	}
	if q.Enough != event.Unset && b.AsOf >= q.Enough && b.earlyTotals == nil && b.underway == nil {
		return nil
	}
	x.unbilled = folder.Unbilled()
	return b.store.CopyTo(x.store, q.Wanted, x.notePrepaid)
}
