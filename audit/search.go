package main

// Filtered reads: pages that are found by the replicas' catalogs must be the unfiltered log, less what does not match.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/url"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"time"
)

// filter chooses events. A field that is empty is not applied.
type filter struct {
	Start   micros `json:"start"`
	End     micros `json:"end"`
	Host    string `json:"host,omitempty"`
	Tenant  string `json:"tenant,omitempty"`
	Sandbox string `json:"sandbox,omitempty"`
}

// filterAround draws a filter that e matches, or misses by a microsecond.
func filterAround(rng *rand.Rand, e usage) filter {
	f := filter{Host: pick(rng, "", "", e.Host), Tenant: pick(rng, "", e.Tenant), Sandbox: pick(rng, "", e.Sandbox)}
	reach := func() micros { return pick(rng, 0, 1, micros(rng.Int64N(int64(3*window)))) }
	if f.Start = e.Time - reach(); f.Sandbox != "" {
		f.Start = pick(rng, 0, f.Start)
	}
	if f.End = max(e.Time+reach(), f.Start+1); f.Sandbox != "" {
		f.End = pick(rng, 0, f.End)
	}
	return f
}

// parameters gives the filter by the names that HTTP and `plimsoll read` share.
func (f filter) parameters() url.Values {
	query := url.Values{}
	for name, value := range map[string]string{"host": f.Host, "tenant": f.Tenant, "sandbox": f.Sandbox} {
		if value != "" {
			query.Set(name, value)
		}
	}
	for name, at := range map[string]micros{"from": f.Start, "to": f.End} {
		if at != 0 {
			query.Set(name, at.String())
		}
	}
	return query
}

func (c *cellCheck) matching(f filter) (events []usage) {
	for _, e := range c.landed {
		named := cmp.Or(f.Host, e.Host) == e.Host && cmp.Or(f.Tenant, e.Tenant) == e.Tenant && cmp.Or(f.Sandbox, e.Sandbox) == e.Sandbox
		if named && f.Start <= e.Time && (f.End == 0 || e.Time < f.End) {
			events = append(events, e)
		}
	}
	return events
}

// search is a filtered reading from the oldest event on. Every matching event before a page's watermark must have come by that page.
type search struct {
	filter
	Pages    []page `json:"pages,omitempty"`
	Refused  string `json:"refused,omitempty"`
	Resealed bool   `json:"resealed,omitempty"` // `read` gave it only with --resealed
}

// searchAgain searches around one known event after another, with a different replica and limit for each page.
func (w *watch) searchAgain(ctx context.Context) {
	rng := rand.New(rand.NewPCG(rand.Uint64(), 0))
	for rest(ctx, pollEvery) {
		known := w.recalled()
		if len(known) == 0 {
			continue
		}
		l := w.line("")
		l.Search = &search{filter: filterAround(rng, pick(rng, known...))}
		brief, cancel := context.WithTimeout(ctx, impatience)
		err := w.search(brief, rng, l.Search)
		cancel()
		if r, ok := errors.AsType[*refusal](err); ok && r.Status < 500 {
			l.Search.Refused = r.Error()
		}
		if l.Search.Pages != nil || l.Search.Refused != "" {
			w.rec.add(l)
		}
	}
}

// search reads to the filter's end, or else to the cursor of a watermark.
func (w *watch) search(ctx context.Context, rng *rand.Rand, s *search) error {
	query, promised := s.parameters(), s.End
	if s.End == 0 {
		goal, err := w.watermark(ctx, w.anyReplica())
		if err != nil {
			return err
		}
		promised = goal.Watermark
		query.Set("until", goal.Cursor)
	}
	for query.Set("wait", "500ms"); ; {
		query.Set("limit", fmt.Sprint(1<<rng.IntN(11)))
		var p page
		if err := w.call(ctx, w.anyReplica(), w.withLevel("/v1/events", query), nil, &p); err != nil {
			return err
		}
		if p.Done {
			p.Promised = promised
		}
		if s.Pages = append(s.Pages, p); p.Done {
			return nil
		}
		query.Set("cursor", p.Cursor)
	}
}

// learn keeps one event of a page, for a search to look for.
func (w *watch) learn(events []usage) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(events) > 0 {
		w.known = append(w.known, events[rand.IntN(len(events))])
	}
}

