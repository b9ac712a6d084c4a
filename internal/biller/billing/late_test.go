package billing_test

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestBug5104EventsThatAreAlwaysLateNeedNothingOfTheirSandboxsPast(t *testing.T) {
	for name, kinds := range map[string][]event.Type{
		"it only renews": {event.Renew},
		"it hibernates":  {event.Renew, event.Renew, event.Hibernate, event.Wake},
	} {
		for _, lag := range []time.Duration{2 * time.Minute, 5 * time.Hour} { // within its lease, and far beyond
			t.Run(name+" "+lag.String(), func(t *testing.T) {
				a := newAgedBook(1, func(minute int, emit func(int, int, event.Type)) {
					if minute == 0 {
						emit(0, 0, event.Claim)
					} else {
						emit(0, 0, kinds[minute%len(kinds)])
					}
				})
				a.lag = lag
				for range 200 {
					a.live(t, 1)
					_, _, err := a.book.Save() // which archives what has been put away
					testkit.Check(t, err)
				}
				if _, held, _ := a.book.Save(); a.pages.finds > 0 || held > 2000 {
					t.Error(hoursCost{int64(a.pages.finds), held})
				}
			})
		}
	}
}
