package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	pollEvery   = 100 * time.Millisecond
	readTimeout = 10 * time.Second
	// impatience is how long a pager waits for a replica before it asks another.
	impatience = 2 * time.Second
	finalLimit = 3 * time.Minute
	// latestTenants is from how many of the last events a tenant is drawn.
	latestTenants = 1000
	// secondLevel is the highest level of a cell whose billing rules the audit knows.
	secondLevel = 2
)

// watcher reads one cell in every way that HTTP offers, and records the replies.
type watcher struct {
	Store   []string `required:"" help:"Every replica of one cell."`
	TLSDir  string   `name:"tls-dir" help:"A reader's certificate."`
	Tenants bool     `help:"Hosts run with --grants. Also asks for tenants' watermarks."`
	Retains bool     `help:"The cell's --retain is shorter than the run. Registers a reader named audit, and tries old cursors."`
}

type watch struct {
	watcher
	*client
	rec    *recorder
	cell   string
	window micros
	// level is the level that the watcher states. It is empty if the cell began with a release that refuses the parameter.
	level  string
	passes atomic.Int64

	mu    sync.Mutex
	known []usage // some of the events that it has read
}

type replicaStatus struct {
	Cell, Role    string
	WindowSeconds int64 `json:"window_seconds"`
	ReplicaLevel  int   `json:"replica_level"`
}

// record watches until ctx ends, and then reads the whole cell again from each replica.
func (config watcher) record(ctx context.Context, rec *recorder) (err error) {
	w := &watch{watcher: config, rec: rec}
	if w.client, err = newClient(w.TLSDir, "", readTimeout); err != nil {
		return err
	}
	defer w.http.CloseIdleConnections()
	for w.window == 0 {
		var status replicaStatus
		if err := w.call(ctx, w.anyReplica(), "/v1/status", nil, &status); !rest(ctx, pollEvery) {
			return errors.Join(errors.New("the cell never answered"), err)
		}
		w.cell, w.window = status.Cell, micros(status.WindowSeconds)*second
		if status.ReplicaLevel >= secondLevel {
			w.level = fmt.Sprint(secondLevel)
		}
	}
	var group sync.WaitGroup
	kept := w.newPass()
	if w.Retains {
		group.Go(func() { w.keep(ctx, &kept) })
	} else {
		group.Go(func() { w.follow(ctx) })
		group.Go(func() { w.hop(ctx) })
	}
	if !w.Retains {
		group.Go(func() { w.searchAgain(ctx) })
	}
	if w.Tenants && !w.Retains {
		group.Go(func() { w.hopByTenant(ctx) })
	}
	for _, replica := range w.Store {
		group.Go(func() { w.poll(ctx, replica) })
	}
	group.Wait()

	ctx, cancel := context.WithTimeout(context.Background(), finalLimit)
	defer cancel()
	if w.Retains {
		return w.readAll(ctx, w.Store[0], kept)
	}
	errs := make([]error, len(w.Store))
	for i, replica := range w.Store {
		group.Go(func() { errs[i] = w.readAll(ctx, replica, w.newPass()) })
	}
	group.Wait()
	return errors.Join(errs...)
}

func (w *watch) anyReplica() string { return w.Store[rand.IntN(len(w.Store))] }

// withLevel returns a path with a query that states the watcher's level.
func (w *watch) withLevel(path string, query url.Values) string {
	if w.level != "" {
		query.Set("level", w.level)
	}
	return path + "?" + query.Encode()
}

func (w *watch) line(replica string) line { return line{Cell: w.cell, Replica: replica, Sent: now()} }

// pass is one walk from the oldest event on.
type pass struct {
	name, cursor string
	oldest       micros
	tenants      []string    // of the latest events
	promised     *tenantMark // with the cursor that it is reading up to
}

func (w *watch) newPass() pass {
	return pass{name: fmt.Sprint("pass-", w.passes.Add(1)), oldest: now()}
}