func (w *watch) recalled() []usage {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.known
}

// inForgottenLog reports whether a call may have read entries that a recovery then dropped, whose events have another order now.
func (c *cellCheck) inForgottenLog(l line) bool {
	resumed, timed := c.faults[fault{Kind: faultResumed, Target: c.name}]
	return c.recovered() && (!timed || c.faults[fault{Kind: faultKept, Target: c.name}] < l.Got && l.Sent < resumed)
}

func (c *cellCheck) checkSearches() {
	for _, l := range c.lines {
		s := l.Search
		if s == nil || c.inForgottenLog(l) {
			continue
		}
		c.expect("searches", s.Refused == "", "at %v, %+v got %s", l.Sent, s.filter, s.Refused)
		if strings.HasPrefix(l.Client, "read ") {
			c.checkResealedRange(s)
		}
		due := c.matching(s.filter)
		for _, p := range s.Pages {
			size := len(p.Events)
			inOrder := size == 0 || size <= len(due) && reflect.DeepEqual(due[:size], p.Events)
			if !c.expect("searches", inOrder, "at %v, a page of %+v is not the next %d that match", l.Sent, s.filter, size) {
				break
			}
			due = due[size:]
			mark := max(p.Watermark, p.Promised)
			missed := slices.ContainsFunc(due, func(e usage) bool { return e.Time < mark })
			c.expect("searches", !missed, "at %v, %+v had missed an event before %v", l.Sent, s.filter, mark)
		}
	}
}

// checkResealedRange checks that `read` asks for --resealed if a range has a window that was sealed again, and only if it can have one.
func (c *cellCheck) checkResealedRange(s *search) {
	allowed := c.recovered() && (s.End == 0 || s.End+window > c.faults[fault{Kind: faultKept, Target: c.name}])
	needed := false
	for _, versions := range c.sealed {
		m := versions[len(versions)-1]
		needed = needed || m.Resealed && m.Events > 0 && s.Start < m.End && (s.End == 0 || m.Start < s.End)
	}
	c.expect("P7 resealed", s.Resealed && allowed || !s.Resealed && !needed, "`read` of %+v asked for --resealed: %v", s.filter, s.Resealed)
}

// recordWindowList records what `plimsoll windows` prints.
func (c *cell) recordWindowList() {
	listed, err := printed[manifest](c.Plimsoll, c.asOperator("windows", "--format", "jsonl")...)
	must(err)
	c.rec.add(line{Cell: c.name, Sent: now(), WindowList: new(append([]manifest{}, listed...))})
}

// checkWindowList checks that the list has every window with events, once and in order, as the stream has it.
func (c *cellCheck) checkWindowList() {
	for _, l := range c.lines {
		if l.WindowList == nil {
			continue
		}
		var last micros
		listed := 0
		for _, m := range *l.WindowList {
			counted := summarize(m.Start, m.End, c.landed)
			c.expect("window list", m.Start >= last && m.summary == counted, "after %v it has %+v, and the stream %v", last, m, counted)
			last, listed = m.End, listed+m.Events
		}
		c.expect("window list", listed == len(c.landed), "it has %d events, and the stream %d", listed, len(c.landed))
	}
}

// spoilCatalogs damages and deletes the catalogs of small segments, while replicas fail and every watcher searches.
func spoilCatalogs(c *cell, rng *rand.Rand) {
	catalogs := func(p *process) []string {
		paths, err := filepath.Glob(filepath.Join(p.dir(), "log", "*.cat"))
		must(err)
		return paths
	}
	c.await("several catalogs", func() bool { return len(catalogs(c.replicas[0])) >= 3 })
	for deadline := time.Now().Add(c.For); time.Now().Before(deadline); {
		p := c.replicas[c.leader()]
		c.await(p.name+" to have a catalog", func() bool { return len(catalogs(p)) > 1 })
		p.kill()
		spoilt := catalogs(p)
		corrupt(pick(rng, spoilt...), rng.Float64())
		must(os.Remove(pick(rng, spoilt...)))
		p.start()
		c.breakReplica(rng, pick(rng, "kill", "cut", "wipe", "corrupt", "rollback"))
		c.hosts[0].suffer("cut", 2) // so that times and places in the log disagree
	}
}
