package storetest

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/producer"
	"github.com/larchpoint/plimsoll/internal/format/backup"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/generation"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

// numberedEvent is recurringEvent with a name that is short enough for a numbered block.
func numberedEvent(host string, seq event.Seq) event.Event {
	e := recurringEvent(host, seq)
	e.Sandbox = e.Sandbox[:100]
	return e
}

// startNumbered returns a loaded cell that is large enough to take numbered blocks, once some need only earlier definitions.
// Its whole log is then in one segment, most of which is those definitions.
func startNumbered(t *testing.T) *load {
	l := newCell(t, 3, "--max-bytes", "1GiB").startLoadOf(numberedEvent)
	testkit.Eventually(l, "a block that defines nothing", func() bool {
		var data []byte
		last := l.end() - 1
		if l.replicas[0].get(fmt.Sprintf("/v1/backup/log?level=%d&first=%d&last=%d", cell.HighestLevel, last, last), &data) != nil {
			return false
		}
		var e entry.Entry
		if e.Parse(testkit.Must(backup.DecodeStretch(data)).Entries[0].Data) != nil {
			return false
		}
		return slices.ContainsFunc(e.Landings, func(l entry.Landing) bool { return l.IsNumberedOf("") && generation.Preface(l.Block) == nil })
	})
	return l
}

// spoilDefinition damages the entry that first names the sandbox of an event.
func (r *replica) spoilDefinition(host string, seq event.Seq) {
	path := r.segments()[0]
	data := testkit.Must(os.ReadFile(path))
	at := bytes.Index(data, []byte(numberedEvent(host, seq).Sandbox[:20]))
	if at < 0 {
		r.Fatalf("%s does not name the sandbox", path)
	}
	r.spoilPart(path, float64(at)/float64(len(data)), float64(at+10)/float64(len(data)))
}

func TestP3DamagedDefinitionsAreRepairedFromPeers(t *testing.T) {
	l := startNumbered(t)
	victim, late := l.replicas[0], l.end()
	victim.kill() // or it would serve so short a log from memory
	victim.spoilDefinition("h1", 300)
	victim.start()
	l.roles()
	at := testkit.Must(l.reader(nil).Watermark(testkit.Context(l))).Cursor
	at.Index = late
	l.flows()
	if len(victim.readEvents(reader.StreamOptions{From: at})) == 0 {
		t.Error("no event follows the restart")
	}
	testkit.Eventually(l, "a repair", func() bool { return strings.Contains(victim.logged(), "repaired the log") })
	l.verifyContent()
}

func TestP1ASurvivorSalvagesWhatFollowsDamagedDefinitions(t *testing.T) {
	l := startNumbered(t)
	l.check(l.reader(nil).Register(testkit.Context(l), "slow", cell.Cursor{}))
	survivor := l.replicas[0]

	// The survivor will have the only copy of this host's events.
	wiped := testkit.Must(producer.Open(producer.Config{Host: "wiped", Dir: t.TempDir(), Cell: "test", Replicas: l.addrs(), Net: l.net}))
	l.check(wiped.WaitEnrolled(testkit.Context(l)))
	l.saveBriefly(wiped)
	l.run("host", "retire", "wiped")
	_ = wiped.Close()
	survivor.readEvents(reader.StreamOptions{}) // so it has all of those

	l.loseAllBut(survivor)
	survivor.spoilDefinition("h1", 300)
	for _, r := range l.replicas {
		r.start()
	}
	testkit.Eventually(l, "the damage to be found", func() bool { return strings.Contains(survivor.logged(), "damaged") })
	l.recoverFrom(survivor)
	l.verifyContent()
}

// Each of the host's appends has a new sandbox, so nearly every one of its entries has definitions.
func TestBug5440AWipedHostLosesOnlyTheEventsOfADamagedSector(t *testing.T) {
	const events, damagedSeq, sector = 60, 10, 4096
	const mostInSector = 2 + sector/300 // each has a name and a label of 340 bytes
	l := startNumbered(t)
	l.check(l.reader(nil).Register(testkit.Context(l), "slow", cell.Cursor{}))
	survivor := l.replicas[0]
	wiped := testkit.Must(producer.Open(producer.Config{Host: "wiped", Dir: t.TempDir(), Cell: "test", Replicas: l.addrs(), Net: l.net}))
	l.check(wiped.WaitEnrolled(testkit.Context(l)))
	for seq := range event.Seq(events) {
		testkit.Must(wiped.Append(testkit.Context(l), []event.Event{numberedEvent("wiped", seq+1)}))
		testkit.Eventually(l, "the event to land", func() bool { return wiped.Status().LandedSeq > seq })
	}
	l.run("host", "retire", "wiped")
	_ = wiped.Close()
	survivor.readEvents(reader.StreamOptions{}) // so it has all of those

	l.loseAllBut(survivor)
	path := survivor.segments()[0]
	data := testkit.Must(os.ReadFile(path))
	at := bytes.Index(data, []byte(numberedEvent("wiped", damagedSeq).Sandbox)) / sector * sector
	clear(data[at : at+sector])
	l.check(os.WriteFile(path, data, 0o600))
	for _, r := range l.replicas {
		r.start()
	}
	testkit.Eventually(l, "the damage to be found", func() bool { return strings.Contains(survivor.logged(), "damaged") })
	l.recoverFrom(survivor)
	l.run("host", "declare-lost", "wiped", "--epoch", "1", "--reason", "its disk was wiped", "--yes")
	testkit.Eventually(l, "all but the sector's events to land again", func() bool {
		landed := 0
		l.check(l.reader(survivor).Stream(testkit.Context(l), reader.StreamOptions{Host: "wiped"}).Each(testkit.Context(l), func(p *reader.Page) error {
			for _, b := range p.Batches {
				landed += b.Len()
			}
			return nil
		}))
		return landed >= events-mostInSector
	})
}
