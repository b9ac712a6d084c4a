package upgradetest

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/host"
	"github.com/larchpoint/plimsoll/internal/sys/httpapi"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

type object = map[string]any

// fromFifth is for the journals and logs that release 0.5.0 has stored, whose ids a history can still need.
func fromFifth(t *testing.T) Releases {
	return Releases{Old: testkit.FifthRelease(t), New: testkit.Binary(t), isFifth: true}
}

func (h *Host) callTracker(l *Lab, method, path string, body object) error {
	dial := func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", h.Socket)
	}
	client := http.Client{Transport: &http.Transport{DialContext: dial, DisableKeepAlives: true}}
	resp, err := client.Do(testkit.Must(http.NewRequestWithContext(l.Ctx, method, "http://localhost/v1/trackers/"+path, bytes.NewReader(testkit.Must(json.Marshal(body))))))
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return httpapi.Refusal(resp)
	}
	return nil
}

// oldLife returns a sandbox's changes, with meters in every form that release 0.5.0 told apart.
func oldLife(random *rand.Rand, name host.Name, at time.Time) (life []host.Change) {
	one := func(in int) bool { return random.IntN(in) == 0 }
	for _, step := range []host.Step{host.Start, host.Meter, host.Resize, host.Meter, host.Hibernate, host.Wake, host.Meter, host.End} {
		at = at.Add(time.Second).Truncate(time.Second)
		c := host.Change{Name: name, Step: step, At: at, Size: host.Size{VCPUMilli: 1}, Meters: map[string]int64{"calls": 1}}
		if one(2) {
			c.At = at.Add(time.Duration(random.IntN(1e9)))
		}
		if one(2) || step.Takes() {
			c.Dimensions = map[string]string{"plan": "free"}
		}
		if one(3) {
			c.Labels = map[string]string{"attempt": "1"}
		}
		if one(2) {
			c.ID = []string{"the same at each time", fmt.Sprint(len(life))}[random.IntN(2)]
		}
		c.Uptime.Elapsed = time.Hour + 1
		life = append(life, c)
		for n := 0; (step == host.Meter || step == host.Resize) && n < 3 && one(2); n++ {
			switch {
			case c.ID != "":
				c.ID += "+"
			case step == host.Meter && c.At.Nanosecond() == 0 && one(2):
				c.Uptime.Elapsed += 100
			default:
				c.Meters = map[string]int64{"calls": c.Meters["calls"] + 1}
			}
			life = append(life, c)
		}
	}
	return life
}

// shuffleEqualMeters reorders the meters that differ only in their uptimes, as the workers of a daemon may keep them.
func shuffleEqualMeters(random *rand.Rand, history []host.Change) {
	for i := 1; i < len(history); i++ {
		first := i
		for c := history[i]; first > 0 && c.Step == host.Meter; first-- {
			if c.Uptime = history[first-1].Uptime; !reflect.DeepEqual(c, history[first-1]) {
				break
			}
		}
		other := first + random.IntN(i-first+1)
		history[i], history[other] = history[other], history[i]
	}
}

// landedCalls returns the meter that has landed for each sandbox, once a sandbox named "last" has.
func (l *Lab) landedCalls() (calls map[string]int64) {
	testkit.Retry(l, func() error {
		out, err := l.Try(l.New, l.AsOperator("read")...)
		calls = map[string]int64{}
		for line := range strings.Lines(testkit.WithoutNotes(out)) {
			var e struct {
				Sandbox string
				Values  struct{ Calls int64 }
			}
			testkit.Check(l, json.Unmarshal([]byte(line), &e))
			calls[e.Sandbox] += e.Values.Calls
		}
		if err == nil && calls["last"] == 0 {
			return fmt.Errorf("only %d sandboxes have landed", len(calls))
		}
		return err
	})
	return calls
}

