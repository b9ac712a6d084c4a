package block

import (
	"testing"

	"pgregory.net/rapid"

	"github.com/larchpoint/plimsoll/internal/testing/eventtest"
)

func TestABlockMentionsEachOfItsTenantsAndSandboxes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		events := eventtest.Batch(1, 200).Draw(t, "events")
		data := Append(nil, eventtest.Columns(events))
		for _, e := range events {
			if !MayMention(data, e.Tenant, "", e.Sandbox) {
				t.Fatalf("%q and %q are not mentioned", e.Tenant, e.Sandbox)
			}
		}
		if Count(data) != len(events) || MayMention(data, "a name that no generator makes") {
			t.Fatal("the count is wrong, or anything is mentioned")
		}
	})
}
