package main

import (
	"bytes"
	"encoding/json"
	"maps"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

// TestP1ToP9FromOutside plays the shortest scenario, and then falsifies its record in every way that a rule should catch.
func TestP1ToP9FromOutside(t *testing.T) {
	if testing.Short() { // the audit imports nothing of Plimsoll, not even testkit
		t.Skip("it starts processes")
	}
	dir, err := os.MkdirTemp("", "audit") // t.TempDir is too long for a socket
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { os.RemoveAll(dir) })
	binary := filepath.Join(dir, "plimsoll")
	if output, err := exec.Command("go", "build", "-o", binary, "../cmd/plimsoll").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	run := runCommand{Scenario: "return", Plimsoll: binary, Dir: filepath.Join(dir, "run"), Cells: 1, Replicas: 3, Hosts: 6, Rate: 15, Lives: 20, Archive: true, Seed: 1}
	lines, err := run.record(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	var report strings.Builder
	honest := check(lines)
	if err := honest.report(&report); err != nil {
		t.Fatalf("%v\n%s", err, &report)
	}
	for rule := range honest.applied {
		if forgeries[rule] == nil {
			t.Errorf("nothing shows that %q can fail", rule)
		}
	}
	text, err := json.Marshal(lines)
	if err != nil {
		t.Fatal(err)
	}
	copyRecord := func(t *testing.T) (r record) {
		if err := json.NewDecoder(bytes.NewReader(text)).Decode(&r); err != nil {
			t.Fatal(err)
		}
		return r
	}
	for name, gone := range map[string]func(line) bool{
		"no final reading": func(l line) bool { return l.Page != nil && l.Page.Final },
		"only bills":       func(l line) bool { return l.Billing == nil },
	} {
		t.Run(name, func(t *testing.T) {
			broken := check(slices.DeleteFunc(copyRecord(t), gone)).broken
			if len(broken) != 1 || !strings.Contains(strings.Join(broken["complete"], ""), "the record is incomplete") {
				t.Errorf("got %q", slices.Sorted(maps.Keys(broken)))
			}
		})
	}
	for name, forge := range forgeries {
		rule, _, _ := strings.Cut(name, ":")
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := copyRecord(t)
			if forge(&r); len(check(r).broken[rule]) == 0 {
				t.Error("the forgery passed")
			}
		})
	}
}

type record []line

func (r record) last(match func(*line) bool) *line {
	for i := range slices.Backward(r) {
		if match(&r[i]) {
			return &r[i]
		}
	}
	panic("the record has no such line")
}

func (r record) final() *page {
	return r.last(func(l *line) bool { return l.Page != nil && l.Page.Final }).Page
}

// finals changes what every replica gave at the end, as a fault of the whole cell would.
func (r record) finals(change func(*page)) {
	for _, l := range r {
		if l.Page != nil && l.Page.Final {
			change(l.Page)
		}
	}
}

func (r record) landed(change func(*usage)) {
	r.finals(func(p *page) {
		for i := range p.Events {
			change(&p.Events[i])
		}
	})
}

func (r record) saved() *line {
	return r.last(func(l *line) bool { return l.Append != nil && len(l.Append.Saved) > 1 && !l.Append.Saved[0].Duplicate })
}

func (r record) counted() *appendCall {
	return r.last(func(l *line) bool { return l.Append != nil && l.Append.Counts != nil && l.Append.Counts.Saved > 0 }).Append
}

func (r record) selection() *selection {
	return r.last(func(l *line) bool { return l.Selection != nil }).Selection
}

// found gives a search that ended, with events on its first page.
func (r record) found() *search {
	return r.last(func(l *line) bool {
		s := l.Search
		return s != nil && s.Pages != nil && len(s.Pages[0].Events) > 1 && s.Pages[len(s.Pages)-1].Promised != 0
	}).Search
}

func (r record) archive() *[]archivedWindow {
	return r.last(func(l *line) bool { return l.Archive != nil }).Archive
}

