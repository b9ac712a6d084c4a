package pack

import (
	"bytes"
	"errors"
	"math"
	"reflect"
	"slices"
	"testing"

	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// logWithOneVolume returns a log that begins with a volume of four chunks.
func logWithOneVolume(segmentBytes int) *liveLog {
	entries, _ := liveTraffic(20, 2000, 6*segmentBytes)
	l := newLiveLog(1, entries, int64(segmentBytes))
	drain(&l.packer, l.Log, l.Segments()[3].Last)
	return l
}

func TestBug915OneBadSectorNeverLosesAWholeVolume(t *testing.T) {
	const sector = 4096
	l := logWithOneVolume(200 << 10)
	path, last := l.volumePaths()[0], l.Segments()[0].Last
	whole := testkit.Must(disk.ReadFile(l.files, path))
	for at := 0; at < len(whole); at += sector {
		damaged := slices.Clone(whole)
		copy(damaged[at:], bytes.Repeat([]byte{0xA5}, sector))
		testkit.OK(disk.Replace(l.files, path, damaged))
		for _, found := range l.scrub() {
			if found.To-found.From > last/2 {
				t.Errorf("the sector at %d of %d bytes: %v", at, len(whole), found)
			}
		}
	}
}

// A recovery cuts the survivor's log at its damage, and the volume's file keeps the damaged chunk.
func TestBug916AVolumeThatWasCutAtItsDamageCanBeCopied(t *testing.T) {
	l, peer := logWithOneVolume(20<<10), newLiveLog(2, nil, 20<<10)
	firstChunk, _, err := l.Export(1, 0)
	testkit.OK(err)
	l.files.FlipBitAt(l.volumePaths()[0], int64(firstChunk.Slice.Parts[0].Bytes))
	kept := l.scrub()[0].From - 1
	testkit.OK(errors.Join(l.Truncate(kept), l.Sync()))
	for parts, more := 0, true; more; more = parts > 0 {
		p, _, err := l.Export(1, parts)
		testkit.Check(t, err)
		testkit.Check(t, peer.Adopt(p))
		parts = p.Slice.Next()
	}
	if !reflect.DeepEqual(readAll(peer.Log), l.entries[:kept]) {
		t.Fatal("the copy differs")
	}
}

func TestBug917EachScrubMendsTheTableOfAVolumeWhoseFirstChunkWasRepaired(t *testing.T) {
	l := logWithOneVolume(20 << 10)
	path := l.volumePaths()[0]
	l.files.FlipBitAt(path, 0)
	testkit.OK(l.Repair(l.entries[:l.scrub()[0].To]))
	before := testkit.Must(disk.ReadFile(l.files, path))
	l.files.FlipBitAt(path, int64(len(before)-1))
	if found := l.scrub(); found != nil || !bytes.Equal(testkit.Must(disk.ReadFile(l.files, path)), before) {
		t.Fatalf("the volume was not mended, and the scrub found %v", found)
	}
}

func TestBug918ALostVolumeIsPackedAgainAfterItsRepair(t *testing.T) {
	l := logWithOneVolume(chunkBytes / 2) // so that packing it again takes several steps
	before := l.Segments()[0]
	testkit.OK(l.files.Remove(l.volumePaths()[0]))
	for entries := range slices.Chunk(l.entries[:before.Last], 100) {
		testkit.OK(l.Repair(entries))
		drain(&l.packer, l.Log, math.MaxUint64)
	}
	if after := l.Segments()[0]; !after.Volume || after.Last != before.Last || after.Bytes > before.Bytes+before.Bytes/10 {
		t.Errorf("the volume was %+v, and is now %+v", before, after)
	}
	if l.scrub() != nil || !reflect.DeepEqual(readAll(l.Log), l.entries) {
		t.Fatal("the log differs")
	}
}
