package stripe

import (
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/larchpoint/plimsoll/internal/deliver/stripe/outbox"
	"github.com/larchpoint/plimsoll/internal/deliver/stripe/quantity"
)

// totalID is the id of a difference or an unproven amount. It spells out the amount, so that the mapping alone says what was settled, to any state.
type totalID struct {
	kind   string
	lane   outbox.Lane
	lost   int64 // the time of the stop, in seconds since 1970
	round  int   // rises with each settled or counted id, so that an equal amount gets another
	value  quantity.Quantity
	queued bool // it was read with queuedSuffix
}

// queuedSuffix ends the id of a difference that has become an event, of which Stripe may have a part.
const queuedSuffix = "/queued"

// countedPrefix marks a remembered id for which this state's totals already allow: an unproven amount
// that the state listed, or a queued difference that was settled while the state had its event.
const countedPrefix = "counted/"

func totalPrefix(kind string, lane outbox.Lane) string {
	return kind + "/" + url.QueryEscape(lane.Customer) + "/" + url.QueryEscape(lane.EventName) + "/"
}

func (t totalID) String() string {
	return fmt.Sprintf("%s%d/%d/%v", totalPrefix(t.kind, t.lane), t.lost, t.round, t.value)
}

// toDeduct returns the settled amounts of one kind that a lane's total since a time still includes, and the next id's round.
func toDeduct(remembered []string, kind string, lane outbox.Lane, since time.Time) (ids []totalID, nextRound int) {
	prefix := totalPrefix(kind, lane)
	largest := map[int]totalID{} // the ids of one round stand for the same usage, listed at different times
	for _, text := range remembered {
		rest, counted := strings.CutPrefix(text, countedPrefix)
		rest, ok := strings.CutPrefix(rest, prefix)
		if !ok {
			continue
		}
		id, value := totalID{kind: kind, lane: lane}, ""
		rest, id.queued = strings.CutSuffix(rest, queuedSuffix)
		if _, err := fmt.Sscanf(rest, "%d/%d/%s", &id.lost, &id.round, &value); err != nil || id.value.Scan(value) != nil {
			continue
		}
		switch nextRound = max(nextRound, id.round+1); {
		case counted, id.lost < since.Unix(), slices.Contains(remembered, countedPrefix+text):
		case id.queued:
			ids = append(ids, id)
		case id.value.Outweighs(largest[id.round].value):
			largest[id.round] = id
		}
	}
	return slices.AppendSeq(ids, maps.Values(largest)), nextRound
}