func (r record) archived() *archivedWindow {
	all := *r.archive()
	return &all[slices.IndexFunc(all, func(w archivedWindow) bool { return len(w.Events) > 0 })]
}

func (r record) query() *line {
	return r.last(func(l *line) bool { return l.Watermark != nil && len(l.Watermark.HeldBy) > 1 })
}

func (r record) hosts() []hostState {
	return r.last(func(l *line) bool { return l.Hosts != nil }).Hosts
}
func (r record) bills() *billing {
	return r.last(func(l *line) bool { return l.Billing != nil }).Billing
}

func (r record) adjustments() []adjustment {
	return *r.last(func(l *line) bool { return l.Adjustments != nil }).Adjustments
}

func (r record) stories(change func(*story)) {
	for _, l := range r {
		if l.Story != nil {
			change(l.Story)
		}
	}
}

func (r record) recounted() *line {
	return r.last(func(l *line) bool { return l.Window != nil && l.Window.InRange != nil })
}

func (r *record) add(l line) { l.Cell = "c0"; *r = append(*r, l) }

// follow adds a page to the end of a final reading.
func (r *record) follow(p page) {
	l := r.last(func(l *line) bool { return l.Page != nil && l.Page.Final })
	p.Final = true
	r.add(line{Client: l.Client, Page: &p})
}

func (r record) retired() producer {
	hosts := r.hosts()
	return hosts[slices.IndexFunc(hosts, func(h hostState) bool { return h.State == "retired" })].producer
}

func (r record) dropRetired() {
	r.finals(func(p *page) {
		p.Events = slices.DeleteFunc(p.Events, func(e usage) bool { return e.producer() == r.retired() })
	})
}

func (r *record) stall(reason string, behind micros) {
	at := r.query().Got + stallLag
	for _, sent := range []micros{at, at + stallLag} {
		r.add(line{Sent: sent, Got: sent, Watermark: &watermarkReply{Watermark: 1, HeldBy: []hostState{{producer: producer{"x", 1}, Bound: 1 + behind, Reason: reason}}}})
	}
}

// reseal has a recovered cell give one window again, with other cursors.
func (r *record) reseal(change func(*manifest)) {
	m := *r.recounted().Window
	m.ToCursor += "x"
	change(&m)
	r.add(line{Fault: &fault{Kind: faultRecovered, Target: "c0"}})
	r.add(line{Window: &m})
}

// holding adds a true answer about two holders, of which the first is absent, and then changes it.
func (r *record) holding(change func(*holders)) {
	both := []hostState{{producer{"x", 1}, "live", 0, 1, "unreachable"}, {producer{"y", 1}, "fenced", 0, 2, "fenced"}}
	h := &holders{Goal: 3, Absent: []string{"x"}, Before: both, Named: slices.Clone(both), After: both}
	if r.add(line{Holders: h}); len(check(*r).broken) == 0 {
		change(h)
	}
}

// departing does the same for a command that leaves one of two epochs behind.
func (r *record) departing(change func(*departure)) {
	d := &departure{1, "x/1 is unreachable", []hostState{{producer: producer{"x", 1}, State: "live"}, {producer: producer{"x", 2}, State: "retired"}}}
	if r.add(line{Departure: d}); len(check(*r).broken) == 0 {
		change(d)
	}
}

