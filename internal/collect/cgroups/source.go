// Package cgroups follows the directories of a cgroup v2 tree that fit a pattern. Each runs while it has processes.
//
// The kernel's notices date starts, ends and new limits. A scan in each period reads the counters, and finds what no notice told of.
package cgroups

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/fsnotify/fsnotify"
	"github.com/opencontainers/cgroups"

	"github.com/larchpoint/plimsoll/internal/collect"
)

const (
	beatPeriod = time.Second
	pauseLimit = 5 * time.Second // how late a beat or a scan may be before the collector counts as having been away
)

// Source is a collect.Source.
type Source struct {
	Pattern Pattern
	Watcher Watcher
}

// Watcher is an fsnotify.Watcher, or a test's stand-in for one.
type Watcher struct {
	Add, Remove func(path string) error
	Events      <-chan fsnotify.Event
	Errors      <-chan error
}

// watch takes a sandbox's files, and not its directory, whose memory.events can change 100 times a second.
func (w *Watcher) watch(dir string, isSandbox bool) error {
	if !isSandbox {
		return w.add(dir)
	}
	for _, name := range watchedFiles {
		err := w.add(filepath.Join(dir, name))
		if isRemoved(err) && name == eventsFile { // a tree of plain files gets them after the directory
			return w.add(dir)
		} else if err != nil && !isRemoved(err) {
			return err
		}
	}
	return nil
}

func (w *Watcher) add(path string) error {
	err := w.Add(path)
	if errors.Is(err, syscall.ENOSPC) {
		return fmt.Errorf("%s cannot be watched: raise fs.inotify.max_user_watches", path)
	}
	return err
}

// unwatch is needed because the kernel keeps the watches of a cgroup that has gone. Any of them may be missing.
func (w *Watcher) unwatch(dir string) {
	for _, name := range watchedFiles {
		_ = w.Remove(filepath.Join(dir, name))
	}
	_ = w.Remove(dir)
}

// Follow fails if the first scan cannot read every directory.
func (s *Source) Follow(ctx context.Context, c *collect.Collector) error {
	t, err := s.begin(ctx, c)
	if err != nil {
		return err
	}
	ticker, beats := time.NewTicker(c.Period()), time.NewTicker(beatPeriod)
	defer ticker.Stop()
	defer beats.Stop()
	for {
		select {
		case <-ctx.Done():
			c.Update(t.scan)
			return nil
		case <-beats.C:
			t.beat()
		case <-ticker.C:
			c.Update(t.scan)
		case err := <-s.Watcher.Errors:
			c.Log.Warn("the kernel has dropped some notices, so the tree is scanned now", "error", err)
			c.Update(t.scan)
		case notice := <-s.Watcher.Events:
			if dir := t.changedBy(notice); dir != "" {
				c.Update(func(b *collect.Book) { t.visit(b, dir) })
			}
		}
	}
}

// begin makes the first scan.
func (s *Source) begin(ctx context.Context, c *collect.Collector) (*tree, error) {
	if _, err := cgroups.ReadFile(s.Pattern.root, "cgroup.controllers"); err != nil {
		return nil, fmt.Errorf("--path must begin with a directory of cgroup v2: %w", err)
	}
	t := &tree{Collector: c, pattern: &s.Pattern, watcher: &s.Watcher, dirs: map[string]*dir{}}
	c.Update(func(b *collect.Book) { t.isNew = b.Cursor == "" })
	if t.isNew {
		if _, err := c.Listed(ctx); err != nil { // so that a wrong --agent stops the start
			return nil, fmt.Errorf("the first start must reach the agent: %w", err)
		}
	}
	c.Update(t.scan)
	t.isNew, t.started = false, true
	return t, t.fault
}

// changedBy returns the directory that a notice calls for reading again, or "".
func (t *tree) changedBy(notice fsnotify.Event) string {
	name := filepath.Base(notice.Name)
	switch depth, _ := t.pattern.match(notice.Name); {
	case depth <= len(t.pattern.levels):
		if notice.Has(fsnotify.Create) && isDir(notice.Name) || notice.Has(fsnotify.Remove|fsnotify.Rename) && t.dirs[notice.Name] != nil {
			return notice.Name
		}
	case slices.Contains(watchedFiles, name):
		if d := t.dirs[filepath.Dir(notice.Name)]; d != nil {
			d.watched = false // the file may have been replaced
			return filepath.Dir(notice.Name)
		}
	}
	return ""
}

func isDir(path string) bool {
	info, err := os.Lstat(path)
	return err == nil && info.IsDir()
}
