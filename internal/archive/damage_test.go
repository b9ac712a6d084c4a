package archive

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/export"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestEveryFlippedBitOfAWindowOrItsManifestIsFound(t *testing.T) {
	testkit.Slow(t)
	f := openFrozen(t)
	var m storedManifest
	stem := f.windowPrefix(at("16:15:10")) + "0000000000000000"
	testkit.Check(t, f.getJSON(t.Context(), stem+manifestExt, &m))
	m.Summed = true
	testkit.Check(t, f.putJSON(t.Context(), stem+manifestExt, m))
	testkit.Check(t, f.bucket.Put(t.Context(), stem+eventsExt, func(out io.Writer) error {
		return testkit.Must(export.NewWriter(out, "parquet", f.Cell, entry.Wanted{})).Close()
	}))
	objects := testkit.Must(f.bucket.List(t.Context(), stem))
	v := &version{stem: stem, manifestKey: objects[0].Key, events: &objects[1]}
	for _, o := range objects {
		file := testkit.Must(os.OpenFile(filepath.Join(f.dir, o.Key), os.O_RDWR, 0))
		for i, sound := range testkit.Must(io.ReadAll(file)) {
			for bit := range 8 {
				testkit.Must(file.WriteAt([]byte{sound ^ 1<<bit}, int64(i)))
				if f.check(t.Context(), v) == nil {
					t.Fatalf("bit %d of byte %d of %s passes", bit, i, o.Key)
				}
			}
			testkit.Must(file.WriteAt([]byte{sound}, int64(i)))
		}
		testkit.Check(t, file.Close())
	}
	testkit.Check(t, f.check(t.Context(), v))
}

func TestVerifyFindsHarmThatTheNewestCheckpointCanDoWithout(t *testing.T) {
	for words, harm := range map[string]func(frozen){
		"lacks entries 4 to 12":                 func(f frozen) { f.remove("recovery/*/log/*004-*") },
		"059-0-1799165720619198: it is damaged": func(f frozen) { f.edit("recovery/*/checkpoint/*059-*", flipped) },
	} {
		f := openFrozen(t)
		harm(f)
		if problems := strings.Join(f.report().Problems, "\n"); !strings.Contains(problems, words) {
			t.Errorf("no %q in %q", words, problems)
		}
	}
}

// Archivers of two releases raced: the file is that of 0.2, and the manifest was written for another.
func TestAFileOfTheSecondReleaseVerifiesUnderALaterManifest(t *testing.T) {
	f := openFrozen(t)
	key := testkit.Must(filepath.Rel(f.dir, f.path(twoEvents+"json")))
	var m storedManifest
	testkit.Check(t, f.getJSON(t.Context(), key, &m))
	m.Summed = true
	testkit.Check(t, f.putJSON(t.Context(), key, m))
	if r := f.report(); len(r.Problems) > 0 || r.Events != 3 {
		t.Fatalf("%+v", r)
	}
	f.edit(twoEvents+"parquet", replacing("acme", "acne"))
	if r := f.report(); len(r.Problems) != 1 {
		t.Fatalf("%+v", r)
	}
}
