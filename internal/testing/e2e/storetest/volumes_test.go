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
	"github.com/larchpoint/plimsoll/internal/store/seglog"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

// recurringEvent is the traffic that replicas pack into volumes: each sandbox has few events in a segment, and outlives the segment.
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

// startVolumes returns a loaded cell with segments of about 1 MiB.
func startVolumes(t *testing.T, flags ...string) *load {
	return newCell(t, 3, append([]string{"--max-bytes", "16MiB"}, flags...)...).startLoadOf(recurringEvent)
}

// volumes returns the files of the volumes that are finished, or else of those that are being written, oldest first.
func (r *replica) volumes(finished bool) []string {
	return slices.DeleteFunc(testkit.Must(filepath.Glob(r.dir+"/log/*.vol")), func(path string) bool {
		sources := testkit.Must(filepath.Glob(path[:strings.LastIndex(path, "-")] + "-*.seg"))
		return finished == (len(sources) > 0)
	})
}

func (r *replica) awaitVolumes(n int) (paths []string) {
	r.Helper()
	for len(paths) < n {
		had := len(paths)
		testkit.Eventually(r, "another volume", func() bool {
			paths = r.volumes(true)
			return len(paths) > had
		})
	}
	return paths
}

// awaitUnfinishedVolume looks often. A volume may be unfinished only briefly, and the store has room for few.
func (r *replica) awaitUnfinishedVolume() {
	r.Helper()
	for ctx := testkit.Context(r); len(r.volumes(false)) == 0; time.Sleep(time.Millisecond) {
		if ctx.Err() != nil {
			r.Fatal("gave up waiting for a volume to be begun, with", r.segments())
		}
	}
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
				want := recurringEvent(b.Host, seq)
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
		if found := r.readEvents(reader.StreamOptions{Sandbox: recurringEvent("h1", 7).Sandbox}); len(found) == 0 || !slices.Equal(found, wanted) {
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

// spoilSecondChunk flips a bit in a volume of a replica that is down.
func (r *replica) spoilSecondChunk(path string) {
	copied := r.TempDir()
	r.check(os.CopyFS(copied, os.DirFS(filepath.Dir(path))))
	log := testkit.Must(seglog.Open(disk.OS{}, copied, seglog.Options{}))
	volume, _, err := log.Export(firstEntry(path), 0)
	r.check(errors.Join(err, log.Close()))
	data := testkit.Must(os.ReadFile(path))
	data[volume.Slice.Parts[0].Bytes] ^= 1
	r.check(os.WriteFile(path, data, 0o600))
}

func TestP2CursorsOutlastPackingIntoVolumesAndKillsMeanwhile(t *testing.T) {
	l := startVolumes(t)
	var page struct{ Cursor cell.Cursor }
	const before = 15 // which ends inside a block
	l.check(l.replicas[0].get(fmt.Sprint("/v1/events?limit=", before), &page))
	if page.Cursor.Offset == 0 {
		t.Fatalf("the cursor %v is not inside an entry", page.Cursor)
	}
	for _, r := range slices.Concat(l.replicas, l.replicas) {
		r.awaitUnfinishedVolume()
		r.kill()
		r.start()
		l.roles()
	}
	for _, r := range l.replicas {
		r.awaitVolumes(2)
	}
	l.verifyContent()
	all := l.replicas[0].readEvents(reader.StreamOptions{})
	for _, r := range l.replicas {
		if rest := r.readEvents(reader.StreamOptions{From: page.Cursor}); !slices.Equal(rest, all[before:]) || firstEntry(r.volumes(true)[0]) > page.Cursor.Index {
			t.Errorf("%s has %d of %d events after the cursor, in %v", r.addr, len(rest), len(all), r.segments())
		}
	}
}

func TestP3LostVolumesAreRepairedAndThenCopiedToNewReplicas(t *testing.T) {
	c := newCell(t, 3, "--max-bytes", "16MiB")
	for i, r := range c.replicas { // so that no two replicas have the same volumes
		c.flags = []string{"--max-bytes", fmt.Sprint(16+3*i, "MiB")}
		r.kill()
		r.start()
		c.roles()
	}
	l := c.startLoadOf(recurringEvent)
	leader, others := c.roles()
	paths := leader.awaitVolumes(3)
	leader.spoilPart(paths[0], 0.3, 0.95) // the table and its parity
	leader.spoilPart(paths[1], 0.01, 0.02)
	c.check(os.Remove(paths[2]))
	others[0].spoilPart(others[0].awaitVolumes(1)[0], 0, 1)
	leader.readEvents(reader.StreamOptions{})

	spare := c.newReplica()
	c.run("cell", "add", "--spare", "--replica", spare.addr)
	testkit.Eventually(c, "the spare to serve", func() bool { return spare.status().Role == cell.Spare })
	others[0].kill()
	others[0].restore("")
	others[0].start()
	l.verifyContent()
	if !strings.Contains(leader.logged(), "repaired the log") || !strings.Contains(spare.logged(), "copied packed segments") {
		t.Error("nothing was repaired, or nothing was copied as files")
	}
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

func TestP1ASurvivorSalvagesVolumesThatFollowItsDamage(t *testing.T) {
	for name, spoil := range map[string]func(*replica, string){
		"a later chunk": (*replica).spoilSecondChunk,
		"the table":     func(r *replica, path string) { r.spoilPart(path, 0.3, 0.95) },
	} {
		t.Run(name, func(t *testing.T) {
			l := startVolumes(t)
			l.check(l.reader(nil).Register(testkit.Context(l), "slow", cell.Cursor{}))
			survivor := l.replicas[0]
			path := survivor.awaitVolumes(1)[0]

			// The second or third volume will have the only copy of this host's events.
			wiped := testkit.Must(producer.Open(producer.Config{Host: "wiped", Dir: t.TempDir(), Cell: "test", Replicas: l.addrs(), Net: l.net}))
			l.check(wiped.WaitEnrolled(testkit.Context(l)))
			l.saveBriefly(wiped)
			l.run("host", "retire", "wiped")
			_ = wiped.Close()
			survivor.awaitVolumePast(l.end())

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

// awaitVolumePast waits until a volume has been begun after an entry, so that the volumes before are finished.
// The later volume may be finished too, since a volume that is copied from a peer is unfinished for only a moment.
func (r *replica) awaitVolumePast(index uint64) {
	r.Helper()
	testkit.Eventually(r, "a later volume", func() bool {
		begun := slices.Concat(r.volumes(false), r.volumes(true))
		return slices.ContainsFunc(begun, func(path string) bool { return firstEntry(path) > index })
	})
}

func TestP1ACellIsRestoredFromAnArchiveOfVolumes(t *testing.T) {
	l, archive := startVolumes(t), "file://"+t.TempDir()
	for _, r := range l.replicas {
		r.awaitVolumes(2)
	}
	end := l.end()
	stop := testkit.Background(t, func(ctx context.Context) error {
		if cli.Main(ctx, []string{"archive", "--store", strings.Join(l.addrs(), ","), "--to", archive, "--every", "200ms"}, nil, io.Discard, io.Discard) != 0 {
			return errors.New("the archiver failed")
		}
		return nil
	})
	client := l.reader(nil)
	testkit.Eventually(l, "the archiver to pass the volumes", func() bool {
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

func TestP1ACopiedJournalIsComparedWithVolumes(t *testing.T) {
	l := startVolumes(t)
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
		r.awaitVolumePast(end)
	}
	twin := open(copied, l.addrs()...)
	defer twin.Close()
	l.check(twin.WaitLanded(testkit.Context(l)))
	l.verifyContent()
	if logged := testkit.Must(os.ReadFile(output.Name())); !bytes.Contains(logged, []byte("must be compared")) {
		t.Errorf("the copy made no comparison:\n%s", logged)
	}
}

// soonRecurringEvent is recurringEvent for the smaller volumes of a replica that has crampedBytes.
func soonRecurringEvent(host string, seq event.Seq) event.Event { return recurringEvent(host, seq%100) }

func TestP1DisksFillWhileVolumesAreWritten(t *testing.T) {
	l := newCell(t, 3, "--retain", "48h", cramped).startLoadOf(soonRecurringEvent)
	for _, r := range l.replicas {
		r.awaitUnfinishedVolume()
		l.check(os.WriteFile(fullPath(r.dir), []byte(".vol"), 0o600))
		testkit.Eventually(l, "packing to fail", func() bool { return strings.Contains(r.logged(), "could not be packed") })
		l.check(os.WriteFile(fullPath(r.dir), nil, 0o600))
		l.flows()
		l.check(os.Remove(fullPath(r.dir)))
		l.roles()
	}
	l.replicas[0].awaitVolumePast(l.end())
	l.verify()
}

func TestP1RetentionDropsVolumesAndTheCellGoesOn(t *testing.T) {
	for name, flags := range map[string][]string{"by age": {"--retain", "10s"}, "for space": {"--retain", "48h", cramped}} {
		t.Run(name, func(t *testing.T) {
			l := newCell(t, 3, append(flags, "--max-bytes", fmt.Sprint(crampedBytes))...).startLoadOf(soonRecurringEvent)
			for _, r := range l.replicas {
				path := r.awaitVolumes(2)[1]
				testkit.Eventually(l, "a volume to be dropped", func() bool {
					if held := r.status().Bytes; held > crampedBytes {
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
