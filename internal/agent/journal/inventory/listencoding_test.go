package inventory

import (
	"bytes"
	"testing"

	"github.com/larchpoint/plimsoll/internal/agent/journal/frames"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestTheListIsEncodedAsAnyOtherFileIs(t *testing.T) {
	stored := running.Stored{Sandbox: Sandbox{Name: running.Name{Tenant: "Zoë <&>", Sandbox: "s"}, Time: 5, Ended: 6}, Boot: 1 << 60, Slow: true}
	testkit.Check(t, stored.Sizes.UnmarshalJSON([]byte(`{"gpu": 8, "disk": 1}`)))
	full := sandboxList{Dropped: []running.Dropped{{Hashes: bytes.Repeat([]byte{1, 255}, 40_000)}}, Downs: []moment{{Time: 7}}}
	for range 1000 {
		full.Sandboxes = append(full.Sandboxes, stored)
	}
	for _, list := range []sandboxList{{}, full} {
		if got, want := encodeList(&list), frames.Encode(list); !bytes.Equal(got, want) {
			t.Errorf("it is\n%.300q, and not\n%.300q", got, want)
		}
	}
}
