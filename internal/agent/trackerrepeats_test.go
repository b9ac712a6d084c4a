package agent

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
)

func with(base, more object) object {
	all := maps.Clone(base)
	maps.Copy(all, more)
	return all
}

func TestBug635AReplyNamesTheOldChangesThatWereGivenAgain(t *testing.T) {
	r := startForTracker(t)
	now := time.Now()
	life := []object{
		change("a", "start", now.Add(-4*time.Second)), change("a", "end", now.Add(-3*time.Second)),
		change("a", "start", now.Add(-2*time.Second)), change("a", "resize", now.Add(-time.Second)),
	}
	r.does("PUT first", object{})
	if got := r.does("POST first/changes", object{"seq": 1, "changes": life}).Outdated; got != nil {
		t.Errorf("the new changes %v are outdated", got)
	}
	for _, put := range []string{"first", "second"} { // the second tracker never knew the first run
		r.does("PUT "+put, object{"history": life[2:]})
		for i, c := range life {
			if got := r.does("POST "+put+"/changes", object{"seq": 1, "changes": []object{c}}).Outdated; slices.Equal(got, []int{1}) != (i < 2) {
				t.Errorf("for change %d, the %s tracker says that %v are outdated", i+1, put, got)
			}
		}
	}
}

func TestBug637MetersThatAreGivenAgainToATrackerWithOtherSetsAreDuplicates(t *testing.T) {
	r := startForTracker(t)
	now, meters := time.Now(), func(id string) object { return object{"id": id, "meters": object{"egress": 5}, "dimensions": object{}} }
	start := with(change("a", "start", now.Add(-4*time.Second)), object{"sizes": object{"gpu": 1}, "dimensions": object{"region": "eu"}})
	meter := with(change("a", "meter", now.Add(-3*time.Second)), meters("1"))
	again := []object{meter, with(change("a", "hibernate", now.Add(-2*time.Second)), meters("2")), with(change("a", "wake", now.Add(-time.Second)), meters("3"))}
	r.does("PUT first", object{"history": slices.Concat([]object{start}, again, []object{change("a", "end", now)})})
	r = r.restarted()
	r.does("PUT second", object{})
	saved := r.status().SavedSeq
	r.does("POST second/changes", object{"seq": 1, "changes": again[:2]})
	if got := r.status().SavedSeq; got > saved+1 { // the heard note of the hibernate
		t.Errorf("%d events were saved again", got-saved)
	}
	r.does("POST second/changes", object{"seq": 2, "changes": again[2:]})

	r.does("PUT third", object{})
	for _, other := range []object{{"meters": object{"egress": 6}}, {"dimensions": object{"model": "small"}}} {
		r.denies("POST third/changes", object{"seq": 1, "changes": []object{with(meter, other)}}, cell.IDConflict, "id")
	}
}

func TestBug641ATakeThatTheEarlierDaemonSavedDuringATakeoverBeginsItsRun(t *testing.T) {
	r := startForTracker(t)
	now := time.Now()
	takes := []object{change("long ago", "start", now.Add(-time.Hour)), change("just now", "start", now)}
	r.does("PUT old", object{"history": takes})
	r.does("PUT new", object{})
	reply := r.does("POST new/changes", object{"seq": 1, "changes": takes})
	if len(reply.Stopped) != 1 || reply.Stopped[0].Sandbox != "long ago" {
		t.Errorf("the stopped sandboxes are %v", reply.Stopped)
	}
	r.does("POST new/changes", object{"seq": 2, "changes": []object{change("just now", "resize", time.Now())}})
}

func TestBug644AResizeTakesBackAnAssumedEnd(t *testing.T) {
	r := startForTracker(t)
	now := time.Now()
	old := []object{change("a", "start", now.Add(-2*time.Hour)), change("a", "resize", now.Add(-time.Hour))}
	r.does("PUT old", object{"history": old})
	resize := change("a", "resize", time.Now())
	r.does("PUT new", object{})
	if reply := r.does("POST new/changes", object{"seq": 1, "changes": old[1:]}); len(reply.Stopped) != 1 || len(reply.Outdated) != 1 {
		t.Errorf("for a resize that is given again, the reply is %+v", reply)
	}
	r.denies("POST new/changes", object{"seq": 1, "changes": []object{change("a", "resize", now.Add(-3*time.Hour))}}, cell.Invalid, "not running")
	if reply := r.does("POST new/changes", object{"seq": 2, "changes": []object{resize}}); len(reply.Stopped) > 0 {
		t.Errorf("the stopped sandboxes are %v", reply.Stopped)
	}
}

func TestBug647AnOldStopInTheSameRequestRefusesNoResize(t *testing.T) {
	r := startForTracker(t)
	now := time.Now()
	life := []object{
		change("a", "start", now.Add(-5*time.Second)), change("a", "resize", now.Add(-4*time.Second)),
		change("a", "end", now.Add(-3*time.Second)), change("a", "start", now.Add(-2*time.Second)),
	}
	r.does("PUT first", object{"history": life})
	r.does("PUT second", object{"history": life[3:]})
	reply := r.does("POST second/changes", object{"seq": 1, "changes": []object{life[1], life[2], life[3], change("a", "resize", now), life[2]}})
	if len(reply.Stopped) > 0 || !slices.Equal(reply.Outdated, []int{1, 2, 5}) {
		t.Errorf("the reply is %+v", reply)
	}
}

func TestBug649AnOldStopThatTheHistorySkippedEndsNoLaterRun(t *testing.T) {
	r := startForTracker(t)
	var life []object
	for i, step := range []string{"start", "hibernate", "wake", "hibernate", "wake"} {
		life = append(life, change("a", step, time.Now().Add(time.Duration(i-10)*time.Second)))
	}
	r.does("PUT first", object{"history": life})
	r.does("PUT second", object{"history": []object{life[0], life[3], life[4]}})
	if reply := r.does("POST second/changes", object{"seq": 1, "changes": life[1:2]}); len(reply.Stopped) > 0 {
		t.Errorf("the reply is %+v", reply)
	}
}
