package entry_test

import (
	"bytes"
	"errors"
	"testing"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/generation"
	"github.com/larchpoint/plimsoll/internal/testing/eventtest"
)

// numberer makes the landings of one host, each of one renew.
type numberer struct {
	generation.Encoder
	host string
	seq  event.Seq
}

func renewOf(sandbox string) *event.Columns {
	return eventtest.Columns([]event.Event{{Type: event.Renew, Tenant: "t", Sandbox: sandbox, Time: 1}})
}

func (n *numberer) landing(t *testing.T, sandbox string) entry.Landing {
	n.seq++
	data, err := n.Append(nil, n.seq, renewOf(sandbox))
	if err != nil {
		t.Fatal(err)
	}
	return entry.Landing{Host: []byte(n.host), Epoch: 1, FirstSeq: n.seq, Count: 1, Block: data}
}

func entryOf(lookback uint64, landings ...entry.Landing) *entry.Entry {
	e := &entry.Entry{Landings: landings, Events: uint32(len(landings))}
	e.Lookback = lookback
	return e
}

func TestAnEntryThatEndsAGenerationCanBeFollowedTwice(t *testing.T) {
	var tables entry.Tables
	host := numberer{host: "a"}
	tables.Follow(1, entryOf(0, host.landing(t, "one")))
	last := host.landing(t, "two")
	host.Begin()
	e := entryOf(1, last, host.landing(t, "three"))
	for range 2 {
		tables.Follow(2, e)
		for i, sandbox := range []string{"two", "three"} {
			if plain, err := e.Landings[i].Plain(); err != nil || !bytes.Equal(plain, block.Append(nil, renewOf(sandbox))) {
				t.Fatalf("the landing of %s is not its journal's block: %v", sandbox, err)
			}
		}
	}
}

func TestALandingWhoseDefinitionsWereMissedIsAnError(t *testing.T) {
	var tables entry.Tables
	host := numberer{host: "a"}
	host.landing(t, "one")
	e := entryOf(1, host.landing(t, "one"))
	tables.Follow(2, e)
	if err := e.Landings[0].Whole().DecodeBare(new(event.Columns)); !errors.Is(err, generation.ErrUndefined) {
		t.Fatal(err)
	}
}

func TestGenerationsBeforeTheLookbackAreForgotten(t *testing.T) {
	var tables entry.Tables
	gone, open := numberer{host: "gone"}, numberer{host: "open"}
	tables.Follow(10, entryOf(0, gone.landing(t, "one")))
	tables.Follow(20, entryOf(10, open.landing(t, "one")))
	tables.Follow(30, entryOf(10, open.landing(t, "one")))
	if hosts := tables.Hosts(); len(hosts) != 1 || hosts[0] != "open" {
		t.Fatalf("it has the tables of %v", hosts)
	}
}
