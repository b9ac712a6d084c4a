package pods

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/host"
	"github.com/larchpoint/plimsoll/internal/collect"
)

// note brings a pod's entry up to date with one version of the pod.
func (s *Source) note(b *collect.Book, p pod) {
	entry := b.Sandbox(p.uid)
	if err := s.noteRun(b, entry, p); err != nil {
		b.Skip(entry, p.namespace+"/"+p.name, err)
	}
	switch {
	case entry.Running && !p.ended.IsZero():
		b.End(entry, s.recorded(p.ended))
	case entry.Running && p.deleted:
		b.Lose(entry)
	}
	if p.deleted {
		b.Forget(p.uid)
	}
}

// noteRun notes all but the end.
func (s *Source) noteRun(b *collect.Book, entry *collect.Sandbox, p pod) error {
	if entry.Taken.IsZero() && len(p.starts) > 0 {
		start := s.recorded(p.starts[0])
		if floor := entry.Floor; !floor.At.IsZero() {
			if p.endedBy(floor.At) {
				return nil
			}
			start = floor
		}
		name := host.Name{Tenant: cmp.Or(s.tenants[p.sandbox()], p.tenant), Sandbox: p.sandbox()}
		if name.Tenant == "" {
			return fmt.Errorf("the pod has no label %s", s.TenantLabel)
		}
		if err := b.Take(entry, name, host.Start, start, p.terms); err != nil {
			return err
		}
	}
	if !entry.Running {
		return nil
	}
	// Nothing dates a change of a label. One that we dated after the pod's end would be charged for, so the dimensions stay.
	p.terms.Dimensions = entry.Terms.Dimensions
	// A pod keeps its UID through a reboot of its node, and its status is stale until its containers start again.
	booted := b.Booted.Truncate(time.Second)
	entry.Unsure = s.isLocal && entry.Taken.Before(booted)
	if at, woke := p.wake(booted); woke && entry.Unsure {
		return b.Take(entry, entry.Name, host.Wake, s.recorded(at), p.terms)
	}
	at := p.written
	if at.IsZero() {
		at = s.collector.Now().At
	}
	// Nothing dates the resize of a pod that has ended since, and a resize after the boot would count as a wake.
	if !p.ended.IsZero() || entry.Unsure && !at.Before(booted) {
		return nil
	}
	return b.Resize(entry, s.recorded(at), p.terms)
}

// setFloors takes the first list after a start. A pod that neither the book nor the agent has may have been billed by
// a label that it no longer shows, so it is billed from now. But one that runs was never billed, if the agent's list is whole.
func (s *Source) setFloors(b *collect.Book, all []pod) {
	for _, p := range all {
		entry := b.Sandbox(p.uid)
		known := !entry.Taken.IsZero() || s.tenants[p.sandbox()] != "" || s.whole && p.ended.IsZero()
		if !known && len(p.starts) > 0 && !p.endedBy(entry.Floor.At) {
			entry.Floor = s.collector.Now()
			b.LeaveOut(p.namespace+"/"+p.name, "before", entry.Floor.At)
		}
	}
}

func (p pod) sandbox() string { return p.name + "/" + p.uid }

func (p pod) endedBy(at time.Time) bool { return !p.ended.IsZero() && !p.ended.After(at) }

// wake returns when the pod first ran in this boot. A step of the clock can put the boot's time after the
// containers' starts, and then the status shows only that they ran when it was written.
func (p pod) wake(booted time.Time) (at time.Time, woke bool) {
	if i := slices.IndexFunc(p.starts, func(at time.Time) bool { return !at.Before(booted) }); i >= 0 {
		return p.starts[i], true
	}
	return p.written, p.runs && p.written.After(booted)
}

// recorded takes a time from Kubernetes. The API server's clock may be ahead of this one.
func (s *Source) recorded(at time.Time) collect.Moment {
	if now := s.collector.Now().At; at.After(now) {
		at = now
	}
	return collect.Moment{At: at.UTC()}
}

// noteAll takes every pod of the node. Any other has gone with no word of when.
func (s *Source) noteAll(b *collect.Book, all []pod) {
	shown := map[string]bool{}
	for _, p := range all {
		shown[p.uid] = true
		s.note(b, p)
	}
	for uid, entry := range b.Sandboxes {
		if !shown[uid] && !entry.Gone {
			s.note(b, pod{uid: uid, terms: entry.Terms, deleted: true})
		}
	}
}
