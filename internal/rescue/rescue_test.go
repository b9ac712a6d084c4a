package rescue

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
)

func TestOnlyADocumentedAnswerIsTaken(t *testing.T) {
	for printed, want := range map[string]*answer{
		"":      {},
		" \r\n": {},
		`{"dir": "/mnt/x", "stopped": true}` + "\n": {Dir: "/mnt/x", Stopped: true},
		`{"destroyed": "fire"}`:                     {Destroyed: "fire"},

		`{"dir": "/mnt/x"}`:                                   nil,
		`{"dir": "/mnt/x", "stopped": false}`:                 nil,
		`{"dir": "/mnt/x", "stopped": "true"}`:                nil,
		`{"dir": "mnt/x", "stopped": true}`:                   nil,
		`{"dir": "/mnt/x", "stopped": true, "snapshot": 1}`:   nil,
		`{"dir": "/x", "stopped": true, "destroyed": "fire"}`: nil,
		`{"destroyed": " "}`:                                  nil,
		`{"destroyed": true}`:                                 nil,
		`{"destroyed": "fire"} or perhaps not`:                nil,
		`{"destroyed": "` + strings.Repeat("x", 2000) + `"}`:  nil,
		strings.Repeat(" ", 1<<20) + `{"destroyed": "fire"}`:  nil,
		`{}`: nil, `null`: nil, `/mnt/x`: nil, "\x00\xff": nil,
	} {
		var out output
		_, _ = out.Write([]byte(printed))
		got, err := parseAnswer(&out)
		if want == nil && err == nil || want != nil && (err != nil || got != *want) {
			t.Errorf("%.80q gives %+v, %v", printed, got, err)
		}
	}
}

func TestAHostWithAConnectedEpochIsNotAway(t *testing.T) {
	epoch := func(host string, epoch event.Epoch, state cell.State, connected bool) cell.Host {
		return cell.Host{Producer: event.Producer{Host: host, Epoch: epoch}, State: state, Connected: connected}
	}
	v := newView()
	v.add(nil, []cell.Host{
		epoch("replaced", 1, cell.StateLive, false), epoch("replaced", 2, cell.StateLive, true),
		epoch("twice", 1, cell.StateFenced, false), epoch("twice", 2, cell.StateLive, false),
		epoch("gone", 1, cell.StateRetired, false),
		{Producer: event.Producer{Host: "kept-waiting", Epoch: 1}, State: cell.StateLive, Cause: cell.CauseStoreSlow},
	})
	if len(v.absent) != 2 || len(v.away) != 1 {
		t.Errorf("the view is %+v", v)
	}
}

func TestTheOldEpochOfARunningHostIsAskedAboutOnlyIfItsJournalIsAnother(t *testing.T) {
	for cause, want := range map[cell.Cause]int{cell.CauseAbsent: 1, cell.CauseFenced: 1, cell.CauseForked: 0, cell.CauseDamaged: 0} {
		v := newView()
		v.add(nil, []cell.Host{
			{Producer: event.Producer{Host: "h", Epoch: 1}, State: cell.StateLive, HostUp: true, Cause: cause},
			{Producer: event.Producer{Host: "h", Epoch: 2}, State: cell.StateLive, HostUp: true, Connected: true},
		})
		if len(v.absent) != want || len(v.away) != 0 {
			t.Errorf("with the cause %s, the view is %+v", cause, v)
		}
	}
}

func TestOnlyTimeThatWasWatchedCounts(t *testing.T) {
	dead := target{Producer: event.Producer{Host: "dead", Epoch: 1}}
	// Each letter is a survey, a second after the last: the host is (a)way or (c)onnected, its (b)ound
	// has risen, or a rescue is (r)estrained. A dot is a second with no survey.
	for surveys, want := range map[string][]int{
		"aaaaaaaaaaaaaaaaaaaaaaaaa": {3, 6, 12, 24},
		"aaacaaaa":                  {7},
		"aaabaaa":                   {6},
		"arrrrrrraaaa":              {11},
		"aaarrraa":                  {7},
		"aa.......aaa":              {11},
	} {
		away, bound := newAbsences(3*time.Second, 2*time.Second), event.Time(1)
		var attempts []int
		for second, survey := range surveys {
			now := time.Duration(second) * time.Second
			switch survey {
			case '.':
				continue
			case 'r':
				away.lookAway(view{})
				continue
			case 'c':
				away.see(view{}, now)
			case 'b':
				bound++
				fallthrough
			default:
				away.see(view{absent: map[target]event.Time{dead: bound}}, now)
			}
			for _, taken := range away.take(1) {
				attempts = append(attempts, second)
				away.putBack(taken)
			}
		}
		if !slices.Equal(attempts, want) {
			t.Errorf("%s: attempts at %v, want %v", surveys, attempts, want)
		}
	}
}

