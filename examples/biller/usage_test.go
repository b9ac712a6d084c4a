package main

import (
	"encoding/json"
	"math/big"
	"strings"
	"testing"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestBug6105AnAmountThatAReaderMayRoundIsAString(t *testing.T) {
	for amount, want := range map[int64]string{1<<53 - 1: `9007199254740991`, 1 << 53: `"9007199254740992"`, -1 << 53: `"-9007199254740992"`} {
		u := usage{}
		for _, field := range []string{"running_us", "vcpu_milli_us", "memory_mib_us", "sizes_us", "values"} {
			u.add(item{"t", "{}", field, "n"}, big.NewInt(amount), 1)
		}
		if printed := string(testkit.Must(json.Marshal(u.lines()[0]))); strings.Count(printed, ":"+want) != 5 {
			t.Errorf("%d is printed in %s", amount, printed)
		}
	}
}
