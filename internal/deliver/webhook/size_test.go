package webhook

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/internal/deliver"
	"github.com/larchpoint/plimsoll/internal/deliver/sample"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// limited is an endpoint behind a gateway, on a simulated clock.
type limited struct {
	page    []bills.Row
	gap     time.Duration // between the requests that it takes
	tooSoon gateway
	most    int // events in a request that does not time out, or 0

	mu                    sync.Mutex
	upAt, next            time.Time
	rows, batches, cutOff int
}

func (l *limited) RoundTrip(request *http.Request) (*http.Response, error) {
	body := testkit.Must(io.ReadAll(request.Body))
	time.Sleep(time.Duration(xxh3.HashSeed(body, *firstSeed) % uint64(time.Millisecond))) // so the seed alone orders the lanes
	return l.judge(bytes.Count(body, []byte("specversion"))).RoundTrip(request)
}

func (l *limited) judge(events int) gateway {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case time.Now().Before(l.upAt):
		return gateway{http.StatusBadGateway, 1100 * time.Millisecond}
	case time.Now().Before(l.next):
		return l.tooSoon
	case l.most > 0 && events > l.most:
		l.cutOff++
		return gateway{http.StatusGatewayTimeout, 10 * time.Second}
	}
	l.next, l.rows, l.batches = time.Now().Add(l.gap), l.rows+events, l.batches+1
	return gateway{status: http.StatusOK}
}

func (l *limited) receiver() *Receiver {
	receiver := testkit.Must(Open(testkit.Must(ParseURL("http://127.0.0.1")), deliver.Options{Secret: newSecret})).(*Receiver)
	receiver.endpoint.client.Transport = l
	return receiver
}

// sendPage sends the page into an outage, with the service's pauses. It returns how many batches were taken.
func (l *limited) sendPage(t *testing.T, receiver *Receiver, outage time.Duration) int {
	const firstPause = 100 * time.Millisecond
	l.upAt, l.rows, l.batches, l.cutOff = time.Now().Add(outage), 0, 0, 0
	for pause := firstPause; time.Since(l.upAt) < time.Hour && l.batches < 300; pause = min(2*pause, 15*time.Second) {
		_, err := receiver.SendRows(t.Context(), l.page)
		busy, failed := errors.AsType[*deliver.BusyError](err)
		if !failed {
			testkit.Check(t, err)
			break
		}
		if busy.Progressed {
			pause = firstPause
		}
		time.Sleep(pause)
	}
	if l.rows != len(l.page) {
		t.Fatalf("%d rows were taken, in %d batches", l.rows, l.batches)
	}
	testkit.Check(t, receiver.Commit(t.Context(), nil, ""))
	return l.batches
}

func TestBatchesAreWholeAgainAfterEachSlowOutageWhateverLimitsTheRate(t *testing.T) {
	testkit.Slow(t)
	for _, tooSoon := range []gateway{{429, 0}, {503, 1100 * time.Millisecond}, {504, 0}} {
		synctest.Test(t, func(t *testing.T) {
			l := &limited{page: sample.Rows(1000, 1), tooSoon: tooSoon}
			receiver := l.receiver()
			healthy := l.sendPage(t, receiver, 0)
			l.gap = time.Second / 2
			for range 2 {
				if batches := l.sendPage(t, receiver, 3*time.Minute); batches > 3*healthy || tooSoon.status != 504 && batches > healthy+2 {
					t.Errorf("with %+v, a page took %d batches after an outage, and %d before", tooSoon, batches, healthy)
				}
			}
		})
	}
}

func TestALastingLimitOnSizeIsFoundAgainAfterAnOutageAndSeldomTested(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &limited{page: sample.Rows(1000, 1), most: 12}
		receiver := l.receiver()
		l.sendPage(t, receiver, 0)
		l.sendPage(t, receiver, 3*time.Minute)
		delayed := 0
		for range 5 {
			if batches := l.sendPage(t, receiver, 0); batches > len(l.page)/(l.most/2)+lanes { // halving ends within a factor of 2
				t.Errorf("a page took %d batches", batches)
			}
			delayed += min(l.cutOff, 1)
		}
		if delayed > 1 {
			t.Errorf("%d of 5 pages met a timeout", delayed)
		}
	})
}