func TestATargetHasOneAttemptAtATimeWithinTheLimit(t *testing.T) {
	absent := map[target]event.Time{}
	for epoch := range event.Epoch(5) {
		absent[target{Producer: event.Producer{Host: "h", Epoch: epoch}}] = 1
	}
	away := newAbsences(time.Second, time.Second)
	away.see(view{absent: absent}, 0)
	away.see(view{absent: absent}, time.Second)
	first := len(away.take(3))
	away.see(view{}, 2*time.Second) // they come back and go again while their programs run
	away.see(view{absent: absent}, 3*time.Second)
	away.see(view{absent: absent}, 4*time.Second)
	if second := len(away.take(5)); first != 3 || second != 2 {
		t.Errorf("took %d, and then %d", first, second)
	}
}

func TestBug2071AReinstalledHostIsCalledDownOnlyAfterItsOwnWait(t *testing.T) {
	// Each letter is a survey, a second after the last. The host works under its (n)ew epoch, is (a)way, or is away
	// with a higher (b)ound. A capital is a survey that allows no rescue.
	for surveys, want := range map[string]string{
		"nnnn":      "up at 3",
		"nnnaan":    "up at 5",
		"nnnaaaa":   "down at 6",
		"nnaabaaa":  "down at 7",
		"nnAAAaaaa": "down at 8",
		"aaaNaaaa":  "down at 7",
	} {
		away, bound, got := newAbsences(3*time.Second, 2*time.Second), event.Time(2), "no attempt"
		for second, survey := range surveys {
			up := survey == 'n' || survey == 'N'
			if survey == 'b' {
				bound++
			}
			v := newView()
			v.add(nil, []cell.Host{
				{Producer: event.Producer{Host: "h", Epoch: 1}, State: cell.StateLive, Bound: 1, HostUp: up, Cause: cell.CauseAbsent},
				{Producer: event.Producer{Host: "h", Epoch: 2}, State: cell.StateLive, Bound: bound, HostUp: up, Connected: up},
			})
			if survey < 'a' {
				away.lookAway(v)
				continue
			}
			if away.see(v, time.Duration(second)*time.Second); len(away.take(1)) > 0 {
				got = fmt.Sprint(map[bool]string{true: "up", false: "down"}[up], " at ", second)
				break
			}
		}
		if got != want {
			t.Errorf("%s: %s, want %s", surveys, got, want)
		}
	}
}

func TestBug5128OneCellsOutageLeavesTheOtherCellsToBeRescued(t *testing.T) {
	for _, c := range []struct {
		away      [3]int
		rescuable int
		cause     restraint
	}{
		{[3]int{1, 1, 1}, 3, unrestrained},
		{[3]int{4, 1, 2}, 3, tooManyAway},
		{[3]int{4, 9, 1}, 1, tooManyAway},
		{[3]int{4, 2, 2}, 0, tooManyAway},
		{[3]int{2, 2, 0}, 0, tooManyAway},
		{[3]int{4, 4, 4}, 0, tooManyAway},
	} {
		r, v := &Rescuer{cfg: Config{MaxAway: 3}}, newView()
		for i, n := range c.away {
			r.cells = append(r.cells, &watchedCell{name: fmt.Sprint(i)})
			for host := range n {
				v.add(r.cells[i], []cell.Host{{Producer: event.Producer{Host: fmt.Sprint(host), Epoch: 1}, State: cell.StateLive}})
			}
		}
		s, rest := r.judge(v, nil)
		rescuable := 0
		if rest != nil {
			rescuable = len(rest.absent)
		}
		if s.cause != c.cause || rescuable != c.rescuable {
			t.Errorf("with %v away, %d may be rescued, and the standing is %+v", c.away, rescuable, s)
		}
	}
}
