package storetest

import (
	"bytes"
	"context"
	"crypto/sha3"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/producer"
	"github.com/larchpoint/plimsoll/internal/cli"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

// recurringEvent is traffic whose sandboxes outlive a segment.
func recurringEvent(host string, seq event.Seq) event.Event {
	sandbox, kind := seq%600, event.Claim
	if host == "wiped" { // which can retire only if it runs no sandbox
		kind = event.Reap
	}
	name := base64.RawURLEncoding.EncodeToString(sha3.SumSHAKE128(fmt.Append(nil, host, sandbox), 200))
	return event.Event{
		Type: kind, Tenant: fmt.Sprint("tenant-", sandbox%7), Sandbox: name,
		Labels: []event.Label{{Name: "image", Text: strings.Repeat("compressible", 20)}},
	}
}

// startHistory returns a loaded cell with segments of about 1 MiB.
func startHistory(t *testing.T, flags ...string) *load {
	return newCell(t, 3, append([]string{"--max-bytes", "16MiB"}, flags...)...).startLoadOf(recurringEvent)
}

// awaitSegments returns the files of the closed segments, oldest first, once there are so many.
func (r *replica) awaitSegments(n int) (paths []string) {
	r.Helper()
	for len(paths) <= n {
		had := len(paths)
		testkit.Eventually(r, "another segment", func() bool {
			paths = testkit.Must(filepath.Glob(r.dir + "/log/*.seg"))
			return len(paths) > had
		})
	}
	return paths[:len(paths)-1]
}

// firstEntry returns the index that a file of the log is named for.
func firstEntry(path string) uint64 {
	return testkit.Must(strconv.ParseUint(filepath.Base(path)[:16], 16, 64))
}

// readEvents names the events of the load's own hosts that a stream gives, in order. Each must have the content that was saved.
func (r *replica) readEvents(options reader.StreamOptions) (names []string) {
	r.Helper()
	r.check(r.reader(r).Stream(testkit.Context(r), options).Each(testkit.Context(r), func(p *reader.Page) error {
		for _, b := range p.Batches {
			for i, e := range b.All() {
				seq := b.FirstSeq + event.Seq(i)
				want := r.eventAt(b.Host, seq)
				if e.Type != want.Type || e.Tenant != want.Tenant || e.Sandbox != want.Sandbox || !slices.Equal(e.Labels, want.Labels) {
					return fmt.Errorf("P3: seq %d of %v is %+v", seq, b.Producer, e)
				}
				if options.Sandbox == "" || options.Sandbox == e.Sandbox {
					names = append(names, fmt.Sprint(b.Host, " ", seq))
				}
			}
		}
		return nil
	}))
	return names
}

// verifyContent is verify, and also checks each event's content and a search for one sandbox.
func (l *load) verifyContent() {
	l.Helper()
	l.verify()
	for _, r := range l.replicas {
		if r.process == nil {
			continue
		}
		all, wanted := r.readEvents(reader.StreamOptions{}), []string(nil)
		for seq := 7; slices.Contains(all, fmt.Sprint("h1 ", seq)); seq += 600 {
			wanted = append(wanted, fmt.Sprint("h1 ", seq))
		}
		if found := r.readEvents(reader.StreamOptions{Sandbox: l.eventAt("h1", 7).Sandbox}); len(found) == 0 || !slices.Equal(found, wanted) {
			l.Errorf("%s finds %v, and has %v", r.addr, found, wanted)
		}
	}
}

// spoilPart overwrites the bytes of a file between two fractions of its size.
func (r *replica) spoilPart(path string, from, to float64) {
	f := testkit.Must(os.OpenFile(path, os.O_WRONLY, 0))
	size := float64(testkit.Must(f.Stat()).Size())
	_, err := f.WriteAt(bytes.Repeat([]byte{0xA5}, int(size*(to-from))), int64(size*from))
	r.check(errors.Join(err, f.Close()))
}

func TestP2ACursorInsideABlockOutlastsKills(t *testing.T) {
	l := startHistory(t)
	var page struct{ Cursor cell.Cursor }
	const before = 15 // which ends inside a block
	l.check(l.replicas[0].get(fmt.Sprint("/v1/events?limit=", before), &page))
	if page.Cursor.Offset == 0 {
		t.Fatalf("the cursor %v is not inside an entry", page.Cursor)
	}
	for _, r := range slices.Concat(l.replicas, l.replicas) {
		r.kill()
		r.start()
		l.roles()
	}
	for _, r := range l.replicas {
		r.awaitSegments(2)
	}
	l.verifyContent()
	all := l.replicas[0].readEvents(reader.StreamOptions{})
	for _, r := range l.replicas {
		if rest := r.readEvents(reader.StreamOptions{From: page.Cursor}); !slices.Equal(rest, all[before:]) {
			t.Errorf("%s has %d of %d events after the cursor, in %v", r.addr, len(rest), len(all), r.segments())
		}
	}
}

func TestP3LostSegmentsAreRepairedAndThenCopiedToNewReplicas(t *testing.T) {
	c := newCell(t, 3, "--max-bytes", "16MiB")
	for i, r := range c.replicas { // so that no two replicas have the same segments
		c.flags = []string{"--max-bytes", fmt.Sprint(16+3*i, "MiB")}
		r.kill()
		r.start()
		c.roles()
	}
	l := c.startLoadOf(recurringEvent)
	for _, r := range c.replicas {
		r.awaitSegments(3)
	}
	for _, r := range c.replicas { // or they would serve so short a log from memory, and never meet the damage
		r.kill()
		r.start()
		c.roles()
	}
	leader, others := c.roles()
	paths := leader.awaitSegments(3)
	leader.spoilPart(paths[0], 0.3, 0.95)
	leader.spoilPart(paths[1], 0.01, 0.02)
	c.check(os.Remove(paths[2]))
	others[0].spoilPart(others[0].awaitSegments(1)[0], 0, 1)
	leader.readEvents(reader.StreamOptions{})
	testkit.Eventually(c, "a repair", func() bool { return strings.Contains(leader.logged(), "repaired the log") })

	spare := c.newReplica()
	c.run("cell", "add", "--spare", "--replica", spare.addr)
	testkit.Eventually(c, "the spare to serve", func() bool { return spare.status().Role == cell.Spare })
	others[0].kill()
	others[0].restore("")
	others[0].start()
	l.verifyContent()
}

// loseAllBut stops every replica, and empties all but one.
func (c *testCell) loseAllBut(survivor *replica) {
	for _, r := range c.replicas {
		if r.kill(); r != survivor {
			r.restore("")
		}
	}
}

func (c *testCell) recoverFrom(survivor *replica) {
	c.run("cell", "recover", "--replica", survivor.addr, "--watermark", event.TimeOf(time.Now()).String())
	survivor.says("--confirm")
	c.run("cell", "recover", "--replica", survivor.addr, "--confirm", "--no-bills")
}

func TestP1ASurvivorSalvagesWhatFollowsItsDamage(t *testing.T) {
	for name, spoil := range map[string]func(*replica, string){
		"a few entries":     func(r *replica, path string) { r.spoilPart(path, 0.6, 0.61) },
		"most of a segment": func(r *replica, path string) { r.spoilPart(path, 0.3, 0.95) },
	} {
		t.Run(name, func(t *testing.T) {
			l := startHistory(t)
			l.check(l.reader(nil).Register(testkit.Context(l), "slow", cell.Cursor{}))
			survivor := l.replicas[0]
			path := survivor.awaitSegments(1)[0]

			// A later segment will have the only copy of this host's events.
			wiped := testkit.Must(producer.Open(producer.Config{Host: "wiped", Dir: t.TempDir(), Cell: "test", Replicas: l.addrs(), Net: l.net}))
			l.check(wiped.WaitEnrolled(testkit.Context(l)))
			l.saveBriefly(wiped)
			l.run("host", "retire", "wiped")
			_ = wiped.Close()
			survivor.awaitSegmentPast(l.end())

			l.loseAllBut(survivor)
			spoil(survivor, path)
			for _, r := range l.replicas {
				r.start()
			}
			testkit.Eventually(l, "the scrub", func() bool { return strings.Contains(survivor.logged(), "the log is damaged") })
			l.recoverFrom(survivor)
			l.verifyContent()
		})
	}
}

func (l *load) saveBriefly(p *producer.Producer) {
	saving, stop := context.WithTimeout(l.Context(), 500*time.Millisecond)
	defer stop()
	l.save(saving, p)
}

// end returns the index of the log's end.
func (c *testCell) end() uint64 {
	return testkit.Must(c.reader(nil).Watermark(testkit.Context(c))).Cursor.Index
}

// awaitSegmentPast waits until a segment has been begun after an entry.
func (r *replica) awaitSegmentPast(index uint64) {
	r.Helper()
	testkit.Eventually(r, "a later segment", func() bool {
		return slices.ContainsFunc(testkit.Must(filepath.Glob(r.dir+"/log/*.seg")), func(path string) bool { return firstEntry(path) > index })
	})
}

func TestP1ACellIsRestoredFromAnArchiveOfManySegments(t *testing.T) {
	l, archive := startHistory(t), "file://"+t.TempDir()
	for _, r := range l.replicas {
		r.awaitSegments(2)
	}
	end := l.end()
	stop := testkit.Background(t, func(ctx context.Context) error {
		if cli.Main(ctx, []string{"archive", "--store", strings.Join(l.addrs(), ","), "--to", archive, "--every", "200ms"}, nil, io.Discard, io.Discard) != 0 {
			return errors.New("the archiver failed")
		}
		return nil
	})
	client := l.reader(nil)
	testkit.Eventually(l, "the archiver to pass the segments", func() bool {
		return slices.ContainsFunc(testkit.Must(client.Readers(testkit.Context(l))), func(r cell.Reader) bool {
			return strings.HasPrefix(r.Name, "archive") && r.Cursor.Index > end
		})
	})
	stop()
	l.loseAllBut(nil)
	restored := l.replicas[0]
	restored.powerOff()
	for _, args := range [][]string{{"archive", "verify", "--to", archive}, {"cell", "recover", "--from", archive, "--dir", restored.dir}} {
		if status, output := command(t, args...); status != 0 {
			t.Fatalf("%v: %s", args, output)
		}
	}
	for _, r := range l.replicas {
		r.start()
	}
	restored.says("cell recover")
	l.recoverFrom(restored)
	l.verifyContent()
}

func TestP1ACopiedJournalIsComparedWithClosedSegments(t *testing.T) {
	l := startHistory(t)
	output := testkit.Must(os.Create(t.TempDir() + "/log"))
	defer output.Close()
	open := func(dir string, replicas ...string) *producer.Producer {
		return testkit.Must(producer.Open(producer.Config{Host: "twin", Dir: dir, Cell: "test", Replicas: replicas, Net: l.net, Log: slog.New(slog.NewTextHandler(output, nil))}))
	}
	dir, copied := t.TempDir(), t.TempDir()
	p := open(dir, l.addrs()...)
	l.check(errors.Join(p.WaitEnrolled(testkit.Context(l)), p.Close()))
	for _, r := range l.replicas {
		r.kill()
	}
	p = open(dir, l.addrs()...)
	l.saveBriefly(p)
	l.check(errors.Join(p.Close(), os.CopyFS(copied, os.DirFS(dir))))
	for _, r := range l.replicas {
		r.start()
	}

	// The original lands what the two share, and one event more.
	p = open(dir, l.addrs()...)
	defer p.Close()
	l.mu.Lock()
	next := event.Seq(len(l.saved[event.Producer{Host: "twin", Epoch: 1}]) + 1)
	l.mu.Unlock()
	l.note("twin", testkit.Must(p.Append(testkit.Context(l), []event.Event{recurringEvent("twin", next)})))
	l.check(p.WaitLanded(testkit.Context(l)))
	end := l.end()
	for _, r := range l.replicas {
		r.awaitSegmentPast(end)
	}
	twin := open(copied, l.addrs()...)
	defer twin.Close()
	l.check(twin.WaitLanded(testkit.Context(l)))
	l.verifyContent()
	if logged := testkit.Must(os.ReadFile(output.Name())); !bytes.Contains(logged, []byte("must be compared")) {
		t.Errorf("the copy made no comparison:\n%s", logged)
	}
}

// soonRecurringEvent is recurringEvent for the smaller segments of a replica that has crampedBytes.
func soonRecurringEvent(host string, seq event.Seq) event.Event { return recurringEvent(host, seq%100) }

func TestP1RetentionDropsSegmentsAndTheCellGoesOn(t *testing.T) {
	for name, store := range map[string]struct {
		flags []string
		bytes int64
	}{
		"by age":    {[]string{"--retain", "10s"}, 3 * crampedBytes}, // the load is a third of a MiB a second
		"for space": {[]string{"--retain", "48h", cramped}, crampedBytes},
	} {
		t.Run(name, func(t *testing.T) {
			l := newCell(t, 3, append(store.flags, "--max-bytes", fmt.Sprint(store.bytes))...).startLoadOf(soonRecurringEvent)
			for _, r := range l.replicas {
				path := r.awaitSegments(2)[1]
				testkit.Eventually(l, "a segment to be dropped", func() bool {
					if held := r.status().Bytes; held > store.bytes {
						t.Fatalf("%s holds %d bytes", r.addr, held)
					}
					return !slices.Contains(r.segments(), path)
				})
			}
			l.flows()
			l.verify()
		})
	}
}
