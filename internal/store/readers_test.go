package store_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/store"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// The test stands in for the network: it delivers a registration's first try after its retry and the next one.
func TestADelayedRegistrationDoesNotUndoALaterOne(t *testing.T) {
	c := newCell(t, 1, store.Config{})
	register := func(at cell.Cursor) error {
		return c.operator.Call(testkit.Context(c), http.MethodPut, "/v1/readers/biller", cell.Reader{Cursor: at}, nil)
	}
	first := c.watermark().Cursor
	c.check(register(first))
	var later cell.Cursor
	testkit.Eventually(c, "the log to grow", func() bool {
		later = c.watermark().Cursor
		return later.Index > first.Index
	})
	c.check(register(later))
	_ = register(first) // nobody awaits its answer, and it may be refused
	var list struct {
		Readers []cell.ReaderStatus `json:"readers"`
	}
	if c.get("/v1/readers", &list); len(list.Readers) != 1 {
		t.Fatalf("the readers are %+v", list.Readers)
	}
	var wrong error
	if got := list.Readers[0].Cursor; got != later {
		wrong = fmt.Errorf("the reader is listed at entry %d after it registered %d", got.Index, later.Index)
	}
	testkit.KnownBug(t, 263, wrong)
}
