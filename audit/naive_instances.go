package main

// Rule 7 of docs/reference/billing-rules.md: which stays, in several cells, are of one sandbox.

import "slices"

// instance is one of the sandboxes that have had a name: its stays so far.
type instance struct{ stays []*stay }

func (s *stay) last() sited { return s.events[len(s.events)-1] }

// final is a stay's stop, or else its last event.
func (s *stay) final() sited {
	if s.stop != nil {
		return *s.stop
	}
	return s.last()
}

// lastWord is the final event of the stay that has the last take or renew. An adopt is later than a renew that raced it.
func (in *instance) lastWord() sited {
	holder := in.stays[0]
	for _, s := range in.stays[1:] {
		adopt := s.events[0]
		raced := adopt.Type == "adopt" && tookOver(adopt, holder.events[0]) && (holder.last().at < adopt.at+slack || s.outlasts(holder))
		if placeOrder(s.last(), holder.last()) > 0 || raced && !holder.endsIn("hibernate") && !s.droppedFor(holder) {
			holder = s
		}
	}
	return holder.final()
}

func (in *instance) claimed() micros {
	for _, s := range slices.Backward(in.stays) {
		if s.events[0].Type == "claim" {
			return s.events[0].at
		}
	}
	return in.stays[0].events[0].at
}

func (in *instance) isIn(cell string) bool {
	return in != nil && in.stays[len(in.stays)-1].events[0].cell == cell
}

// residents has each cell's last stay, the latest first.
type residents []*stay

func (r residents) of(cell string) *instance {
	if i := slices.IndexFunc(r, func(s *stay) bool { return s.events[0].cell == cell }); i >= 0 {
		return r[i].instance
	}
	return nil
}

// finds says how an adopt or wake finds an instance.
func (r residents) finds(in *instance, take sited) (asleep, there bool) {
	if in == nil {
		return false, false
	}
	word := in.lastWord()
	asleep = take.Type == "wake" && word.Type == "hibernate" && word.at <= take.at
	replaced := slices.ContainsFunc(r, func(s *stay) bool { return s.instance.claimed() > max(in.claimed(), word.at-slack) })
	stopped := word.isStop() && word.at < take.at-slack
	return asleep, asleep || word.at >= take.at || !replaced && !stopped
}

// source gives the instance that an adopt or wake goes on with, and whether it crosses.
func (r residents) source(take sited) (source *instance, crosses bool) {
	own := r.of(take.cell)
	if _, there := r.finds(own, take); there {
		return own, !own.isIn(take.cell)
	}
	var sleepers, runners, all []*instance
	for _, s := range r {
		if asleep, there := r.finds(s.instance, take); asleep {
			sleepers = append(sleepers, s.instance)
		} else if there {
			runners = append(runners, s.instance)
		}
		all = append(all, s.instance)
	}
	return append(slices.Concat(sleepers, runners, all), nil)[0], true
}

// living leaves out the sleepers that have been reaped before a wake, if another sleeps.
func (h *history) living(r residents, take sited) residents {
	asleep := func(s *stay) bool {
		is, _ := r.finds(s.instance, take)
		return is
	}
	living := slices.DeleteFunc(slices.Clone(r), func(s *stay) bool {
		sleep := s.instance.lastWord()
		return asleep(s) && slices.ContainsFunc(h.events, func(e sited) bool {
			_, hasRunIt := h.began[e.usage]
			reaper := e.machine() == sleep.machine() || e.cell == sleep.cell && !hasRunIt
			return e.Type == "reap" && reaper && placeOrder(sleep, e) < 0 && placeOrder(e, take) < 0
		})
	})
	if slices.ContainsFunc(living, asleep) {
		return living
	}
	return r
}

func (h *history) findInstances() {
	var r residents
	var crossed sited
	for _, e := range h.events {
		in := r.of(e.cell)
		i := slices.IndexFunc(h.stays, func(s *stay) bool { return s.events[0].usage == e.usage })
		switch {
		case e.isStop():
			if began, known := h.began[e.usage]; known {
				in = h.instances[began.usage]
			}
			h.instances[e.usage] = in
		case e.Type == "renew":
		case e.Type != "claim":
			var crosses bool
			if in, crosses = h.living(r, e).source(e); crosses {
				crossed = e
			}
			h.imports[e.usage] = in != nil && !in.isIn(e.cell)
		case crossed.usage != nil && e.at < crossed.at+slack:
			in = h.instances[crossed.usage]
		case !in.isIn(e.cell) || in.stays[len(in.stays)-1].stoppedBy(e.at):
			in = nil
		}
		if i < 0 {
			continue
		}
		if in == nil {
			in = &instance{}
		}
		s := h.stays[i]
		s.instance, in.stays = in, append(in.stays, s)
		for _, own := range s.events {
			h.instances[own.usage] = in
		}
		r = slices.Insert(slices.DeleteFunc(r, func(old *stay) bool { return old.events[0].cell == e.cell }), 0, s)
	}
}

func (s *stay) stoppedBy(at micros) bool { return s.stop != nil && s.stop.at <= at }

// related reports whether two events are of one cell or of one instance.
func (h *history) related(a, b sited) bool {
	return a.cell == b.cell || h.instances[a.usage] == h.instances[b.usage]
}
