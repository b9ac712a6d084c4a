package producer

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

func TestP1ChangingLocalIDsOrAdoptingIsNoFork(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c, fs := startCell(t), memdisk.New(1)
	var want []string
	for life, step := range []struct{ local, cut bool }{{true, false}, {false, true}, {true, true}, {false, false}, {true, true}} {
		config := c.config(fs, step.cut)
		config.LocalIDs = step.local
		p, events := c.open(config), c.events(600)
		for i := range events {
			events[i].ID = fmt.Sprint(life, "-", i)
			if !step.local {
				want = append(want, events[i].ID)
			}
		}
		testkit.Must(p.Append(c.ctx, events))
		if !step.cut {
			c.check(p.WaitLanded(c.ctx))
		}
		if again := testkit.Must(p.Append(c.ctx, events[:1])); !again[0].Duplicate {
			t.Errorf("a retry gave %+v", again)
		}
		c.check(p.Close())
	}
	c.check(c.adopt(fs))
	c.wantStates("retired 3000")
	c.wantEachOnce(0)

	client := testkit.Must(reader.Open(reader.Options{Replicas: c.Addrs}))
	defer client.Close()
	var got []string
	c.check(client.Stream(c.ctx, reader.StreamOptions{}).Each(c.ctx, func(page *reader.Page) error {
		for _, b := range page.Batches {
			for _, e := range b.All() {
				if e.ID != "" {
					got = append(got, strings.Clone(e.ID))
				}
			}
		}
		return nil
	}))
	if !slices.Equal(got, want) {
		t.Errorf("%d ids landed, want the %d that were not local", len(got), len(want))
	}
}