// next reads a page, up to the cursor of goal if there is one. It starts a new pass if the cursor is refused.
func (w *watch) next(ctx context.Context, p *pass, replica string, limit int, goal *watermarkReply, final bool) (done bool, err error) {
	query := url.Values{"cursor": {p.cursor}, "limit": {fmt.Sprint(limit)}}
	if goal != nil {
		query.Set("until", goal.Cursor)
	} else {
		query.Set("wait", "500ms")
	}
	l := w.line(replica)
	l.Client, l.Page = p.name, &page{}
	if err := w.call(ctx, replica, w.withLevel("/v1/events", query), nil, l.Page); err != nil {
		if r, ok := errors.AsType[*refusal](err); ok && r.Status < 500 {
			l.Page = &page{Refused: r.Code}
			w.rec.add(l)
			*p = w.newPass()
		}
		return false, err
	}
	if goal != nil && l.Page.Done {
		l.Page.Promised, l.Page.PromisedTo, l.Page.Final = goal.Watermark, p.promised, final
	}
	for _, e := range l.Page.Events {
		p.oldest = min(p.oldest, e.Time)
		p.tenants = append(p.tenants[max(0, len(p.tenants)-latestTenants):], e.Tenant)
	}
	p.cursor = l.Page.Cursor
	w.learn(l.Page.Events)
	w.rec.add(l)
	return l.Page.Done, nil
}

// follow tails the cell, with a different replica and limit for each page.
func (w *watch) follow(ctx context.Context) {
	for p := w.newPass(); rest(ctx, 2*time.Millisecond); {
		brief, cancel := context.WithTimeout(ctx, impatience)
		_, err := w.next(brief, &p, w.anyReplica(), 1<<rand.IntN(13), nil, false)
		cancel()
		if err != nil {
			rest(ctx, pollEvery/5)
		}
	}
}

// hop reads up to the cursor of one watermark query after another.
func (w *watch) hop(ctx context.Context) {
	for p := w.newPass(); rest(ctx, pollEvery); {
		brief, cancel := context.WithTimeout(ctx, impatience)
		goal, err := w.watermark(brief, w.anyReplica())
		for done := false; err == nil && !done; {
			done, err = w.next(brief, &p, w.anyReplica(), 1000, goal, false)
		}
		cancel()
	}
}

// keep is a registered reader that now and then falls further behind than the cell retains.
// Meanwhile it samples the cursors that it has given up.
func (w *watch) keep(ctx context.Context, p *pass) {
	old := []string{""}
	for round := 1; ctx.Err() == nil; round++ {
		goal, err := w.watermark(ctx, w.anyReplica())
		for done := err != nil; !done && rest(ctx, time.Millisecond); old = append(old, p.cursor) {
			done, _ = w.next(ctx, p, w.anyReplica(), 200, goal, false) // a refusal is in the record
		}
		if err == nil {
			// If this fails, the position that was registered before still protects the pass.
			_ = w.send(ctx, http.MethodPut, w.anyReplica(), w.withLevel("/v1/readers/audit", url.Values{}), map[string]string{"cursor": p.cursor}, new(any))
		}
		nap := time.Second
		if round%4 == 0 {
			nap = 4 * shortRetain
		}
		for wake := time.Now().Add(nap); rest(ctx, pollEvery) && time.Now().Before(wake); {
			w.sample(ctx, []string{"", old[rand.IntN(len(old))], old[max(0, len(old)-1-rand.IntN(100))]}[rand.IntN(3)])
		}
	}
}

func (w *watch) sample(ctx context.Context, cursor string) {
	l := w.line(w.anyReplica())
	l.Page = &page{Sample: true, From: cursor}
	err := w.call(ctx, l.Replica, w.withLevel("/v1/events", url.Values{"limit": {"20"}, "cursor": {cursor}}), nil, l.Page)
	if r, ok := errors.AsType[*refusal](err); ok && r.Status < 500 {
		l.Page.Refused, err = r.Code, nil
	}
	if err == nil {
		w.rec.add(l)
	}
}

func (w *watch) watermark(ctx context.Context, replica string) (*watermarkReply, error) {
	l := w.line(replica)
	if err := w.call(ctx, replica, "/v1/watermark", nil, &l.Watermark); err != nil {
		return nil, err
	}
	w.rec.add(l)
	return l.Watermark, nil
}

