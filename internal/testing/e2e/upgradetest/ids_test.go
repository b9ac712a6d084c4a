package upgradetest

import (
	"encoding/json"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

type cloudEvent struct {
	ID   string
	Time event.Time
}

// onlyCloudEvent waits until an export of the cell has exactly one event, and returns that event's id and time.
func (l *Lab) onlyCloudEvent() (e cloudEvent) {
	l.Helper()
	testkit.Retry(l, func() error {
		out, err := l.Try(l.New, l.AsOperator("read", "--format", "cloudevents")...)
		if err != nil {
			return err
		}
		return json.Unmarshal([]byte(strings.TrimSpace(testkit.WithoutNotes(out))), &e)
	})
	return e
}

// An event lands at level 1, the cell is upgraded, and the survivor of a recovery has heard of neither. The event lands again
// at level 4, under a second CloudEvents id. Whoever has read the first id must be told: a follower by its cursor, and
// a reader of whole windows by the manifest.
func TestP7EveryReaderOfAnEventThatGetsASecondIDIsTold(t *testing.T) {
	r := Build(t)
	l := foundAt(t, r, r.New, cell.FirstLevel)
	host, biller := l.StartHost(r.New, "h"), l.StartBiller(r.New, "billing", "bills.db")
	l.awaitClose(biller)
	l.Replicas[0].Stop()
	host.save(plainEvent)
	first := l.onlyCloudEvent()
	var page struct {
		Cursor string
		Events []json.RawMessage
	}
	testkit.Eventually(t, "a page with the event", func() bool {
		return l.Net.Call(l.Ctx, l.Addrs[1], http.MethodGet, "/v1/events?level=4", nil, &page) == nil && len(page.Events) == 1
	})
	l.Upgrade()
	l.awaitClose(biller)
	host.Stop()
	biller.Stop()
	l.EmptyReplica(1)
	l.EmptyReplica(2)

	l.Replicas[0].Start(r.New)
	l.recoverFirst("--watermark", time.Now().UTC().Format(time.RFC3339Nano))
	l.recoverFirst("--bills", l.Path("bills.db"))
	host.Start(r.New)
	l.recoverFirst("--confirm")
	biller.Start(r.New)
	l.awaitClose(biller)
	if second := l.onlyCloudEvent(); second.Time != first.Time || !strings.HasPrefix(second.ID, first.ID+"-") {
		t.Fatalf("the event was %+v, and is now %+v", first, second)
	}
	for path, want := range map[string]cell.Code{
		"/v1/events?level=4&cursor=" + url.QueryEscape(page.Cursor): cell.CursorDiverged,
		"/v1/windows/" + first.Time.Window(time.Second).String():    cell.Resealed,
	} {
		if err := l.Net.Call(l.Ctx, l.Addrs[0], http.MethodGet, path, nil, new(any)); cell.CodeOf(err) != want {
			t.Errorf("%s gets %v, want %s", path, err, want)
		}
	}
	if billed := l.billed(r.New, "bills.db"); billed != 10 {
		t.Errorf("the biller has billed %d of 10", billed)
	}
}
