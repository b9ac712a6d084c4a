package billing

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
)

func newCloser() *closer { return New(Options{Cells: 2, Window: time.Second}).closers[0] }

func sampleShard() []byte {
	c, sh := newCloser(), &shardState{asOf: 9e9}
	host, tenant := c.book.hostNumber(Host{1, "h"}), c.book.tenantNumber("tenant")
	hosts := []history{{summary{host: host, last: rank{9e9, 2}, covering: true, lease: 1e6}, []rank{{8e9, 1}}}}
	sh.add(Key{1}, tenant, false, hosts)
	sh.stragglers, c.shard = []step{{window: 8e9, due: 9e9, place: 7e9, until: 8e9, kind: event.Renew, events: 2}}, sh
	c.record(Key{2}, false, hosts)
	return c.encode(nil, sh)
}

func TestDamagedOrNewerStateIsRefused(t *testing.T) {
	good := sampleShard()
	for i := range good {
		bad := slices.Clone(good)
		bad[i] ^= 4
		for _, state := range [][]byte{bad, good[:i]} {
			if err := newCloser().decode(&shardState{}, state); !errors.Is(err, ErrBadState) {
				t.Fatalf("damage at byte %d: %v", i, err)
			}
		}
	}
	if err := newCloser().decode(&shardState{}, seal([]byte{formatVersion + 1})); err == nil || !strings.Contains(err.Error(), "version 3") {
		t.Fatal(err)
	}
}

func FuzzDecodeState(f *testing.F) {
	good := sampleShard()
	f.Add(good[:len(good)-4])
	f.Fuzz(func(t *testing.T, body []byte) {
		c, state := newCloser(), seal(slices.Clone(body))
		_, _ = SplitParcels([][]byte{state}, 0)
		var sh, again shardState
		if c.decode(&sh, state) != nil {
			return
		}
		_ = c.book.remember(sh.retired, map[Key][]history{{2}: nil})
		encoded := c.encode(nil, &sh)
		if err := c.decode(&again, encoded); err != nil || len(again.heads) != len(sh.heads) || !slices.Equal(again.retired, sh.retired) {
			t.Fatalf("a decoded shard does not survive encoding: %v", err)
		}
	})
}
