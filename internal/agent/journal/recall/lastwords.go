package recall

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/dedupe"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retime"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retryid"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
)

// A duplicate of a recalled event lists its sandbox, which later recalled events may have renewed, resized or
// stopped. So the last word on each topic is kept among the recalled ids, under a key made from the sandbox's name.

// MaxLastWords is how many sandboxes' are gathered before they are stored.
const MaxLastWords = 1 << 14

// topics begin with the two that have no amount. The rest are the values of those names, in order.
var topics = [...]string{"stop", "event", event.LeaseMS, event.MemoryMiB, event.VCPUMilli}

const stopTopic, eventTopic, firstSizeTopic = 0, 1, 2

// lastWords has those of a reading that are not stored yet. An entry's Content is its amount, and it has no time if nothing was said.
type lastWords struct {
	names []running.Name // in order of appearance
	said  map[running.Name]*[len(topics)]retryid.Entry
}

func topicKey(name running.Name, topic int) uint64 {
	return ^retryid.Key(fmt.Sprintf("%q %q", name.Tenant, name.Sandbox)) - uint64(topic)
}

func isLater(a, b retryid.Entry) bool {
	return cmp.Or(cmp.Compare(a.Time, b.Time), a.Compare(b.Position)) > 0
}

// note takes a landed event.
func (l *lastWords) note(ids *retryid.Store, at place, e *event.Event) error {
	if !e.Type.IsLifecycle() {
		return nil
	}
	said := l.said[running.NameOf(e)]
	if said == nil {
		if len(l.names) >= MaxLastWords {
			if err := l.store(ids); err != nil {
				return err
			}
			if err := ids.SaveRecalled(); err != nil { // a file can have a key only once
				return err
			}
		}
		if l.said == nil {
			l.said = map[running.Name]*[len(topics)]retryid.Entry{}
		}
		name := running.Name{Tenant: strings.Clone(e.Tenant), Sandbox: strings.Clone(e.Sandbox)}
		said = new([len(topics)]retryid.Entry)
		l.said[name], l.names = said, append(l.names, name)
	}
	say := func(topic int, t event.Time, amount int64) {
		if word := (retryid.Entry{Position: at, Time: t, Content: uint32(min(amount, math.MaxUint32))}); isLater(word, said[topic]) {
			said[topic] = word
		}
	}
	if running.Stops(e.Type) {
		say(stopTopic, e.Time, 0)
		return nil
	}
	say(eventTopic, retime.Billed(e), 0)
	for _, v := range e.Values {
		if i := slices.Index(topics[firstSizeTopic:], v.Name); i >= 0 {
			say(firstSizeTopic+i, retime.Billed(e), v.Amount)
		}
	}
	return nil
}

// store hands them over, and is empty afterwards whatever happens.
func (l *lastWords) store(ids *retryid.Store) error {
	gathered := *l
	*l = lastWords{}
	for _, name := range gathered.names {
		for topic, word := range gathered.said[name] {
			if word.Time == event.Unset || !isLater(word, l.on(ids, name, topic)) {
				continue
			}
			word.Key = topicKey(name, topic)
			if err := ids.Recall(&word, word.Time); err != nil {
				return err
			}
		}
	}
	return nil
}

// on returns the last word on a topic, which has no time if there is none that can be read.
func (l *lastWords) on(ids *retryid.Store, name running.Name, topic int) retryid.Entry {
	word, known, err := ids.FindRecalled(topicKey(name, topic))
	if err != nil || !known {
		word = retryid.Entry{}
	}
	if said := l.said[name]; said != nil && isLater(said[topic], word) {
		return said[topic]
	}
	return word
}

// renewSince returns a renew that stands for a sandbox's events after one of them, if it has had any.
func (l *lastWords) renewSince(ids *retryid.Store, e *event.Event) (renew event.Event, ok bool) {
	renew = event.Event{Type: event.Renew, Tenant: e.Tenant, Sandbox: e.Sandbox, Time: l.on(ids, running.NameOf(e), eventTopic).Time}
	for topic := firstSizeTopic; topic < len(topics); topic++ {
		if word := l.on(ids, running.NameOf(e), topic); word.Time > e.Time {
			renew.Values = append(renew.Values, event.Value{Name: topics[topic], Amount: int64(word.Content)})
		}
	}
	return renew, renew.Time > e.Time
}

// NoteDuplicate lists a sandbox whose daemon has sent an event again that another journal has landed. That
// journal's events may be followed by this one's, whose stop must then end the sandbox again.
func (rc *Recaller) NoteDuplicate(given *event.Event, first dedupe.Saved, recalledUpTo event.Time) {
	if !given.Type.IsLifecycle() {
		return
	}
	e := *given
	e.Time = min(cmp.Or(given.Time, first.Time), first.Time)
	name, words := running.NameOf(&e), &rc.recalled.words
	landed := retryid.Entry{Time: first.Time, Position: place{Epoch: first.Epoch, Seq: first.Seq}}
	if !running.Stops(e.Type) && isLater(words.on(rc.Guard.IDs, name, stopTopic), landed) {
		return
	}
	_, own, err := rc.Guard.IDs.FindOwn(retryid.Key(e.ID))
	behind := rc.Sandboxes.LastTurn(name).Live && !rc.Sandboxes.HasLater(name, min(recalledUpTo, e.Time-1))
	if err == nil && !own || behind && running.Stops(e.Type) {
		rc.Sandboxes.NoteForeign(&e, rc.Sandboxes.Source(event.Unset))
		if renew, later := words.renewSince(rc.Guard.IDs, &e); later && !running.Stops(e.Type) {
			rc.Sandboxes.NoteForeign(&renew, rc.Sandboxes.Source(event.Unset))
		}
	}
}
