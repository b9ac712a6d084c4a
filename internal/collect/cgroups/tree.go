package cgroups

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/larchpoint/plimsoll/host"
	"github.com/larchpoint/plimsoll/internal/collect"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// Meter is the name of the CPU time that a cgroup has used, in microseconds.
const Meter = "cpu_us"

// tree compares the directories with the book. Its methods that take a book run inside Collector.Update.
type tree struct {
	*collect.Collector
	pattern *Pattern
	watcher *Watcher
	dirs    map[string]*dir // by path
	visits  int
	started bool  // the first scan has read every directory
	isNew   bool  // this is the first scan for a new book
	fault   error // the first reason that a directory could not be read

	awake, resumed time.Duration // the uptimes of the last beat, and of the first after the last pause
}

// beat returns the present. It notices a pause of the process, which leaves the times of the waiting notices unknown.
func (t *tree) beat() collect.Moment {
	now := t.Now()
	if now.Uptime.Elapsed-t.awake > pauseLimit {
		t.resumed = now.Uptime.Elapsed
	}
	t.awake = now.Uptime.Elapsed
	return now
}

// dir is a directory that has been seen since the collector started.
type dir struct {
	key     string
	visit   int           // the last that found it
	seen    time.Duration // the uptime at which it last had processes, or 0
	watched bool
}

// keyOf tells a cgroup from any other on any host, although paths are used again, and inodes too after a reboot.
func (t *tree) keyOf(b *collect.Book, path string) (string, error) {
	identity, err := disk.OS{}.Identity(path)
	return fmt.Sprintf("%016x", xxh3.HashString(b.BootID+identity)), err
}

// visit reads the directory at a path and all below it, and ends the sandboxes that are no longer there.
func (t *tree) visit(b *collect.Book, path string) {
	t.visits++
	t.walk(b, path)
	for under, d := range t.dirs {
		if d.visit != t.visits && (under == path || strings.HasPrefix(under, path) && under[len(path)] == '/') {
			t.remove(b, under)
		}
	}
}

// scan visits the whole tree. It also deals with the entries that an earlier process left.
func (t *tree) scan(b *collect.Book) {
	t.visit(b, t.pattern.root)
	if t.fault != nil && !t.started { // the entries that it could not reach must stay as they are
		return
	}
	shown := make(map[string]bool, len(t.dirs))
	for _, d := range t.dirs {
		shown[d.key] = true
	}
	for key, s := range b.Sandboxes {
		if !shown[key] && !s.Gone {
			t.leave(b, key, 0)
		}
	}
	b.SetCursor("scanned")
	b.Vouch(t.Now())
}

func (t *tree) walk(b *collect.Book, path string) {
	key, err := t.keyOf(b, path)
	if isRemoved(err) {
		return
	}
	if err != nil && t.dirs[path] != nil {
		key = t.dirs[path].key
	}
	if d := t.dirs[path]; d != nil && d.key != key {
		t.remove(b, path)
	}
	if t.dirs[path] == nil {
		t.dirs[path] = &dir{key: key}
	}
	d, s := t.dirs[path], b.Sandbox(key)
	d.visit, s.Path = t.visits, strings.ToValidUTF8(path, "\uFFFD")
	if err == nil {
		err = t.look(b, path, d, s)
	}
	switch {
	case isRemoved(err):
		t.stop(b, s, d.seen, true)
	case err != nil:
		if t.fault == nil {
			t.fault = fmt.Errorf("reading %s: %w", path, err)
		}
		b.Skip(s, path, err)
		t.doubt(b, path)
	}
}

// doubt stops the renews of the sandboxes under a directory that cannot be read.
func (t *tree) doubt(b *collect.Book, path string) {
	for under, d := range t.dirs {
		if under == path || strings.HasPrefix(under, path+"/") {
			d.visit, b.Sandbox(d.key).Unsure = t.visits, true
		}
	}
}

