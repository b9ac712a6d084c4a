// Package pods follows the pods of one Kubernetes node. A pod runs from its first container's start until its last one's end.
package pods

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	v1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/util/resourceversion"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/larchpoint/plimsoll/internal/collect"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

const (
	pageSize      = 250 // is more than most nodes have, and bounds the memory that a list takes
	requestWait   = time.Minute
	replaySeconds = 3                // the API server sends a bookmark 2 s before a watch's timeout
	replayTries   = 3                // a server with no watch cache sends no bookmark
	pauseLimit    = 45 * time.Second // as long as the client takes to notice a dead connection
	leastPause    = 500 * time.Millisecond
	mostPause     = 8 * time.Second
)

// Source is a collect.Source. Its cursor is a resource version.
type Source struct {
	API         API
	TenantLabel string // if empty, the tenant is the namespace
	Dimensions  []Dimension

	collector *collect.Collector
	node      *v1.Node
	tenants   map[string]string // by sandbox, those that the agent had running at the start
	whole     bool              // those have every running pod that has been billed
	listed    bool              // the pods have been listed since the start
	heard     collect.Moment    // when it last knew that it was up to date
	isLocal   bool              // the node is this machine
	watched   bool              // a watch has worked since the start
}

// Follow outlasts an API server that is away. It fails if the server refuses the first requests, or if that has never been reached.
func (s *Source) Follow(ctx context.Context, c *collect.Collector) error {
	s.collector = c
	if s.TenantLabel != "" {
		if err := s.readTenants(ctx); err != nil {
			return err
		}
	}
	for pause := leastPause; ; pause = min(2*pause, mostPause) {
		began, isNew := time.Now(), s.cursor() == ""
		err := s.listAndWatch(ctx)
		refused := apierrors.IsUnauthorized(err) || apierrors.IsForbidden(err) || apierrors.IsNotFound(err)
		switch {
		case ctx.Err() != nil:
			return nil
		case err != nil && !s.watched && (isNew || refused):
			return err
		case err != nil:
			c.Log.Warn("no pod is renewed until the API server answers, and the time is charged then", "error", err)
		}
		if time.Since(began) > mostPause {
			pause = leastPause
		}
		clock.Sleep(ctx, pause/2+rand.N(pause/2))
	}
}

// readTenants asks the agent, since a book that was lost or replaced may have billed a pod by an earlier label.
func (s *Source) readTenants(ctx context.Context) error {
	list, err := s.collector.Listed(ctx)
	if err != nil && s.cursor() == "" {
		return fmt.Errorf("the first start must reach the agent: %w", err)
	}
	s.tenants, s.whole = map[string]string{}, err == nil && list.HasAllOf(s.collector.Name)
	for _, listed := range list.Sandboxes {
		s.tenants[listed.Sandbox] = listed.Tenant
	}
	return nil
}

func (s *Source) cursor() (cursor string) {
	s.collector.Update(func(b *collect.Book) { cursor = b.Cursor })
	return cursor
}

// listAndWatch returns when the API server ends the watch, which it does at least every hour.
func (s *Source) listAndWatch(ctx context.Context) error {
	if err := s.readNode(ctx); err != nil {
		return err
	}
	s.heard = s.collector.Now()
	all, version, err := s.list(ctx)
	if err != nil {
		return fmt.Errorf("listing the node's pods: %w", err)
	}
	if err := s.replay(ctx, version); apierrors.IsResourceExpired(err) || apierrors.IsGone(err) {
		s.collector.Log.Info("the API server no longer has the changes since the collector's last, so pods that were deleted meanwhile have no end", "error", err)
	} else if err != nil {
		return fmt.Errorf("watching the node's pods: %w", err)
	}
	s.collector.Update(func(b *collect.Book) {
		if s.TenantLabel != "" && !s.listed {
			s.setFloors(b, all)
		}
		s.noteAll(b, all)
		b.SetCursor(version)
	})
	s.listed = true
	if err := s.watch(ctx, version); err != nil {
		return fmt.Errorf("watching the node's pods: %w", err)
	}
	return nil
}

