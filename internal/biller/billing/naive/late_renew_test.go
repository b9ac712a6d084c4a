package naive_test

import (
	"testing"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestP9ALateRenewBillsNoSleepAfterTheNewHostRepeatedItsClaim(t *testing.T) {
	testkit.Check(t, wrongCharge([]happening{
		{"a", 0, event.Claim, 2000}, {"b", 2000, event.Adopt, 0}, {"b", 3000, event.Claim, 2000}, {"a", 5000, event.Renew, 0},
		{"b", 7000, event.Renew, 0}, {"b", 8000, event.Hibernate, 0}, {"a", 20_000, event.Reap, 0},
	}, 15_000, 0))
}

func TestP9ALateRenewBillsNoSleepThatBeganBeforeIt(t *testing.T) {
	testkit.Check(t, wrongCharge([]happening{
		{"a", 0, event.Claim, 2000}, {"b", 2000, event.Adopt, 0}, {"b", 3500, event.Hibernate, 0}, {"a", 5000, event.Renew, 0}, {"a", 20_000, event.Reap, 0},
	}, 4500, 0))
}