// An agent of release 0.5.0 saves most of a history. This release is given all of it, twice, on that journal or on a new one.
func TestP1AnUpgradeLosesAndDoublesNoMeterOfAHistory(t *testing.T) {
	r := fromFifth(t)
	for _, how := range []string{"in place", "on a new journal", "on a new journal, with local ids"} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			l := Found(t, r, r.Old)
			flags := map[bool][]string{true: {"--local-ids"}}[strings.HasSuffix(how, "ids")]
			h := l.StartHost(r.Old, "h", flags...)
			testkit.Retry(t, func() error { return h.callTracker(l, http.MethodPut, "old", object{}) })

			random, want := rand.New(rand.NewPCG(1, 0)), map[string]int64{"last": 1}
			var history, saved, named []host.Change
			for i := range 300 {
				life := oldLife(random, host.Name{Tenant: "t", Sandbox: fmt.Sprint(i)}, time.Now().Add(-10*time.Second))
				cut := 1 + random.IntN(2*len(life))
				for n, c := range life {
					if n < cut {
						saved = append(saved, c)
					} else if c.ID != "" { // a daemon that has followed the first step of the upgrade
						c.ID = fmt.Sprint("new ", n)
					}
					if want[c.Sandbox] += c.Meters["calls"]; c.ID != "" && c.Dimensions != nil && c.Step == host.Meter && !strings.Contains(c.ID, "same") {
						named = append(named, c)
					}
					if i%2 == 0 { // this history keeps floats
						c.At = time.Unix(0, int64(float64(c.At.UnixNano())))
					}
					history = append(history, c)
				}
			}
			last := host.Change{Name: host.Name{Tenant: "t", Sandbox: "last"}, Step: host.Meter, At: time.Now(), ID: "1", Meters: map[string]int64{"calls": 1}, Dimensions: map[string]string{}}
			testkit.Check(t, h.callTracker(l, http.MethodPost, "old/changes", object{"seq": 1, "changes": append(saved, last)}))
			l.landedCalls()

			l.RestartReplica(0, r.New)
			l.Upgrade()
			if how == "in place" {
				h.Restart(r.New)
			} else {
				h.Stop()
				h = l.StartHost(r.New, "h", flags...)
			}
			testkit.Eventually(t, "the old client to be told to wait", func() bool {
				err := h.callTracker(l, http.MethodPut, "old", object{"history": history, "alive": []host.Name{}})
				return cell.CodeOf(err) == cell.Unavailable && strings.Contains(err.Error(), "upgrade the client")
			})
			for _, token := range []string{"new", "newer"} {
				shuffleEqualMeters(random, history)
				testkit.Retry(t, func() error {
					return h.callTracker(l, http.MethodPut, token, object{"history": history, "running": []host.Name{}})
				})
			}
			named = slices.DeleteFunc(named, func(c host.Change) bool { return c.At.Nanosecond() != 0 })
			last.ID, want["last"] = "2", 2
			testkit.Check(t, h.callTracker(l, http.MethodPost, "newer/changes", object{"seq": 1, "changes": append(named, last)}))
			var got map[string]int64
			testkit.Eventually(t, "all to land", func() bool { got = l.landedCalls(); return got["last"] >= 2 })
			for _, sandbox := range slices.Sorted(maps.Keys(want)) {
				if got[sandbox] != want[sandbox] {
					its := slices.DeleteFunc(slices.Clone(history), func(c host.Change) bool { return c.Sandbox != sandbox })
					t.Errorf("%d calls landed as %d: %s", want[sandbox], got[sandbox], testkit.Must(json.Marshal(its)))
				}
			}
		})
	}
}

// Release 0.5.0 saved a meter after a backup. This release starts on that backup while it is cut off, and is given the meter again.
func TestBug3404ARestoredJournalThatIsCutOffDoublesNoMeterOfTheLastRelease(t *testing.T) {
	r := fromFifth(t)
	l := Found(t, r, r.Old)
	l.RestartReplica(0, r.New)
	l.Upgrade()
	h := l.StartHost(r.Old, "h")
	dir, backup := filepath.Dir(h.Socket), l.Path("backup")
	meter := func(sandbox, id string) host.Change {
		return host.Change{Name: host.Name{Tenant: "t", Sandbox: sandbox}, Step: host.Meter, At: time.Now(), ID: id, Meters: map[string]int64{"calls": 1}, Dimensions: map[string]string{}}
	}
	put := func(token string, body object) {
		testkit.Retry(t, func() error { return h.callTracker(l, http.MethodPut, token, body) })
	}
	put("old", object{})
	h.Stop()
	testkit.Check(t, os.CopyFS(backup, os.DirFS(dir)))
	h.Start(r.Old)
	history := []host.Change{meter("named", "1"), meter("unnamed", ""), meter("last", "1")}
	put("old", object{"history": history})
	l.landedCalls()
	h.Stop()

	l.Replicas[0].Stop()
	testkit.Check(t, errors.Join(os.RemoveAll(dir), os.Rename(backup, dir)))
	h.Start(r.New)
	start := object{"history": history, "running": []host.Name{}}
	testkit.Eventually(t, "the copy to answer", func() bool {
		err := h.callTracker(l, http.MethodPut, "new", start)
		return err == nil || strings.Contains(err.Error(), "ids are incomplete")
	})
	l.Replicas[0].Start(r.New)
	put("new", start)
	testkit.Check(t, h.callTracker(l, http.MethodPost, "new/changes", object{"seq": 1, "changes": []host.Change{meter("last", "2"), meter("after", "1")}}))
	var got map[string]int64
	testkit.Eventually(t, "all to land", func() bool { got = l.landedCalls(); return got["after"] > 0 })
	if want := map[string]int64{"named": 1, "unnamed": 1, "last": 2, "after": 1}; !maps.Equal(got, want) {
		t.Errorf("these calls landed: %v", got)
	}
}

