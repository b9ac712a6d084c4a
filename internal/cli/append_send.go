package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/cli/attempt"
)

// idKind says how the agent will recognise an event that is sent twice.
type idKind = byte

const (
	ownID       idKind = iota
	attemptsID         // the event has no id, and gets one from the attempt
	noRoomForID        // the event is a note, which has no id, or an id would make it too large
)

func idKindOf(e *event.Event) idKind {
	switch {
	case e.ID != "":
		return ownID
	case e.Type == event.Note, e.Size()+attempt.MaxIDBytes > event.MaxBytes:
		return noRoomForID
	}
	return attemptsID
}

// post saves the events of a part that no earlier run is known to have saved. A stream saves those before a mistake too.
func (l *appendLoad) post(ctx context.Context, part appendPart) error {
	before := l.sent
	body, skipped, err := l.requestFor(part)
	if err != nil {
		return err
	}
	var counts agent.Counts
	if len(body) > 0 {
		needsRecord := l.attempt.Stored() || l.attempt.Foreign || slices.ContainsFunc(part.Events, func(f eventFacts) bool { return f.IDKind != ownID })
		counts, err = l.send(ctx, body, needsRecord)
		err = locate(err, part.Events[skipped:])
	}
	if refused, ok := errors.AsType[*refusedEvent](err); ok && l.cmd.Stream && refused.index > 0 {
		l.sent = before
		return cmp.Or(l.post(ctx, part.first(skipped+refused.index)), err)
	} else if err != nil {
		return err
	}
	l.report.Saved += counts.Saved
	l.report.Moved += counts.Moved
	l.report.Duplicates += counts.Duplicates + skipped
	l.sentLine = part.last().Line
	l.progress.show("Saved", l.report.Saved+l.report.Duplicates, l.total)
	return nil
}

// requestFor leaves out the confirmed events of a part, and gives ids to the others.
func (l *appendLoad) requestFor(part appendPart) (body []byte, skipped int, err error) {
	body, facts := l.request[:0], part.Events
	for line := range bytes.Lines(part.Body) {
		l.sent.add(line)
		l.attempt.Mark(l.sent.events, line)
		switch place := l.sent.events; {
		case place <= l.attempt.Confirmed:
			skipped++
		case facts[0].IDKind == attemptsID:
			body = l.attempt.AppendID(append(body, `{"id":"`...), place)
			body = append(append(body, `",`...), line[len("{"):]...)
		case facts[0].IDKind == noRoomForID && place <= l.attempt.Sent.Events && l.cmd.Resume == nil:
			return nil, 0, inDoubt(l.attempt, fmt.Sprintf("event %d is a note, or is too large to be given an id", place))
		default:
			body = append(body, line...)
		}
		facts = facts[1:]
	}
	l.request = body
	return body, skipped, nil
}

// send makes one request, and keeps the record true at each moment: its events count as sent before
// the request, and as confirmed after it.
func (l *appendLoad) send(ctx context.Context, body []byte, needsRecord bool) (counts agent.Counts, err error) {
	if ctx.Err() != nil {
		return counts, errInterrupted
	}
	a, before := l.attempt, l.attempt.Record
	if a.Confirmed == a.Sent.Events {
		a.SentAt = time.Now().Unix()
	}
	if l.sent.events > a.Sent.Events {
		a.Sent = l.sent.prefix()
	}
	save := func() error {
		if !needsRecord {
			return nil
		}
		return l.saveRecord(ctx)
	}
	if err := save(); err != nil {
		return counts, err
	}
	counts, err = l.client.Load(ctx, body, l.cmd.Wait)
	switch {
	case err == nil:
		a.Confirmed = l.sent.events
	case errors.Is(err, agent.ErrNoAnswer), cell.CodeOf(err) == cell.Internal, cell.CodeOf(err) == cell.NotLanded:
		return counts, err
	default: // a refusal saves nothing
		a.Record = before
		if a.Unmark(); before.Sent.Events == 0 { // so there is nothing to resume
			defer a.Close()
			return counts, errors.Join(err, l.finish(ctx))
		}
	}
	return counts, errors.Join(err, save())
}

// checkIDsRemembered refuses to send events again once the agent may have forgotten their ids.
func (l *appendLoad) checkIDsRemembered(ctx context.Context, earlier *attempt.Attempt) error {
	age := time.Since(time.Unix(earlier.SentAt, 0))
	if earlier.Confirmed == earlier.Sent.Events || age < journal.MinMaxLate || l.cmd.Resume != nil {
		return nil
	}
	status, err := l.client.Status(ctx)
	if err != nil || age.Seconds() < float64(status.IDHorizonSeconds) {
		return err
	}
	return inDoubt(earlier, fmt.Sprintf("after %v the agent may have forgotten their ids", age.Round(time.Minute)))
}

func inDoubt(a *attempt.Attempt, cause string) error {
	return fmt.Errorf("an interrupted append may or may not have saved events %d to %d, and %s; look for them with `plimsoll read`, "+
		"then give --resume to go on from the first of them, or append only the events after them with --no-resume", a.Confirmed+1, a.Sent.Events, cause)
}
