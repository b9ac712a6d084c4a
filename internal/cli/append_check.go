package cli

import (
	"bytes"
	"context"
	"fmt"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
)

// Only the agent can find some mistakes, such as an id that is in use or a time that is too old. It saves a request
// whole or not at all, but a long input takes several. So the agent checks such an input before any of it is sent.

// eventFacts is what a run keeps about an event, beside its JSON.
type eventFacts struct {
	Line   int // of the input, on which the event ends
	IDKind idKind
	IDHash uint64 // of its own id, or zero
	// Refusable says that the agent may refuse the event though its form is right, for a cause other than NeedsLevel2.
	Refusable, NeedsLevel2 bool
}

func factsOf(e *event.Event) eventFacts {
	f := eventFacts{IDKind: idKindOf(e), Refusable: e.ID != "" || e.Time != event.Unset || e.Hold != "", NeedsLevel2: e.NeedsLevel2()}
	if e.ID != "" {
		f.IDHash = xxh3.HashString(e.ID)
	}
	return f
}

// refusedEvent is the agent's refusal of one event of a request.
type refusedEvent struct {
	index, line int // in the request, from 0, and in the input
	reason      string
}

func (r *refusedEvent) Error() string { return fmt.Sprintf("line %d: %s", r.line, r.reason) }

// locate turns a refusal that names one of a request's events into a *refusedEvent. It returns any other error as it is.
func locate(err error, request []eventFacts) error {
	if code := cell.CodeOf(err); code != cell.Invalid && code != cell.IDConflict && code != cell.Level {
		return err
	}
	var number int
	name, reason, _ := strings.Cut(err.Error(), ": ")
	if _, notAnEvent := fmt.Sscanf(name, "event %d", &number); notAnEvent != nil || number < 1 || number > len(request) {
		return err
	}
	return &refusedEvent{number - 1, request[number-1].Line, reason}
}

// checkWithAgent has the agent judge the held events that no earlier run has sent. It saves nothing.
func (l *appendLoad) checkWithAgent(ctx context.Context) error {
	firstUse, reused := map[uint64]uint32{}, map[uint64]bool{} // by the hash of an id
	levelChecked := false
	err := l.checkHeld(ctx, func(f *eventFacts, text []byte) bool {
		if f.IDKind == ownID {
			if first, used := firstUse[f.IDHash]; !used {
				firstUse[f.IDHash] = uint32(xxh3.Hash(text))
			} else if first != uint32(xxh3.Hash(text)) {
				reused[f.IDHash] = true
			}
		}
		wanted := f.Refusable || f.NeedsLevel2 && !levelChecked
		levelChecked = levelChecked || f.NeedsLevel2
		return wanted
	})
	if err != nil || len(reused) == 0 {
		return err
	}
	return l.checkReused(ctx, reused)
}

// checkHeld has the agent judge those of the unsent events that are wanted.
func (l *appendLoad) checkHeld(ctx context.Context, wanted func(f *eventFacts, text []byte) bool) error {
	batch := checkBatch{load: l}
	err := l.eachUnsent(func(f *eventFacts, text []byte) error {
		if wanted(f, text) {
			batch.add(f, text)
		}
		return batch.sendFrom(ctx, appendRequestBytes)
	})
	if err != nil {
		return err
	}
	return batch.sendFrom(ctx, 1)
}

// checkReused is for ids that the input gives to events with different JSON. One may yet be a retry of the other,
// so the agent gets each later event in one request with the first.
func (l *appendLoad) checkReused(ctx context.Context, reused map[uint64]bool) error {
	batch, firsts := checkBatch{load: l}, map[uint64][]byte{}
	err := l.eachUnsent(func(f *eventFacts, text []byte) error {
		if first, used := firsts[f.IDHash]; used {
			batch.add(f, first)
			batch.add(f, text)
		} else if reused[f.IDHash] {
			firsts[f.IDHash] = bytes.Clone(text)
		}
		return batch.sendFrom(ctx, appendRequestBytes)
	})
	if err != nil {
		return err
	}
	return batch.sendFrom(ctx, 1)
}

// eachUnsent visits the held events that no earlier run has sent.
func (l *appendLoad) eachUnsent(visit func(f *eventFacts, text []byte) error) error {
	var place int64
	return l.eachHeld(func(part appendPart) error {
		facts := part.Events
		for text := range bytes.Lines(part.Body) {
			if place++; place > l.attempt.Sent.Events {
				if err := visit(&facts[0], text); err != nil {
					return err
				}
			}
			facts = facts[1:]
		}
		return nil
	})
}

// checkBatch gathers the events of one request for a check.
type checkBatch struct {
	load *appendLoad
	part appendPart
}

func (b *checkBatch) add(f *eventFacts, text []byte) {
	b.part.Body, b.part.Events = append(b.part.Body, text...), append(b.part.Events, *f)
}

// sendFrom makes the request if it has at least so many bytes.
func (b *checkBatch) sendFrom(ctx context.Context, least int) error {
	if len(b.part.Body) < least {
		return nil
	}
	err := locate(b.load.client.Check(ctx, b.part.Body, b.load.cmd.Wait), b.part.Events)
	b.part.Body, b.part.Events = b.part.Body[:0], b.part.Events[:0]
	return err
}