// A name is a rule's, and may go on after a colon.
var forgeries = map[string]func(r *record){
	"P8 every holder":                    func(r *record) { r.holding(func(h *holders) { h.Named = h.Named[:1] }) },
	"P8 every holder: the lowest is cut": func(r *record) { r.holding(func(h *holders) { h.Named, h.More = h.Named[1:], 1 }) },
	"P8 every holder: called healthy":    func(r *record) { r.holding(func(h *holders) { h.Named[0].Reason = "healthy" }) },
	"P8 every holder: forgotten":         func(r *record) { r.holding(func(h *holders) { h.Named, h.After = h.Named[1:], h.After[1:] }) },
	"P8 lowest first: holders":           func(r *record) { r.holding(func(h *holders) { slices.Reverse(h.Named) }) },
	"P6 safe to wipe":                    func(r *record) { r.departing(func(d *departure) { d.Exit = 0 }) },
	"P6 safe to wipe: not named":         func(r *record) { r.departing(func(d *departure) { d.Epochs[1].State = "fenced" }) },
	"P6 safe to wipe: fails for nothing": func(r *record) { r.departing(func(d *departure) { d.Epochs[0].State = "lost" }) },

	"searches":                    func(r *record) { slices.Reverse(r.found().Pages[0].Events) },
	"searches: ends early":        func(r *record) { r.found().Pages = []page{{Promised: r.final().Watermark}} },
	"searches: a page runs ahead": func(r *record) { r.found().Pages = []page{{Watermark: r.final().Watermark}} },
	"searches: does not match":    func(r *record) { r.found().Host = "x" },
	"searches: refused":           func(r *record) { r.found().Refused = "400" },

	"window list": func(r *record) { r.add(line{WindowList: &[]manifest{}}) },
	"window list: another digest": func(r *record) {
		(*r.last(func(l *line) bool { return l.WindowList != nil }).WindowList)[0].Digest = ""
	},

	"archive":                    func(r *record) { r.archived().Events[0].Tenant += " " },
	"archive: another digest":    func(r *record) { r.archived().Manifest.Digest = "" },
	"archive: another loss":      func(r *record) { r.archived().Manifest.Losses = []loss{{}} },
	"archive: a window twice":    func(r *record) { all := r.archive(); *all = append(*all, (*all)[len(*all)-1]) },
	"archive: ends early":        func(r *record) { all := r.archive(); *all = (*all)[:1] },
	"revocation":                 func(r *record) { r.add(line{Access: &access{Revoked: true, Served: true}}) },
	"revocation: of another one": func(r *record) { r.add(line{Access: &access{}}) },

	"P1 lands: counted as saved": func(r *record) {
		r.add(line{Append: &appendCall{Events: []usage{{}}, Status: 200, Counts: &counts{Saved: 1}}})
	},
	"P7 closed once: a row is added": func(r *record) {
		r.bills().Rows = append(r.bills().Rows, billRow{Start: r.bills().Windows[0].Start, Tenant: "x"})
	},
	"P7 never changes: unmarked":       func(r *record) { r.reseal(func(m *manifest) { m.Losses = []loss{{}} }) },
	"P7 never changes: without a loss": func(r *record) { r.reseal(func(m *manifest) { m.Resealed, m.Events = true, m.Events-1 }) },
	"P7 resealed: given unasked":       func(r *record) { r.reseal(func(m *manifest) { m.Resealed = true }) },
	"P7 resealed: the survivor had it": func(r *record) {
		r.reseal(func(m *manifest) { m.Resealed, m.Refused = true, true })
		r.add(line{Sent: now(), Fault: &fault{Kind: faultKept, Target: "c0"}})
	},
	"P7 resealed: not marked": func(r *record) {
		l := *r.recounted()
		for _, kind := range []string{faultRecovered, faultConfirmed} {
			r.add(line{Got: l.Got + 1, Fault: &fault{Kind: kind, Target: "c0"}})
		}
		r.add(line{Sent: l.Got + 2, Got: l.Got + 2, Window: l.Window})
	},
	"P7 resealed: read unasked": func(r *record) {
		r.reseal(func(m *manifest) { m.Resealed, m.Refused = true, true })
		r.add(line{Selection: &selection{filter: filter{Start: (*r)[len(*r)-1].Window.Start}}})
	},
	"P7 resealed: a range refused needlessly": func(r *record) {
		r.add(line{Client: "read jsonl", Search: &search{Resealed: true}})
	},
	"replies with counts: saved twice": func(r *record) { r.add(line{Append: r.counted()}) },
	"stamps not moved: a hold between two copies": func(r *record) {
		e := r.final().Events[0]
		r.add(line{Fault: &fault{Kind: faultForked, Target: e.Host}})
		r.add(line{Fault: &fault{Kind: faultTogether, Target: e.Host}})
		e.Hold = "x"
		call := &appendCall{Host: e.Host, Events: []usage{e}, HoldTime: 1, HoldLive: true, Status: 200, Saved: []receipt{{Moved: true}}}
		*r = slices.Insert(*r, 0, line{Cell: "c0", Append: call})
	},
	"P1 lands":            func(r *record) { r.dropRetired() },
	"P1 once":             func(r *record) { r.follow(page{Events: r.final().Events[:1]}) },
	"P1 nothing invented": func(r *record) { r.follow(page{Events: []usage{{Host: "x"}}}) },
	"P1 same content":     func(r *record) { r.landed(func(e *usage) { e.Tenant += " " }) },
	"P1 as acknowledged":  func(r *record) { r.saved().Append.Saved[0].Time++ },
	"P2 no gap":           func(r *record) { r.final().Events[0].Seq++ },
	"P2 journal order":    func(r *record) { slices.Reverse(r.saved().Append.Saved) },
	"P3 cursor kept":      func(r *record) { r.add(line{Page: &page{Refused: "cursor_diverged"}}) },
	"P3 expired or whole": func(r *record) {
		r.add(line{Page: &page{Sample: true, Events: []usage{r.final().Events[0], r.final().Events[2]}}})
	},
	"P3 same cursor":        func(r *record) { r.add(line{Page: &page{Cursor: r.final().Cursor}}) },
	"P3 same event":         func(r *record) { r.final().Events[0].Type = "other" },
	"P3 same order":         func(r *record) { slices.Reverse(r.final().Events) },
	"P4 pages":              func(r *record) { r.follow(page{Watermark: r.final().Watermark - 1}) },
	"P4 queries":            func(r *record) { r.query().Watermark.Watermark -= 5 * second },
	"P5 nothing late":       func(r *record) { r.follow(page{Events: []usage{{Time: r.final().Watermark - 1}}}) },
	"P5 nothing missed":     func(r *record) { r.add(line{Page: &page{Promised: r.final().Watermark}}) },
	"P6 fenced first":       func(r *record) { r.follow(page{Notices: []notice{{producer: producer{"x", 1}, Kind: "retired"}}}) },
	"P6 gone for good":      func(r *record) { r.follow(page{Events: []usage{{Host: r.retired().Host, Epoch: 1}}}) },
	"P6 in the minimum":     func(r *record) { r.hosts()[0] = hostState{State: "live", Bound: 1} },
	"P6 landed in full":     func(r *record) { r.dropRetired() },
	"P6 lost by hand":       func(r *record) { r.hosts()[0].State = "lost" },
	"P11 dropped if silent": func(r *record) { r.hosts()[0].State = "dropped" },
	"drops are told":        func(r *record) { r.follow(page{Notices: []notice{{Kind: "dropped", Drop: drop{To: now()}}}}) },
	"P7 manifest":           func(r *record) { r.landed(func(e *usage) { e.Time++ }) },
	"P7 cursor range":       func(r *record) { r.recounted().Window.InRange.Events++ },
	"P7 never changes":      func(r *record) { r.recounted().Window.ToCursor += "x" },
	"P7 resealed":           func(r *record) { r.recounted().Window.Resealed = true },
	"P7 stays sealed":       func(r *record) { r.recounted().Window.Sealed = false },
	"P7 closed once":        func(r *record) { r.bills().Rows = append(r.bills().Rows, r.bills().Rows[0]) },
	"P7 closed in full":     func(r *record) { r.bills().Windows[0].Events++ },
	"P8 lowest first":       func(r *record) { r.query().Watermark.HeldBy[1].Bound = 1 },
	"P8 names":              func(r *record) { r.stall("unreachable", 1) },
	"P8 says why":           func(r *record) { r.stall("healthy", 0) },
	"P8 absent host": func(r *record) {
		r.stall("backlog", 0)
		r.add(line{Got: now() + 3*stallLag, Fault: &fault{Kind: faultAway, Target: "x"}})
	},
	"all or none": func(r *record) {
		call := r.saved().Append
		call.Status, call.Saved, call.Events = 0, nil, append(call.Events, usage{})
	},
	"filtered reads":           func(r *record) { s := r.selection(); s.Events = s.Events[1:] },
	"replies with counts":      func(r *record) { r.counted().Counts.Moved++ },
	"append replies":           func(r *record) { r.saved().Append.Status = 400 },
	"retry by id":              func(r *record) { r.add(*r.saved()) },
	"P9 rows":                  func(r *record) { r.bills().Rows[0].add(amounts{VCPU: "1"}, 1) },
	"P9 rows: one is missing":  func(r *record) { r.bills().Rows = r.bills().Rows[1:] },
	"P9 rows: one is needless": func(r *record) { r.bills().Rows[0] = billRow{Start: r.bills().Rows[0].Start, Tenant: "x"} },
	"P9 lines": func(r *record) {
		for _, l := range *r.last(func(l *line) bool { return l.Lines != nil }).Lines {
			if l.Dimensions[classDimension] == "v500" {
				l.Dimensions[classDimension] = "v501"
			}
		}
	},
	"P9 adjustments":                               func(r *record) { r.adjustments()[0].For -= 24 * hour },
	"P9 adjustments: none":                         func(r *record) { r.add(line{Adjustments: &[]adjustment{}}) },
	"nothing unresolved":                           func(r *record) { r.add(line{Unresolved: []unresolved{{Reason: "not_retained"}}}) },
	"nothing unresolved: a retry with no recovery": func(r *record) { r.add(line{Unresolved: []unresolved{{Reason: "maybe_billed"}}}) },
	"nothing unresolved: a guess with no tracker":  func(r *record) { r.add(line{Unresolved: []unresolved{{Reason: "guessed"}}}) },
	"explanations": func(r *record) {
		e := r.last(func(l *line) bool { return l.Explanation != nil }).Explanation
		e.Stays = append(e.Stays, amounts{Running: "1"})
	},
	"true bills":                         func(r *record) { r.stories(func(s *story) { s.Running += int64(10 * second) }) },
	"true bills: a microsecond too much": func(r *record) { r.stories(func(s *story) { s.Running-- }) },
	"true bills: another size":           func(r *record) { r.stories(func(s *story) { s.Memory *= 2 }) },
	"true values":                        func(r *record) { r.stories(func(s *story) { s.Egress++ }) },
	"true times":                         func(r *record) { r.stories(func(s *story) { s.Acts[0].Latest -= second }) },
	"running sandboxes": func(r *record) {
		list := &runningList{Host: "x"}
		r.stories(func(s *story) { list.Tenants = append(list.Tenants, s.Tenant) })
		r.add(line{Running: list})
	},
	"P10 nothing late": func(r *record) {
		r.follow(page{Watermark: r.final().Watermark, Early: &early{Frontier: now() + hour}})
		r.follow(page{Watermark: r.final().Watermark, Events: []usage{{Time: now()}}})
	},
	"P10 nothing late: a query": func(r *record) {
		r.follow(page{Watermark: r.final().Watermark, PromisedTo: &tenantMark{"x", now() + hour}})
		r.follow(page{Watermark: r.final().Watermark, Events: []usage{{Tenant: "x", Time: now()}}})
	},
	"P10 never falls": func(r *record) {
		r.follow(page{Early: &early{Frontier: 2 * window}})
		r.follow(page{Early: &early{Frontier: 2 * window, Held: map[string]micros{"x": window}}})
	},
	"P10 never falls: a query": func(r *record) {
		r.add(line{TenantMark: &tenantMark{"x", 2}})
		r.add(line{TenantMark: &tenantMark{"x", 1}})
	},
	"P10 early counts":                          func(r *record) { r.follow(page{Early: &early{Frontier: now()}}) },
	"append replies: no grant without grants":   func(r *record) { call := r.saved().Append; call.Status, call.NoGrant = 409, true },
	"append replies: too old, with no ids gone": func(r *record) { r.tooOld(0, "id", now()) },
	"append replies: too old, in the original":  func(r *record) { r.tooOld(now()+hour, "id", now()) },
	"append replies: too old, with no id":       func(r *record) { r.tooOld(1, "", now()) },
	"append replies: too old, with no time":     func(r *record) { r.tooOld(1, "id", 0) },
	"P1 as acknowledged: a take is moved to its grant": func(r *record) {
		r.add(line{Fault: &fault{Kind: faultGrants}})
		r.landed(func(e *usage) {
			if e.isTake() && e.Reported == 0 {
				e.Reported, e.Time = e.Time, e.Time-e.Time%window+window
			}
		})
	},
	"complete: all are excused": func(r *record) { r.stories(func(s *story) { s.Excuse = "x" }) },
	"stamps not moved: lifted with no crash": func(r *record) {
		e := r.final().Events[0]
		e.Labels, e.Reported = map[string]string{tokenLabel: "x"}, e.Time-1
		r.follow(page{Events: []usage{e}})
		call := &appendCall{Host: e.Host, Events: []usage{{Labels: e.Labels}}, Status: 200, Saved: []receipt{{Time: e.Time, Moved: true}}}
		r.add(line{Append: call})
	},
	"commands": func(r *record) { r.add(line{Fault: &fault{Kind: faultBroken, Target: "x"}}) },
	"complete": func(r *record) { r.bills().Windows = r.bills().Windows[:1] },
	"losses are told": func(r *record) {
		r.dropRetired()
		r.add(line{Fault: &fault{Kind: faultDestroyed, Target: r.retired().Host}})
		*r = slices.Insert(*r, 0, line{Cell: "c0", Hosts: []hostState{{producer: r.retired(), State: "lost"}}})
	},
	"losses are told: in the earlier life": func(r *record) {
		billed := r.bills().Windows
		closed := r.last(func(l *line) bool {
			return l.Window != nil && l.Window.Sealed && slices.ContainsFunc(billed, func(w closedWindow) bool { return w.Start == l.Window.Start })
		}).Window
		for _, l := range *r {
			if m := l.Window; m != nil && m.Start == closed.Start {
				m.Resealed = true
			}
		}
		r.add(line{Window: &manifest{Start: 0, End: window, Sealed: true, Losses: []loss{{From: closed.Start, To: closed.End}}}})
		r.add(line{Fault: &fault{Kind: faultRecovered, Target: "c0"}})
		r.add(line{Sent: now(), Fault: &fault{Kind: faultResumed, Target: "c0"}})
		r.add(line{Got: now(), Fault: &fault{Kind: faultConfirmed, Target: "c0"}})
	},
	"moves keep the time": func(r *record) { r.landed(func(e *usage) { e.Reported = 0 }) },
	"stamps are true":     func(r *record) { r.landed(func(e *usage) { e.Time += 2 * stampError }) },
	"stamps not moved": func(r *record) {
		for _, l := range *r {
			if l.Append != nil && l.Append.Saved != nil {
				l.Append.Saved[0].Moved = true
			}
		}
	},
}

