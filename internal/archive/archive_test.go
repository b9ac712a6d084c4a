package archive

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/archive/bucket"
	"github.com/larchpoint/plimsoll/internal/format/backup"
	"github.com/larchpoint/plimsoll/internal/format/crc"
	"github.com/larchpoint/plimsoll/internal/store"
	"github.com/larchpoint/plimsoll/internal/store/replica"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// frozen is a copy of testdata/v1, which must never be made again. That cell had windows of two
// seconds and three events, and was restored once, at entry 49.
type frozen struct {
	*testing.T
	Archive
	dir string
}

func openFrozen(t *testing.T) frozen {
	dir := t.TempDir()
	testkit.Check(t, os.CopyFS(dir, os.DirFS("testdata/v1")))
	b := testkit.Must(bucket.Open(bucket.Options{URL: "file://" + dir}))
	return frozen{t, testkit.Must(Find(t.Context(), b, "eu 1"))[0], dir}
}

func (f frozen) path(pattern string) string {
	return testkit.Must(filepath.Glob(filepath.Join(f.dir, pattern)))[0]
}

func (f frozen) remove(patterns ...string) {
	for _, pattern := range patterns {
		testkit.Check(f, os.Remove(f.path(pattern)))
	}
}

func (f frozen) edit(pattern string, change func([]byte) []byte) {
	testkit.Check(f, os.WriteFile(f.path(pattern), change(testkit.Must(os.ReadFile(f.path(pattern)))), 0o600))
}

func (f frozen) report() *Report { return testkit.Must(f.Verify(f.Context(), event.Unset)) }

func at(clock string) event.Time { return testkit.Must(event.ParseTime("2027-01-05T" + clock + "Z")) }

func flipped(data []byte) []byte {
	data[len(data)/2] ^= 1
	return data
}

func replacing(old, with string) func([]byte) []byte {
	return func(data []byte) []byte { return bytes.Replace(data, []byte(old), []byte(with), 1) }
}

const (
	twoEvents, oneEvent = "cell=*/*/*161512Z*", "cell=*/*/*161516Z*"
	newestCheckpoint    = "recovery/*/checkpoint/*075-*"
)

func TestTheFrozenArchiveVerifiesAndKeepsItsNames(t *testing.T) {
	f := openFrozen(t)
	want := &Report{"eu 1", 6, 3, at("16:15:10"), at("16:15:22"), at("16:15:23.653593"), []string{}, []string{}}
	if got := f.report(); !reflect.DeepEqual(got, want) {
		t.Fatalf("%+v", got)
	}
	if got := testkit.Must(f.Verify(t.Context(), at("16:15:14"))); got.Windows != 4 || got.Events != 1 {
		t.Fatalf("%+v", got)
	}
	b := testkit.Must(f.Backup(t.Context(), func(err error) { t.Error(err) }))
	if got := filepath.Join(f.dir, f.checkpointsDir(), nameOf(b.Checkpoint).String()); got != f.path(newestCheckpoint) {
		t.Fatal(got)
	}
}

func TestTheFrozenArchiveBringsItsCellBack(t *testing.T) {
	testkit.Slow(t)
	for name, harm := range map[string]func(frozen){
		"whole":                    func(frozen) {},
		"an old stretch damaged":   func(f frozen) { f.edit("recovery/*/log/*004-*", flipped) },
		"a needed stretch missing": func(f frozen) { f.remove("recovery/*/log/*069-*") },
		"the checkpoint damaged":   func(f frozen) { f.edit(newestCheckpoint, flipped) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, ctx, warnings := openFrozen(t), testkit.Context(t), 0
			harm(f)
			b := testkit.Must(f.Backup(ctx, func(error) { warnings++ }))
			network := testkit.Must(link.New(link.Options{}))
			cfg := store.Config{Dir: t.TempDir(), Listen: testkit.FreeAddr("127.0.0.1"), Net: network, FS: disk.OS{}}
			testkit.Check(t, replica.Restore(cfg.Dir, b.Checkpoint, b.Log(ctx), slog.New(slog.DiscardHandler)))
			if (warnings == 0) != (name == "whole") {
				t.Errorf("%d warnings", warnings)
			}
			// The replica would greet the addresses that its cell had, which are not this test's.
			cfg.Net = testkit.Must(link.New(link.Options{Dial: func(context.Context, string) (net.Conn, error) { return nil, net.ErrClosed }}))
			testkit.Background(t, func(ctx context.Context) error { return store.Run(ctx, cfg) })
			testkit.Check(t, replica.Ask(ctx, network, cfg.Listen, "POST", "/v1/cell/recover", replica.Recovery{Published: at("16:15:20")}, nil))
			var page struct{ Events []struct{ Type string } }
			testkit.Check(t, replica.Ask(ctx, network, cfg.Listen, "GET", "/v1/events", nil, &page))
			var m cell.Manifest
			testkit.Check(t, replica.Ask(ctx, network, cfg.Listen, "GET", "/v1/windows/"+at("16:15:12").String(), nil, &m))
			if got := fmt.Sprint(page.Events, m.Tally); got != "[{claim} {renew} {reap}] {2 1 fa420b96e4c0f458}" {
				t.Fatal(got)
			}
		})
	}
}