func (s *Source) readNode(ctx context.Context) error {
	node, err := s.API.Node(ctx)
	if err != nil {
		return fmt.Errorf("reading the node: %w", err)
	}
	s.node, s.isLocal = node, node.Status.NodeInfo.BootID == s.collector.Now().Uptime.BootID
	return nil
}

func (s *Source) list(ctx context.Context) (all []pod, version string, err error) {
	for options := (metav1.ListOptions{Limit: pageSize}); ; {
		page, err := s.API.List(ctx, options)
		if err != nil {
			return nil, "", err
		}
		for i := range page.Items {
			all = append(all, s.read(&page.Items[i], false))
		}
		if options.Continue = page.Continue; page.Continue == "" {
			return all, page.ResourceVersion, nil
		}
	}
}

// replay reads the changes from the cursor up to a list's version. They show what the list cannot: the pods that
// have been deleted, and the time of each resize. An API server keeps them for a few minutes.
func (s *Source) replay(ctx context.Context, upTo string) (err error) {
	for try, done := 0, false; try < replayTries && !done && err == nil; try++ {
		done, err = s.replayOnce(ctx, upTo)
	}
	return err
}

// replayOnce is not done if the watch ends first, as when the connection breaks.
func (s *Source) replayOnce(ctx context.Context, upTo string) (done bool, err error) {
	cursor := s.cursor()
	if !isBefore(cursor, upTo) {
		return true, nil
	}
	changes, err := s.API.Watch(ctx, metav1.ListOptions{ResourceVersion: cursor, AllowWatchBookmarks: true, TimeoutSeconds: new(int64(replaySeconds))})
	if err != nil {
		return false, err
	}
	defer changes.Stop()
	for change := range changes.ResultChan() {
		p, err := podOf(change)
		if err != nil || change.Type == watch.Bookmark || isBefore(upTo, p.ResourceVersion) {
			return true, err
		}
		s.noteChange(change.Type, p)
	}
	return false, ctx.Err()
}

// isBefore is false if either version is missing.
func isBefore(a, b string) bool {
	order, err := resourceversion.CompareResourceVersion(a, b)
	return err == nil && order < 0
}

// watch follows the changes, and vouches for the running pods for as long as it does.
func (s *Source) watch(ctx context.Context, version string) error {
	changes, err := s.API.Watch(ctx, metav1.ListOptions{ResourceVersion: version, AllowWatchBookmarks: true})
	if err != nil {
		return err
	}
	defer changes.Stop()
	s.watched = true
	if err := s.vouch(); err != nil {
		return err
	}
	ticker := time.NewTicker(s.collector.Period())
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
			if err := s.vouch(); err != nil {
				return err
			}
		case change, open := <-changes.ResultChan():
			if !open {
				return nil
			}
			p, err := podOf(change)
			if err != nil {
				return err
			}
			// A node is often labelled just before its first pods come.
			if change.Type == watch.Added && slices.ContainsFunc(s.Dimensions, func(d Dimension) bool { return d.OfNode }) {
				if err := s.readNode(ctx); err != nil {
					return err
				}
			}
			s.noteChange(change.Type, p)
		}
	}
}

// vouch fails after a long pause of the process, in which the watch may have expired.
func (s *Source) vouch() error {
	now := s.collector.Now()
	if gap := now.Uptime.Elapsed - s.heard.Uptime.Elapsed; gap > s.collector.Period()+pauseLimit {
		return fmt.Errorf("the collector has heard nothing for %v", gap.Round(time.Second))
	}
	s.heard = now
	s.collector.Update(func(b *collect.Book) { b.Vouch(now) })
	return nil
}

func podOf(change watch.Event) (*v1.Pod, error) {
	if change.Type == watch.Error {
		return nil, apierrors.FromObject(change.Object)
	}
	if p, ok := change.Object.(*v1.Pod); ok {
		return p, nil
	}
	return nil, errors.New("the API server has sent an object that is no pod")
}

func (s *Source) noteChange(kind watch.EventType, p *v1.Pod) {
	s.collector.Update(func(b *collect.Book) {
		if kind != watch.Bookmark {
			s.note(b, s.read(p, kind == watch.Deleted))
		}
		b.SetCursor(p.ResourceVersion)
	})
}
