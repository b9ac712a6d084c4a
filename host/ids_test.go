package host_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/host"
	"github.com/larchpoint/plimsoll/internal/agent/journal/trackerid"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// call returns a meter of one call, which is dated so long after second 0.
func (b *bench) call(id string, after time.Duration) host.Change {
	c := b.meter(0, "calls", 1)
	c.ID, c.At = id, c.At.Add(after)
	return c
}

func named(id string, c host.Change) host.Change {
	c.ID = id
	return c
}

// unnamed returns a change as release 0.5.0 could record it.
func unnamed(c host.Change) host.Change {
	c.ID, c.Dimensions = "", nil
	return c
}

// wantNoStart starts a tracker whose history must be refused, and then one with no history.
func (b *bench) wantNoStart(code cell.Code, says string, history ...host.Change) {
	b.Helper()
	_, err := host.Track(b.Context(), b.journal, takenIn(history), host.TrackOptions{History: history, Log: quiet})
	if cell.CodeOf(err) != code || !strings.Contains(err.Error(), says) {
		b.Errorf("the start gave %v", err)
	}
	b.track(0)
}

func TestBug1085EqualMetersCountOnceForEachID(t *testing.T) {
	onBench(t, func(b *bench) {
		var all []host.Change
		for _, id := range []string{"a", "b", "c"} {
			all = append(all, b.call(id, 0))
			b.give(b.call(id, 0), b.call(id, 0))
			b.restart()
		}
		slices.Reverse(all)
		b.restart(append(all, b.call("d", 0))...)
		b.give(all...)
		b.wantMetered("calls", 4)
	})
}

func TestBug2129AMeterWithNoIDOrNoDimensionsIsRefused(t *testing.T) {
	for _, step := range []host.Step{host.Meter, host.Resize, host.Adopt, host.End} {
		onBench(t, func(b *bench) {
			b.give(b.made(0, withGPUs))
			c := withMeter(b.change(step, 0, 1), "calls", 1)
			b.wantRefused(named("", c), cell.Invalid)
			b.wantRefused(named("a", unnamed(c)), cell.Invalid)
			b.wantMetered("calls", 0)
		})
	}
}

func TestAnIDThatIsUsedAgainIsRefused(t *testing.T) {
	for name, alter := range map[string]func(*host.Change){
		"time":    func(c *host.Change) { c.At = c.At.Add(2 * time.Second) },
		"amounts": func(c *host.Change) { c.Meters = map[string]int64{"calls": 2} },
		"step":    func(c *host.Change) { c.Step = host.Hibernate },
	} {
		for _, step := range []host.Step{host.Meter, host.Resize, host.End} {
			t.Run(name+" of a "+string(step), func(t *testing.T) {
				onBench(t, func(b *bench) {
					start, first := b.record(host.Start, 0, 1), withMeter(b.change(step, 1, 1), "calls", 1)
					b.until(5)
					b.give(first)
					second := first
					alter(&second)
					b.wantRefused(second, cell.IDConflict)
					b.restart(start)
					b.wantRefused(second, cell.IDConflict)
					b.wantNoStart(cell.IDConflict, "id", start, second)
					b.wantNoStart(cell.IDConflict, "id", start, first, second)
					b.wantMetered("calls", 1)
				})
			})
		}
	}
}

func TestBug2241AnIDCountsOnceHoweverAHistoryRoundsItsTime(t *testing.T) {
	for _, step := range []host.Step{host.Meter, host.Resize, host.End} {
		onBench(t, func(b *bench) {
			start, c := b.record(host.Start, 0, 1), withMeter(b.change(step, 1, 1), "calls", 1)
			exact := c.At.Add(654_321_987)
			c.At, c.Uptime.Elapsed = exact, time.Hour+3
			b.until(5)
			b.give(c)
			for _, unit := range []time.Duration{256, time.Microsecond, time.Millisecond, time.Second} {
				for _, c.At = range []time.Time{exact.Truncate(unit), exact.Round(unit)} {
					c.Uptime.Elapsed--
					b.restart(start, c)
				}
			}
			b.wantMetered("calls", 1)
		})
	}
}

func TestBug2017AChangeWithOtherLabelsIsTheSameChange(t *testing.T) {
	for _, step := range []host.Step{host.Meter, host.Resize, host.Adopt, host.End} {
		onBench(t, func(b *bench) {
			start, c := b.record(host.Start, 0, 1), withMeter(b.change(step, 0, 1), "tokens", 700)
			for _, c.Labels = range []map[string]string{{"attempt": "1"}, {"attempt": "2"}, nil} {
				b.give(c)
				b.restart(start)
			}
			b.wantMetered("tokens", 700)
		})
	}
}

func TestAHistoryWithAnInvalidChangeFencesNobody(t *testing.T) {
	onBench(t, func(b *bench) {
		if _, err := host.Track(b.Context(), b.journal, nil, host.TrackOptions{History: []host.Change{b.change(host.Start, 0, 0)}}); cell.CodeOf(err) != cell.Invalid {
			b.Errorf("the start gave %v", err)
		}
		b.record(host.Start, 0, 1)
	})
}