func TestVerifyNamesEachKindOfHarm(t *testing.T) {
	for words, harm := range map[string]func(frozen){
		"missing, with 2 events": func(f frozen) { f.remove(twoEvents + "parquet") },
		"has no manifest":        func(f frozen) { f.remove(twoEvents + "json") },
		"windows from 2027-01-05T16:15:12.000000Z to 2027-01-05T16:15:14.000000Z are missing": func(f frozen) {
			f.remove(twoEvents+"json", twoEvents+"parquet")
		},
		"json: it is damaged": func(f frozen) { f.edit(twoEvents+"json", replacing(`"events":2`, `"events":3`)) },
		"format version 2":    func(f frozen) { f.edit(twoEvents+"json", replacing(`"version":1`, `"version":2`)) },
		"checksum":            func(f frozen) { f.edit(twoEvents+"parquet", replacing("acme", "acne")) },
		"f458.parquet: ":      func(f frozen) { f.edit(twoEvents+"parquet", func(data []byte) []byte { return data[:len(data)-1] }) },
		"it has {Events:1": func(f frozen) {
			testkit.Check(f, os.Rename(f.path(oneEvent+"parquet"), f.path(twoEvents+"parquet")))
		},
		"another window": func(f frozen) { testkit.Check(f, os.Rename(f.path(oneEvent+"json"), f.path(twoEvents+"json"))) },
		"there twice": func(f frozen) {
			m := cell.Manifest{Start: at("16:15:12")}
			testkit.Check(f, f.putJSON(f.Context(), f.windowStem(m)+manifestExt, m))
		},
		"lacks entries 69 to 75": func(f frozen) { f.remove("recovery/*/log/*069-*") },
		"move it away":           func(f frozen) { f.edit("recovery/*/log/*069-*", flipped) },
		"no usable checkpoint":   func(f frozen) { testkit.Check(f, os.RemoveAll(f.path("recovery/*/log"))) },
		"format version 7": func(f frozen) {
			f.edit(newestCheckpoint, func(data []byte) []byte { return crc.Seal(append([]byte{7}, data[1:len(data)-crc.Size]...)) })
		},
	} {
		f := openFrozen(t)
		harm(f)
		if problems := strings.Join(f.report().Problems, "\n"); !strings.Contains(problems, words) {
			t.Errorf("no %q in %q", words, problems)
		}
	}
}

func TestNoDamageToAWindowMakesVerifyPanic(t *testing.T) {
	testkit.Slow(t)
	f := openFrozen(t)
	objects := testkit.Must(f.bucket.List(t.Context(), f.windowPrefix(at("16:15:12"))))
	v := &version{stem: strings.TrimSuffix(objects[1].Key, eventsExt), manifestKey: objects[0].Key, events: &objects[1]}
	found := 0
	for i := int64(0); i < objects[1].Size; i += 7 {
		flip := func(data []byte) []byte { data[i] ^= 1 << (i % 8); return data }
		f.edit(objects[1].Key, flip)
		if f.check(t.Context(), v) != nil {
			found++
		}
		f.edit(objects[1].Key, flip)
	}
	if found == 0 || f.check(t.Context(), v) != nil {
		t.Fatal("the check does not tell a damaged file from a sound one")
	}
}

func TestALogIsMadeOfEarlierLivesOnlyAsFarAsTheyAreShared(t *testing.T) {
	c := new(catalog)
	for _, s := range []stretchName{{1, 10, 1}, {5, 20, 1}, {21, 30, 1}, {12, 40, 9}, {19, 25, 2}, {22, 50, 2}} {
		c.addStretch(s)
	}
	cp := &backup.Checkpoint{Life: 2, Earlier: map[uint64]uint64{1: 15}, Index: 45}
	want := []piece{{stretchName{1, 10, 1}, 3, 10}, {stretchName{5, 20, 1}, 11, 15}, {stretchName{19, 25, 2}, 19, 25}, {stretchName{22, 50, 2}, 26, 45}}
	if got := c.pieces(cp, 3); !slices.Equal(got, want) {
		t.Fatal(got)
	}
	if first, last, found := c.firstGap(cp, 3); first != 16 || last != 18 || !found {
		t.Fatal(first, last, found)
	}
}

// Five hours of a checkpoint each minute, with two hours of log, and a recovery that loses half an hour.
func TestPruningKeepsTheNewestCheckpointsAndOneAnHour(t *testing.T) {
	c := new(catalog)
	for minute := uint64(1); minute <= 300; minute++ {
		n := checkpointName{life: 9, index: minute, clock: at("00:00:00").Add(time.Duration(minute) * time.Minute)}
		if minute > 298 {
			n.published, n.lives, n.life, n.index = 1, 1, 2, minute-30
		}
		n.retained = n.index - min(n.index, 120)
		c.addStretch(stretchName{n.index, n.index, n.life})
		c.addCheckpoint(n)
		c.expire()
	}
	var kept []uint64
	for _, n := range c.checkpoints {
		kept = append(kept, n.index)
	}
	if !slices.Equal(kept, []uint64{180, 240, 297, 298, 269, 270}) || c.stretches[0].first != 175 {
		t.Fatal(kept, c.stretches[0])
	}
}