func TestBug3642AnUnconfirmedMeterOfTheLastReleaseIsNotTakenForAnEqualOne(t *testing.T) {
	if wrong, marked := upgradeWithUnconfirmedMeters(t, false); len(wrong)+len(marked) > 0 {
		t.Errorf("the calls of %q are wrong, and %q are marked", wrong, marked)
	}
}

// What told the meters apart never landed, so a new journal gets the same from a true retry.
func TestBug3647ANewJournalMarksAMeterThatItCannotTellFromAnEqualOne(t *testing.T) {
	if wrong, marked := upgradeWithUnconfirmedMeters(t, true); !slices.Equal(wrong, marked) {
		t.Errorf("the calls of %q are wrong, and %q are marked", wrong, marked)
	}
}

// upgradeWithUnconfirmedMeters has workers record equal meters with no id in one microsecond. Release 0.5.0 confirms all but
// the last, so the history has only that. It returns the sandboxes whose calls are wrong, and those with a mark.
func upgradeWithUnconfirmedMeters(t *testing.T, newJournal bool) (wrong, marked []string) {
	r := fromFifth(t)
	l := Found(t, r, r.Old)
	h := l.StartHost(r.Old, "h")
	put := func(token string, body object) {
		testkit.Retry(t, func() error { return h.callTracker(l, http.MethodPut, token, body) })
	}
	at, want := time.Now().Truncate(time.Second), map[string]int64{"last": 2}
	var saved, history []host.Change
	for sandbox, c := range map[string]struct {
		dimensions   map[string]string
		saved        int
		time, uptime time.Duration // between two meters
	}{
		"by uptime":                {saved: 1, uptime: 100},
		"by uptime, after two":     {saved: 2, uptime: 100},
		"by uptime, with its plan": {dimensions: map[string]string{"plan": "free"}, saved: 1, uptime: 100},
		"by nanoseconds":           {saved: 1, time: 303},
	} {
		start := host.Change{Name: host.Name{Tenant: "t", Sandbox: sandbox}, Step: host.Start, At: at.Add(-time.Second), Size: host.Size{VCPUMilli: 1}}
		start.Dimensions = map[string]string{"plan": "paid"}
		saved, history = append(saved, start), append(history, start)
		meter := host.Change{Name: start.Name, Step: host.Meter, At: at.Add(c.time), Meters: map[string]int64{"calls": 1}, Dimensions: c.dimensions}
		meter.Uptime.Elapsed = time.Hour + 1
		for range c.saved {
			saved = append(saved, meter)
			meter.At, meter.Uptime.Elapsed = meter.At.Add(c.time), meter.Uptime.Elapsed+c.uptime
		}
		history, want[sandbox] = append(history, meter), int64(c.saved)+1
	}
	last := host.Change{Name: host.Name{Tenant: "t", Sandbox: "last"}, Step: host.Meter, At: time.Now(), ID: "1", Meters: map[string]int64{"calls": 1}, Dimensions: map[string]string{}}
	put("old", object{})
	testkit.Check(t, h.callTracker(l, http.MethodPost, "old/changes", object{"seq": 1, "changes": append(saved, last)}))
	l.landedCalls()

	l.RestartReplica(0, r.New)
	l.Upgrade()
	if newJournal {
		h.Stop()
		h = l.StartHost(r.New, "h")
	} else {
		h.Restart(r.New)
	}
	for _, token := range []string{"new", "newer"} {
		put(token, object{"history": history, "running": []host.Name{}})
	}
	last.ID = "2"
	testkit.Check(t, h.callTracker(l, http.MethodPost, "newer/changes", object{"seq": 1, "changes": []host.Change{last}}))
	var got map[string]int64
	testkit.Eventually(t, "all to land", func() bool { got = l.landedCalls(); return got["last"] >= 2 })
	var events string
	testkit.Retry(t, func() (err error) {
		events, err = l.Try(l.New, l.AsOperator("read")...)
		return err
	})
	if len(got) != len(want) {
		t.Errorf("these calls landed: %v, and not %v", got, want)
	}
	for _, sandbox := range slices.Sorted(maps.Keys(want)) {
		if got[sandbox] > want[sandbox] || got[sandbox] < want[sandbox]-1 { // only the unconfirmed call may be lost
			t.Errorf("%d calls of %q landed as %d", want[sandbox], sandbox, got[sandbox])
		} else if got[sandbox] < want[sandbox] {
			wrong = append(wrong, sandbox)
		}
		if strings.Contains(events, `"guessed":true,"tenant":"t","sandbox":"`+sandbox+`"`) {
			marked = append(marked, sandbox)
		}
	}
	return wrong, marked
}
