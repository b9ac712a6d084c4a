package seglog

import (
	"encoding/hex"
	"errors"
	"os"
	"testing"

	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

const segmentPath = "log/0000000000000001-00000000.seg"

func tinyLog() *memdisk.FS {
	files := memdisk.New(1)
	l := open(files)
	testkit.OK(l.Append([]Entry{{Index: 1, Term: 2, Type: 3, Data: []byte("hi")}}))
	testkit.OK(l.Sync())
	return files
}

func TestFormatIsStable(t *testing.T) {
	files := tinyLog()
	for path, want := range map[string]string{
		segmentPath:      "3f536edb010302000000010000000000000002000000000000000000000000000000c2d99df56869",
		"log/manifest.a": "504c4d460101010102000001020001280000cc58371b",
	} {
		if got := hex.EncodeToString(testkit.Must(disk.ReadFile(files, path))); got != want {
			t.Errorf("%s is %s", path, got)
		}
	}
}

func TestUnknownVersionIsRefused(t *testing.T) {
	files := tinyLog()
	testkit.OK(disk.Replace(files, "log/manifest.b", sealed([]byte(manifestKind+"\x02"))))
	if _, err := Open(files, "log", Options{}); !errors.Is(err, ErrVersion) {
		t.Fatalf("got %v", err)
	}
}

// FuzzFiles puts arbitrary bytes in each kind of file, with a right checksum on the frames.
func FuzzFiles(f *testing.F) {
	files := tinyLog()
	manifest := testkit.Must(disk.ReadFile(files, "log/manifest.a"))
	f.Add(manifest[5:len(manifest)-4], testkit.Must(disk.ReadFile(files, segmentPath)), []byte{0, 2, 40})
	f.Add([]byte{1, 2, 9, 1, 0, 0, 0, 1, 0, 0, 0, 2, 2, 0, 2, 1, 1, 5, 0, 0, 0}, []byte{}, []byte{0})
	f.Add([]byte{1, 9, 9, 1, 0, 0, 0, 1, 0, 3, 0, 8, 9, 0, 0, 0}, []byte{}, []byte{0, 1, 1, 0, 0, 0, 2, 4, 0, 1, 0})
	f.Fuzz(func(t *testing.T, manifest, segment, index []byte) {
		files := memdisk.New(1)
		testkit.OK(files.MkdirAll("log"))
		testkit.OK(disk.Replace(files, "log/manifest.a", sealed(append([]byte(manifestKind+"\x01"), manifest...))))
		testkit.OK(disk.Replace(files, segmentPath[:len(segmentPath)-4]+indexSuffix, sealed(append([]byte(indexKind+"\x01"), index...))))
		testkit.OK(disk.Replace(files, "log/0000000000000000-00000000.shelf-a", sealed(append([]byte(shelfKind+"\x01"), index...))))
		testkit.OK(disk.Replace(files, segmentPath, segment))
		testkit.OK(disk.Replace(files, "log/mark", index))
		l, err := Open(files, "log", Options{})
		if err != nil {
			return
		}
		for at, n := l.FirstIndex(), 0; at <= l.LastIndex() && n < 10; at, n = at+1, n+1 {
			if entries, err := l.Read(at, at+1, 0); err == nil && (len(entries) != 1 || entries[0].Index != at) {
				t.Fatalf("asked for %d and got %v", at, entries)
			}
		}
	})
}

// The frozen log has every kind of file: records, an index, a packed segment, a patch and a shelf.
func TestAFrozenLogOpensWhole(t *testing.T) {
	const frozen = "testdata/v1"
	options := Options{SegmentBytes: 1 << 10, ShelfSegments: 3, Unpack: unpack}
	dir := t.TempDir()
	testkit.OK(os.CopyFS(dir, os.DirFS(frozen)))
	l := testkit.Must(Open(disk.OS{}, dir, options))
	defer l.Close()
	if terms := termsOf(t, l); heal(l, nil) != 0 || len(terms) != 7 || terms[6] != 1 || terms[7] != 2 {
		t.Fatalf("the log has the terms %v in %v", terms, l.Segments())
	}
}