func (w *watch) hosts(ctx context.Context, replica string) error {
	l := w.line(replica)
	var reply struct{ Hosts []hostState }
	err := w.call(ctx, replica, "/v1/hosts", nil, &reply)
	if l.Hosts = reply.Hosts; err == nil {
		w.rec.add(l)
	}
	return err
}

// manifest records a window. With recount it also reads the range that the manifest names.
func (w *watch) manifest(ctx context.Context, replica string, at micros, recount bool) error {
	l := w.line(replica)
	path := "/v1/windows/" + (at - at%w.window).String()
	err := w.call(ctx, replica, path, nil, &l.Window)
	if r, ok := errors.AsType[*refusal](err); ok && r.Code == "resealed" {
		l.Window = &manifest{Refused: true}
		err = w.call(ctx, replica, path+"?resealed=true", nil, l.Window)
	}
	if err != nil {
		return err
	}
	if m := l.Window; recount {
		var events []usage
		for p := (page{Cursor: m.FromCursor}); !p.Done; events = append(events, p.Events...) {
			query := url.Values{"cursor": {p.Cursor}, "until": {m.ToCursor}, "limit": {"10000"}}
			p = page{}
			if err := w.call(ctx, replica, w.withLevel("/v1/events", query), nil, &p); err != nil {
				return err
			}
		}
		m.InRange = new(summarize(m.Start, m.End, events))
	}
	w.rec.add(l)
	return nil
}

// poll asks one replica, whatever state it is in. A call that fails promises nothing, and is not recorded.
func (w *watch) poll(ctx context.Context, replica string) {
	for rest(ctx, pollEvery) {
		if reply, err := w.watermark(ctx, replica); err == nil {
			_ = w.manifest(ctx, replica, reply.Watermark-micros(rand.IntN(3))*w.window, false)
			_ = w.hosts(ctx, replica)
		}
	}
}

// readAll ends a pass on one replica, and reads every sealed window that is retained.
func (w *watch) readAll(ctx context.Context, replica string, p pass) error {
	var goal *watermarkReply
	var err error
	insist := func(call func() error) bool {
		for err = call(); err != nil && rest(ctx, pollEvery); {
			err = call()
		}
		return err == nil
	}
	done := false
	ok := insist(func() (err error) { goal, err = w.watermark(ctx, replica); return err })
	for ok && !done {
		ok = insist(func() (err error) { done, err = w.next(ctx, &p, replica, 10000, goal, true); return err })
	}
	for at := p.oldest - p.oldest%w.window; ok && at+w.window <= goal.Watermark; at += w.window {
		ok = insist(func() error {
			err := w.manifest(ctx, replica, at, replica == w.Store[int(at/w.window)%len(w.Store)])
			if w.Retains && statusOf(err) == http.StatusGone {
				return nil
			}
			return err
		})
	}
	if !ok || !insist(func() error { return w.hosts(ctx, replica) }) {
		return fmt.Errorf("reading all of %s: %w", replica, err)
	}
	return nil
}

// billWatcher records the output of `plimsoll bills` again and again.
type billWatcher struct {
	Plimsoll string `default:"plimsoll" help:"The binary."`
	DB       string `required:"" help:"The biller's --db."`
}

func (b billWatcher) record(ctx context.Context, rec *recorder) error {
	for {
		last := !rest(ctx, 2*time.Second)
		l := line{Sent: now()}
		var err error
		if l.Billing, err = b.read(); err == nil {
			rec.add(l)
		}
		if last {
			return err
		}
	}
}

func (b billWatcher) read() (all *billing, err error) {
	all = &billing{}
	if all.Windows, err = printed[closedWindow](b.Plimsoll, "bills", "--json", "--db", b.DB, "--windows"); err == nil {
		all.Rows, err = printed[billRow](b.Plimsoll, "bills", "--json", "--db", b.DB)
	}
	return all, err
}

func printed[T any](binary string, args ...string) ([]T, error) {
	var stdout, stderr strings.Builder
	cmd := exec.Command(binary, args...)
	cmd.Stdout, cmd.Stderr = &stdout, &stderr
	if err := cmd.Run(); err != nil {
		return nil, fmt.Errorf("%s: %w: %s", args[0], err, &stderr)
	}
	return decodeLines[T](strings.NewReader(stdout.String()))
}
