package usage

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/sys/survey"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestBug5908OnlyALargeViewWaitsForATurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := NewServer(func(context.Context) *survey.Fleet { return new(survey.Fleet) })
		d, _ := startDesk(t)
		s.desk.Store(d)
		testkit.Must(d.viewOf(t.Context(), "huge")).lines = fewLines + 1 // the desk keeps this view
		testkit.Check(t, s.viewTurns.Acquire(t.Context(), largeViewers))
		answered := make(chan error, 1)
		go func() {
			_, err := s.answer(t.Context(), &query{tenant: "huge"})
			answered <- err
		}()
		testkit.Must(s.answer(t.Context(), &query{tenant: "small"}))
		if synctest.Wait(); len(answered) > 0 {
			t.Fatal("a large view was summed with no turn")
		}
		s.viewTurns.Release(1)
		testkit.Check(t, <-answered)
	})
}

// slowClient reads nothing until its channel is closed.
type slowClient struct {
	http.ResponseWriter
	reads chan struct{}
}

func (c slowClient) Write(body []byte) (int, error) {
	<-c.reads
	return len(body), nil
}

func TestBug5908UnreadRepliesAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, large, reads := NewServer(nil), make([]byte, maxUnsent/4+1), make(chan struct{})
		var clients sync.WaitGroup
		for range 4 {
			clients.Go(func() { testkit.Check(t, s.send(slowClient{httptest.NewRecorder(), reads}, large)) })
		}
		synctest.Wait()
		if err := s.send(httptest.NewRecorder(), large); cell.CodeOf(err) != cell.Unavailable {
			t.Errorf("a further large reply gives %v", err)
		}
		testkit.Check(t, s.send(httptest.NewRecorder(), large[:fewBytes]))
		close(reads)
		clients.Wait()
		testkit.Check(t, s.send(httptest.NewRecorder(), large))
	})
}