// look watches a directory before it reads it, so that no change falls in between.
func (t *tree) look(b *collect.Book, path string, d *dir, s *collect.Sandbox) error {
	depth, values := t.pattern.match(path)
	isSandbox := values != nil && depth == len(t.pattern.levels)
	if !isSandbox {
		t.stop(b, s, 0, false) // it may have fitted an earlier pattern
	}
	if values == nil {
		return skipIf(b, s, path, isPopulated, "the cgroup has processes, and its name does not fit --path")
	}
	if !d.watched {
		if err := t.watcher.watch(path, isSandbox); err != nil {
			return err
		}
		d.watched = true
	}
	if isSandbox {
		return t.note(b, path, d, s, values)
	}
	entries, err := os.ReadDir(path)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if entry.IsDir() {
			t.walk(b, filepath.Join(path, entry.Name()))
		}
	}
	if depth == 0 {
		return nil
	}
	return skipIf(b, s, path, hasOwnProcesses, "the cgroup has processes that are in no sandbox")
}

func skipIf(b *collect.Book, s *collect.Sandbox, path string, hasProcesses func(string) (bool, error), cause string) error {
	found, err := hasProcesses(path)
	if found {
		b.Skip(s, path, errors.New(cause))
	} else if err == nil || isRemoved(err) {
		b.Unskip(s)
	}
	return err
}

// note brings a sandbox's entry up to date.
func (t *tree) note(b *collect.Book, path string, d *dir, s *collect.Sandbox, values map[string]string) error {
	r, err := read(path)
	if err != nil {
		return err
	}
	if key, err := t.keyOf(b, path); err != nil || key != d.key {
		return os.ErrNotExist // the reading may be of the path's next cgroup
	}
	now, name := t.beat(), s.Name
	if name == (host.Name{}) {
		name = host.Name{Tenant: values["tenant"], Sandbox: values["sandbox"] + "/" + d.key}
	}
	delete(values, "tenant")
	delete(values, "sandbox")
	if t.isNew { // a book that was lost may have counted it
		b.CountFrom(s, r.cpuMicros)
	}

	s.Unsure = false
	switch terms := (collect.Terms{Size: r.size, Dimensions: values}); {
	case !r.populated:
		b.Unskip(s)
		t.stop(b, s, d.seen, false)
	case s.Running:
		err = b.Resize(s, now, terms)
	default:
		err = b.Take(s, name, host.Start, now, terms)
	}
	if r.populated {
		d.seen = now.Uptime.Elapsed
	}
	if err == nil {
		err = b.Count(s, name, Meter, r.cpuMicros, now, values)
	}
	if err != nil {
		b.Skip(s, path, err)
	}
	return nil
}

// stop ends a sandbox's run, if it has one. The end is now, unless the collector has been away since it saw the sandbox run.
func (t *tree) stop(b *collect.Book, s *collect.Sandbox, seen time.Duration, removed bool) {
	if !s.Running {
		return
	}
	now := t.beat()
	if seen > 0 && seen >= t.resumed && now.Uptime.Elapsed-seen < t.Period()+pauseLimit {
		b.End(s, now)
	} else {
		b.Lose(s)
	}
	if removed {
		b.MissLastReading()
		_ = b.Count(s, s.Name, Meter, s.Counter, now, s.Terms.Dimensions) // the take has passed the same checks
	}
}

// remove is for a directory that has gone.
func (t *tree) remove(b *collect.Book, path string) {
	d := t.dirs[path]
	delete(t.dirs, path)
	t.watcher.unwatch(path)
	t.leave(b, d.key, d.seen)
}

// leave is for an entry that the tree does not show. Its counter is remembered if only the pattern has changed.
func (t *tree) leave(b *collect.Book, key string, seen time.Duration) {
	s := b.Sandbox(key)
	t.stop(b, s, seen, true)
	if present, err := t.keyOf(b, s.Path); isRemoved(err) || err == nil && present != key {
		b.Forget(key)
	}
}
