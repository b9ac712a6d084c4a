package archive

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/archive/bucket"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestAllOfACellsWindowsPassForExpiredOnlyIfTheyAreOldAndNotAskedFor(t *testing.T) {
	for _, c := range []struct {
		age      time.Duration
		since    event.Time
		problems int
	}{{48 * time.Hour, event.Unset, 0}, {48 * time.Hour, 1, 1}, {time.Hour, event.Unset, 1}} {
		var r Report
		end := event.TimeOf(time.Now().Add(-c.age)).Window(time.Hour)
		r.checkEnds(extent{From: end.Add(-time.Hour), To: end}, c.since, time.Hour)
		if len(r.Problems) != c.problems || len(r.Notes) != 1-c.problems {
			t.Errorf("%+v gives %+v", c, r)
		}
	}
}

func TestAnOldArchiveWithNoManifestPassesOnlyIfALifecycleRuleExplainsThat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := openFrozen(t)
		whole := f.report()
		testkit.Check(t, f.putJSON(t.Context(), f.extentKey(), extent{From: whole.From, To: whole.To}))
		time.Sleep(time.Until(whole.To.Std()) + 2*shortestLifecycle)
		folder, remote := f.bucket, struct{ bucket.Bucket }{f.bucket}
		removeAll := func(prefix string) {
			for _, object := range testkit.Must(folder.List(t.Context(), prefix)) {
				testkit.Check(t, folder.Delete(t.Context(), object.Key))
			}
		}
		for _, v := range testkit.Must(f.listToCheck(t.Context(), f.windowsDir())) {
			testkit.Check(t, folder.Delete(t.Context(), v.manifestKey))
		}
		f.bucket = remote
		f.wantProblem(event.Unset, "are missing")
		removeAll(f.windowsDir())
		if problems := f.report().Problems; len(problems) > 0 {
			t.Errorf("an expired cell has the problems %q", problems)
		}
		f.bucket = folder
		f.wantProblem(event.Unset, "are missing")
	})
}

func TestBug2560AMissingRangeOfWindowsIsNamedAndWrittenAgain(t *testing.T) {
	s := newStepped(t)
	s.catchUp()
	s.remove(s.extentKey())
	s.wantProblem(event.Unset, "windows.json is missing")
	s.catchUp()
}

func TestBug2560AnEarlierReleasesArchiveIsSoundThroughoutItsUpgrade(t *testing.T) {
	s := newStepped(t)
	s.catchUp()
	earlier := testkit.Must(s.readContents(t.Context()))
	earlier.Index = 0
	testkit.Check(t, s.putJSON(t.Context(), s.contentsKey(), earlier))
	s.remove(s.extentKey())
	before := s.report().Problems
	testkit.Retry(t, func() error { return s.checkpoints.step(t.Context()) })
	if after := s.report().Problems; len(before)+len(after) > 0 {
		t.Errorf("it has the problems %q, and after a checkpoint %q", before, after)
	}
}