func TestAnUnsavedMeterOfRelease050GetsItsDimensionsFromTheHistoryOrFailsTheStart(t *testing.T) {
	onBench(t, func(b *bench) {
		start := b.made(0, withGPUs)
		b.give(start)
		adopt, meter := b.change(host.Adopt, 2, 1), unnamed(b.meter(3, "calls", 1))
		b.until(5)
		b.wantNoStart(cell.Invalid, `"dimensions"`, start, adopt, meter)
		meter.At = start.At
		twin := meter
		meter.Uptime.Elapsed, twin.Uptime.Elapsed = 1, 2
		for range 2 {
			b.restart(start, meter, twin)
		}
		if b.wantMetered("calls", 2); !slices.Contains(b.sets(), "usage 0 - [{tier gpu}]") {
			b.Errorf("it saved %q", b.sets())
		}
	})
}

func TestBug5028AMeterThatGainsAnIDCountsOnce(t *testing.T) {
	forms := map[string]func(c host.Change) string{
		"plain": func(c host.Change) string { return trackerid.TimedID(c.Name, event.TimeOf(c.At), "meter") },
		"exact": func(c host.Change) string {
			amounts := trackerid.Amounts(&event.Event{Values: []event.Value{{Name: "calls", Amount: 1}}}, false)
			return trackerid.ExactID(c.Name, event.TimeOf(c.At), "meter", amounts)
		},
		"of a history": nil,
	}
	for form, idOf := range forms {
		t.Run(form, func(t *testing.T) {
			onBench(t, func(b *bench) {
				start, meter := b.made(0, withGPUs), b.meter(1, "calls", 1)
				b.give(start)
				if b.until(5); idOf == nil {
					b.restart(start, unnamed(meter))
				} else {
					testkit.Must(b.journal.Append(b.Context(), []event.Event{{
						Type: event.Usage, ID: idOf(meter), Tenant: meter.Tenant, Sandbox: meter.Sandbox, Time: event.TimeOf(meter.At),
						Values: []event.Value{{Name: "calls", Amount: 1}},
					}}))
				}
				b.restart(start, named("1", meter))
				b.give(named("1", meter))
				b.wantMetered("calls", 1)
				for range 2 { // an equal meter that was never saved
					b.restart(start, named("1", meter), named("2", meter))
					b.wantMetered("calls", 2)
				}
			})
		})
	}
}

// In each script, three changes of second 10 leave the sandbox as the first did.
func TestBug3000ChangesOfOneTimeAllCountOrAreRefused(t *testing.T) {
	for first, c := range map[host.Step]struct {
		second host.Step
		want   string
	}{
		host.Start:     {host.End, "0-5 x1, 10-18 x2"},
		host.Hibernate: {host.Wake, "0-10 x1"},
		host.Resize:    {host.Wake, "0-10 x1, 10-18 x2"},
	} {
		script := func(give func(b *bench, a, between host.Change)) func(*bench) string {
			return func(b *bench) string {
				if first == host.Start {
					b.record(host.End, 5, 0)
				}
				b.until(10)
				time.Sleep(900 * time.Millisecond)
				give(b, b.change(first, 10, 2), b.change(c.second, 10, 3))
				b.record(host.End, 18, 0)
				return c.want
			}
		}
		scripts := map[string]func(*bench) string{
			"with ids": script(func(b *bench, a, between host.Change) {
				all := []host.Change{named("1", a), named("2", between), named("3", a)}
				b.give(slices.Concat(all, all[:2])...)
			}),
			"with ids, and a restart after each": script(func(b *bench, a, between host.Change) {
				for _, c := range []host.Change{named("1", a), named("2", between), named("3", a)} {
					b.give(c)
					b.restart()
				}
			}),
			"with ids, in a history": script(func(b *bench, a, between host.Change) {
				b.restart(named("1", a), named("2", between), named("3", a))
			}),
			"with an id only after the refusal": script(func(b *bench, a, between host.Change) {
				b.give(a, between)
				b.wantRefused(a, cell.IDConflict)
				b.give(named("3", a))
			}),
			"with an id only after a refused history": script(func(b *bench, a, between host.Change) {
				b.wantNoStart(cell.IDConflict, "give it an id", a, between, a)
				b.restart(a, between, a, between)
				b.restart(a, between, named("3", a))
			}),
		}
		if first != host.Resize {
			scripts["with an id only after the next tracker's refusal"] = script(func(b *bench, a, between host.Change) {
				b.give(a, between)
				b.restart()
				b.wantRefused(a, cell.IDConflict)
				b.give(named("3", a))
			})
		}
		t.Run(string(first), func(t *testing.T) { runScripts(t, scripts) })
	}
}

// Bugs 2011, 2208, 2212, 2214 and 2221 gave a late meter the dimensions of another time or host.
func TestAMeterHasItsOwnDimensionsWhateverItsSandboxHas(t *testing.T) {
	for own, want := range map[string]string{"": "usage 1 - []", "cpu": "usage 1 - [{tier cpu}]"} {
		onBench(t, func(b *bench) {
			start, meter := b.made(0, withGPUs), b.call("late", time.Second)
			if own != "" {
				meter.Dimensions = map[string]string{"tier": own}
			}
			b.give(start)
			b.until(5)
			b.give(meter)
			meter.ID = "kept"
			b.restart(start, meter)
			if usage := slices.DeleteFunc(b.sets(), func(e string) bool { return !strings.HasPrefix(e, "usage") }); !slices.Equal(usage, []string{want, want}) {
				b.Errorf("it saved %q", usage)
			}
		})
	}
}