// A cut that did nothing would let every scenario pass.
func TestCutHoldsBytesUntilHealed(t *testing.T) {
	back, err := net.Listen("tcp4", "127.0.0.1:0")
	must(err)
	defer back.Close()
	n := &network{pids: map[string]int{"self": os.Getpid()}, cut: map[string]bool{"self": true}}
	addr, err := n.proxy(t.Context(), "127.0.0.1", "replica", back.Addr().String())
	must(err)
	sender, err := net.Dial("tcp4", addr)
	must(err)
	defer sender.Close()
	_, err = sender.Write([]byte{1})
	must(err)
	receiver, err := back.Accept()
	must(err)
	defer receiver.Close()
	arrives := func(within time.Duration) bool {
		must(receiver.SetReadDeadline(time.Now().Add(within)))
		size, _ := receiver.Read(make([]byte, 1))
		return size > 0
	}
	if arrives(300 * time.Millisecond) {
		t.Fatal("a byte crossed the cut")
	}
	if n.setCut("self", false); !arrives(readTimeout) {
		t.Fatal("the byte never came")
	}
}

func TestDigestVectors(t *testing.T) {
	events := []usage{
		{Host: "h1", Epoch: 1, Seq: 1, Time: 1799056800000000},
		{Host: "h1", Epoch: 1, Seq: 2, Time: 1799056800900000},
		{Host: "rack-7.example", Epoch: 12, Seq: 5000000000, Time: 1799060399999999},
	}
	if got, want := summarize(1799056800000000, 1799060400000000, events), (summary{3, 0, "1b35b931c8a4db2e"}); got != want {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestNaiveBillerKeepsTheSizesOfTwoLivesApart(t *testing.T) {
	at := func(host string, ms micros, kind string, vcpu integer) sited {
		return site("c0", &usage{Host: host, Seq: uint64(ms), Time: ms * 1000, Type: kind, Values: map[string]integer{"vcpu_milli": vcpu}})
	}
	for _, next := range []string{"b", "d"} {
		events := []sited{
			at("a", 0, "claim", "4"), at("b", 5000, "adopt", ""), at("c", 5250, "adopt", ""), at("c", 5500, "reap", ""),
			at(next, 5750, "claim", "2"), at(next, 7000, "reap", ""),
		}
		if got := usageByWindow(events, hour, hour)[0].VCPU; got != "24500000" {
			t.Errorf("with the next claim on %s, got %s, want 5.5 s of 4 and 1.25 s of 2", next, got)
		}
	}
}

// TestNaiveBiller uses the examples in docs/billing/rules.md.
func TestNaiveBiller(t *testing.T) {
	at := func(host string, ms micros, kind string, leaseMS integer) sited {
		return site("c0", &usage{Host: host, Seq: uint64(ms), Time: ms * 1000, Type: kind, Values: map[string]integer{"lease_ms": leaseMS}})
	}
	for want, events := range map[integer][]sited{
		"50000000":    {at("a", 0, "claim", "30000"), at("a", 20000, "renew", "")},
		"35000000":    {at("a", 0, "claim", "30000"), at("a", 100000, "renew", ""), at("a", 105000, "reap", "")},
		"10800000000": {at("a", 0, "claim", ""), at("a", 10800000, "reap", "")},
		"6500000":     {at("a", 0, "claim", "40000"), at("a", 3000, "renew", ""), at("b", 3500, "adopt", ""), at("b", 6500, "reap", "")},
		"30000000":    {at("a", 0, "claim", ""), at("b", 10000, "adopt", ""), at("a", 20000, "renew", ""), at("b", 25000, "reap", ""), at("a", 30000, "reap", "")},
		"10000000":    {at("a", 0, "claim", ""), at("b", 2000, "adopt", ""), at("a", 4000, "renew", ""), at("b", 10000, "hibernate", ""), at("a", 30000, "reap", "")},
		"1000000":     {at("a", 0, "claim", "10000"), at("a", 1000, "reap", ""), at("a", 1100, "renew", "")},
	} {
		if got := usageByWindow(events, 24*hour, 24*hour)[0].Running; got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

// tooOld adds a refusal of one event by a host whose copy outlived its original's ids at a time, if that is not 0.
func (r *record) tooOld(outlived micros, id string, t micros) {
	l := *r.saved()
	if outlived != 0 {
		*r = append(*r, line{Sent: outlived, Got: outlived, Fault: &fault{Kind: faultOutlived, Target: l.Append.Host}})
	}
	l.Append = &appendCall{Host: l.Append.Host, Events: []usage{{ID: id, Time: t}}, Status: 400, TooOld: true}
	*r = append(*r, l)
}
