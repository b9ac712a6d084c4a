package naive_test

import (
	"errors"
	"reflect"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/biller/billing/naive"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestBug3646AFurtherSizeOfZeroIsNoResize(t *testing.T) {
	const raced = "a 0 claim size=8; b 2 adopt size=1; c 2.25 adopt; b 2.375 reap; a 2.5 renew; a 2.75 reap; c 10 reap"
	lastCover := func(sizes []event.Value) naive.Cover {
		h := billingtest.Parse(raced, time.Hour)
		h.Journals[0].Events[1].Sizes = sizes
		covers := naive.Rules(h.Names()[billingtest.Name{Tenant: "acme", Sandbox: "sb"}]).Covers
		last := covers[0]
		for _, c := range covers {
			if c.To > last.To {
				last = c
			}
		}
		last.Sizes = nil
		return last
	}
	var wrong error
	if !reflect.DeepEqual(lastCover(nil), lastCover([]event.Value{{Name: "gpu"}})) {
		wrong = errors.New("a racing renew that first says gpu: 0 passes on the old host's size")
	}
	testkit.KnownBug(t, 3646, wrong)
}
