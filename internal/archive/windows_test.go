package archive

import (
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// A recovery with no bills put this version aside, and a later one shows that it was billed. There is no cell to give it again.
func TestTheBilledVersionComesBackFromWhereItWasSetAside(t *testing.T) {
	f := openFrozen(t)
	stem := strings.TrimSuffix(testkit.Must(filepath.Rel(f.dir, f.path(twoEvents+"json"))), manifestExt)
	var m storedManifest
	testkit.Check(t, f.getJSON(t.Context(), stem+manifestExt, &m))
	testkit.Check(t, f.move(t.Context(), testkit.Must(f.bucket.List(t.Context(), stem)), resealedDir))

	task := windowTask{Archiver: &Archiver{Config: Config{Bucket: f.bucket, Log: slog.New(slog.DiscardHandler)}, archive: f.Archive}}
	testkit.Check(t, task.saveVersion(t.Context(), m.Manifest, true, nil, prepared{}))
	left := testkit.Must(fs.Glob(os.DirFS(f.dir), resealedDir+twoEvents))
	if r := f.report(); len(r.Problems) > 0 || r.Events != 3 || len(left) > 0 {
		t.Fatalf("%+v, and %v is still aside", r, left)
	}
}
