package deliver_test

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/larchpoint/plimsoll/internal/deliver"
	"github.com/larchpoint/plimsoll/internal/deliver/envelope"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// secondDatabase delivers a first database's rows. It returns one with other amounts for the same tenants, and the same receiver.
func secondDatabase(t *testing.T, atomic bool) (second *world, firstPlace string) {
	first := plainWorld(t, atomic)
	testkit.Check(t, first.settle(first.newCourier(first.newState())))
	second = plainWorld(t, atomic)
	second.life, second.charged = 1, first.charged
	for _, next := range second.stream {
		if next.row != nil {
			next.row.RunningUS.SetInt64(7)
		}
	}
	return second, first.place
}

const rowsOfBoth = 24

// sharedTopic is a receiver that also keeps another delivery's place.
type sharedTopic struct {
	keeper
	other string
}

func (s sharedTopic) OtherPlaces() map[string]string { return map[string]string{"first": s.other} }

func TestASecondDatabaseNeedsAPrefixForATopicAndCannotChangeIt(t *testing.T) {
	w, firstPlace := secondDatabase(t, true)
	store := w.newState()
	for _, c := range []struct{ prefix, says string }{{"", "give this delivery an --id-prefix"}, {"b-", "<nil>"}, {"c-", `--id-prefix of "b-"`}, {"", `--id-prefix of "b-"`}} {
		courier := w.newCourier(store)
		courier.Receiver, courier.IDPrefix = sharedTopic{keeper{w}, firstPlace}, c.prefix
		if err := w.settle(courier); !strings.Contains(fmt.Sprint(err), c.says) {
			t.Fatalf("the prefix %q gives %v", c.prefix, err)
		}
		if c.prefix == "c-" {
			store = w.newState() // the place has the prefix too
		}
	}
	if len(w.charged) != rowsOfBoth {
		t.Errorf("%d rows are charged", len(w.charged))
	}
}

func TestASecondDatabaseNeedsAPrefixThoughTheFirstHasSentNothing(t *testing.T) {
	first, second := plainWorld(t, true), plainWorld(t, true)
	first.faulty = false
	courier := first.newCourier(first.newState())
	courier.Receiver = sharedTopic{keeper: keeper{first}}
	testkit.Must(courier.Step(t.Context()))
	courier = second.newCourier(second.newState())
	courier.Receiver = sharedTopic{keeper{second}, first.place}
	if err := second.settle(courier); len(first.charged) > 0 || !strings.Contains(fmt.Sprint(err), "give this delivery an --id-prefix") {
		t.Errorf("after %d rows of the first, the second gives %v", len(first.charged), err)
	}
}

// racingTopic shows the other delivery's place only from the second look on.
type racingTopic struct {
	sharedTopic
	looks *int
}

func (r racingTopic) Resume(ctx context.Context) (string, error) {
	*r.looks++
	return r.sharedTopic.Resume(ctx)
}

func (r racingTopic) OtherPlaces() map[string]string {
	if *r.looks < 2 {
		return nil
	}
	return r.sharedTopic.OtherPlaces()
}

func TestASecondDatabaseNeedsAPrefixThoughBothDeliveriesStartTogether(t *testing.T) {
	w, firstPlace := secondDatabase(t, true)
	store, topic := w.newState(), racingTopic{sharedTopic{keeper{w}, firstPlace}, new(int)}
	for _, c := range []struct{ prefix, says string }{{"", "an --id-prefix"}, {"", "an --id-prefix"}, {"b-", "<nil>"}} {
		courier := w.newCourier(store)
		courier.Receiver, courier.IDPrefix = topic, c.prefix
		if err := w.settle(courier); !strings.Contains(fmt.Sprint(err), c.says) {
			t.Fatalf("the prefix %q gives %v", c.prefix, err)
		}
	}
	if len(w.charged) != rowsOfBoth {
		t.Errorf("%d rows are charged", len(w.charged))
	}
}

// setIDPrefix makes the world a database of other cells.
func (w *world) setIDPrefix(prefix string) {
	w.idPrefix = prefix
	for _, next := range w.stream {
		if next.row != nil {
			next.row.ID = prefix + next.row.ID
		}
	}
}

func TestTwoDatabasesRowsAndMarkersReachOneWebhookWithNoFlag(t *testing.T) {
	var out bytes.Buffer
	for _, prefix := range []string{"", "second00-"} {
		w := plainWorld(t, false)
		w.setIDPrefix(prefix)
		courier := w.newCourier(w.newState())
		courier.Receiver = envelope.NewPrinter(&out)
		testkit.Check(t, w.settle(courier))
	}
	events, ids := decodeLines[cloudEvent](out.Bytes()), map[string]bool{}
	for _, e := range events {
		ids[e.ID] = true
	}
	if len(events) <= rowsOfBoth || len(ids) != len(events) {
		t.Errorf("%d events have %d ids", len(events), len(ids))
	}
}

func TestAStateSendsNothingOfADatabaseWhoseIdsBeginOtherwise(t *testing.T) {
	w := plainWorld(t, false)
	store := w.newState()
	testkit.Check(t, w.settle(w.newCourier(store)))
	w.setIDPrefix("second00-")
	if err := w.settle(w.startingOver(store)); !strings.Contains(fmt.Sprint(err), "needs its own --state") || len(w.charged) != rowsOfBoth/2 {
		t.Errorf("%d rows are charged, with %v", len(w.charged), err)
	}
}

func TestBug5006ATopicGetsNothingOfADatabaseWhoseIdsBeginOtherwise(t *testing.T) {
	w := plainWorld(t, true)
	testkit.Check(t, w.settle(w.newCourier(w.newState())))
	place := w.place
	w.setIDPrefix("second00-")
	w.life++
	for _, courier := range []*deliver.Courier{w.newCourier(w.newState()), w.startingOver(w.newState())} {
		err := w.settle(courier)
		if said := fmt.Sprint(err); !strings.Contains(said, "its own topic") || strings.Contains(said, "--start-over") || len(w.charged) != rowsOfBoth/2 || w.place != place {
			t.Errorf("%d rows are charged, and the place is %s, with %v", len(w.charged), w.place, err)
		}
	}
}
