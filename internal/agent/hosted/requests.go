package hosted

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/decode"
	"github.com/larchpoint/plimsoll/internal/agent/tracker"
)

const (
	// MaxNames is how many names an "alive" request may have, in its two lists together.
	MaxNames = 1000
	// maxNamed is how many stopped sandboxes a reply names, and how many changes a refusal does.
	maxNamed     = 2000
	shortestName = int64(len(`{"tenant":"t","sandbox":"s"}`))
)

// Body is a request's JSON, which is read more than once.
type Body = *io.SectionReader

// Request is one request of a daemon.
type Request struct {
	Token string
	Body  Body
	Gone  <-chan struct{} // is closed once nobody waits for the answer; may be nil
	// RefusesTwins says that the client itself refuses what tracker.Twins would, so an equal meter in its request is a retry.
	RefusesTwins bool
	// DatesMissing says that the client sends its noes apart, with a time from after the asking.
	DatesMissing bool
}

func (in Request) isGone() bool {
	select {
	case <-in.Gone:
		return true
	default:
		return false
	}
}

// Reply is the answer to a request that succeeded.
type Reply struct {
	// Stopped has those of the request's sandboxes that the tracker does not take to be running. The daemon may forget them.
	Stopped []tracker.Name `json:"stopped"`
	// Outdated has the changes, counted from 1, that were old ones given again. The daemon must keep them out of its next history.
	Outdated []int `json:"outdated,omitzero"`
	// Ignored says that an "alive" request was older than another request, or a repeat.
	Ignored bool `json:"ignored,omitzero"`
	// MayLackSandboxes says that the journal may not know of some running sandboxes. Only a history can have those renewed.
	MayLackSandboxes bool `json:"may_lack_sandboxes,omitzero"`
	// BootID is that of the agent's kernel, in the reply to a PUT. A client with the same boot id may give uptimes.
	BootID string `json:"boot_id,omitzero"`
	// MaxLateMS is in the same reply. Only a change that grows so old in a client's queue needs its WaitedMS.
	MaxLateMS int64 `json:"max_late_ms,omitzero"`
}

// startRequest is a PUT without its lists.
type startRequest struct {
	decode.TrackerRequest
	arrived tracker.Moment // dates its renews, as a long history takes seconds to save
}

// Start serves PUT /v1/trackers/{token}. With the token of the running tracker, it adds to that tracker's history.
func (s *Service) Start(ctx context.Context, in Request) (reply Reply, err error) {
	request := startRequest{arrived: tracker.Moment{Time: event.TimeOf(time.Now())}}
	if request.TrackerRequest, err = s.checkStart(in.Body); err != nil {
		return reply, err
	}
	err = s.inTurn(in, true, func() error {
		if err := s.resumeOrReplace(ctx, in.Token, request); err != nil {
			return err
		}
		if err := s.ready(ctx); err != nil {
			return err
		}
		s.running.newestSeq, s.running.reportedSeq = -1, -1
		s.running.byClient = request.Part != nil && request.More != nil && request.Renew != nil && !*request.Renew
		reply, err = s.running.takeHistory(ctx, request, in.Body)
		return err
	})
	return reply, err
}

// checkStart reads a PUT to its end, unless the sandboxes that its history has running could not fit.
func (s *Service) checkStart(body Body) (decode.TrackerRequest, error) {
	load := newLoad()
	request, err := read(body, decode.StartForm, decode.TrackerLists{Change: func(c tracker.Change) error {
		if c.Step.Takes() && load.bytes >= s.MaxBytes {
			return cell.Errorf(cell.TooLarge, `"history" has more running sandboxes than the %d that fit in the %d bytes of an agent's tracker`, len(load.costs), s.MaxBytes)
		}
		load.add(&c)
		return nil
	}})
	switch {
	case err != nil:
		return request, err
	case request.Part != nil && *request.Part < 1:
		return request, cell.Errorf(cell.Invalid, `"part" counts from 1, and cannot be %d`, *request.Part)
	case request.LeaseMS == nil:
		return request, nil
	case *request.LeaseMS < tracker.MinLease.Milliseconds() || *request.LeaseMS > math.MaxInt32:
		return request, cell.Errorf(cell.Invalid, `"lease_ms" must be from %d to %d, not %d`, tracker.MinLease.Milliseconds(), math.MaxInt32, *request.LeaseMS)
	}
	return request, nil
}

func (s *Service) resumeOrReplace(ctx context.Context, token string, request startRequest) error {
	var lease time.Duration
	if request.LeaseMS != nil {
		lease = time.Duration(*request.LeaseMS) * time.Millisecond
	}
	switch r := s.running; {
	case r != nil && r.token == token && (lease == 0 || lease == r.lease):
		return nil
	case request.Part != nil && *request.Part > 1: // the earlier parts went to an earlier process
		return errNotStarted
	}
	return s.replace(ctx, token, cmp.Or(lease, tracker.DefaultLease))
}

func (r *run) takeHistory(ctx context.Context, request startRequest, body Body) (Reply, error) {
	stopped := stoppedSet{run: r}
	history := newBatch(body, func(changes []tracker.Change, _ int) error {
		defer stopped.addChanges(changes)
		return save(ctx, func(ctx context.Context) error { return r.AddHistory(ctx, changes) })
	})
	vouched := newBatch(body, func(names []tracker.Name, _ int) error {
		return save(ctx, func(ctx context.Context) error { return r.Vouch(ctx, names) })
	})
	if _, err := read(body, decode.StartForm, decode.TrackerLists{Change: history.add, Alive: vouched.add}); err != nil {
		return Reply{}, err
	}
	if err := errors.Join(vouched.flush(), history.flush()); err != nil {
		return Reply{}, err
	}
	if request.More == nil || !*request.More {
		if err := r.endHistory(ctx); err != nil {
			return Reply{}, err
		}
	}
	if request.Renew == nil || *request.Renew {
		if err := r.renewAtStart(ctx, request, body); err != nil {
			return Reply{}, err
		}
	}
	reply := stopped.reply()
	reply.BootID, reply.MaxLateMS = tracker.ReadClocks().Uptime.BootID, r.MaxLate().Milliseconds()
	return reply, nil
}

// endHistory assumes the end of each sandbox of an earlier tracker that the daemon has not named.
func (r *run) endHistory(ctx context.Context) error {
	err := save(ctx, func(ctx context.Context) error { return r.Start(ctx, false) })
	for more := true; more && err == nil; {
		err = save(ctx, func(ctx context.Context) (err error) {
			more, err = r.EndDropped(ctx)
			return err
		})
	}
	return err
}

// renewAtStart renews the sandboxes in "alive", a batch at a time. A daemon that gives no such list has only its history
// to go by, as a Go daemon with no Alive has.
func (r *run) renewAtStart(ctx context.Context, request startRequest, body Body) error {
	renewed := newBatch(body, func(names []tracker.Name, _ int) error {
		return save(ctx, func(ctx context.Context) error { return r.Report(ctx, request.arrived, names, nil) })
	})
	lists := decode.TrackerLists{Alive: renewed.add}
	if !request.HasAlive {
		lists.Change = func(c tracker.Change) error {
			if !c.Step.Takes() {
				return nil
			}
			return renewed.add(c.Name)
		}
	}
	if _, err := read(body, decode.StartForm, lists); err != nil {
		return err
	}
	return renewed.flush()
}

// Changes serves POST /v1/trackers/{token}/changes. A change is saved once however often it is given, so any seq will do.
// If the tracker refuses some changes, the error names them, and the others are saved.
func (s *Service) Changes(ctx context.Context, in Request) (reply Reply, err error) {
	request, err := read(in.Body, decode.ChangesForm, decode.TrackerLists{})
	if err != nil {
		return reply, err
	}
	if err := checkSeq(request); err != nil {
		return reply, err
	}
	err = s.inTurn(in, false, func() error {
		if err := s.ready(ctx); err != nil {
			return err
		}
		forget, err := s.running.admitMeters(in, *request.Seq)
		if err == nil {
			s.running.newestSeq = max(s.running.newestSeq, *request.Seq)
			reply, err = s.running.record(ctx, in.Body)
		}
		if err != nil || in.isGone() {
			forget()
		}
		return err
	})
	return reply, err
}

// admitMeters refuses a request that has a twin, unless its seq shows it to be a copy of an earlier request.
// After forget, the client may send the request's meters again.
func (r *run) admitMeters(in Request, seq int64) (forget func(), err error) {
	var admitted []func()
	if !in.RefusesTwins && !r.byClient && seq > r.newestSeq {
		number := 0
		_, err = read(in.Body, decode.ChangesForm, decode.TrackerLists{Change: func(c tracker.Change) error {
			number++
			forget, twin := r.twins.Admit(&c, nil)
			if twin != nil {
				return &cell.Error{Code: cell.CodeOf(twin), Message: fmt.Sprintf(`change %d of "changes": %v`, number, twin), Changes: []int{number}}
			}
			if forget != nil {
				admitted = append(admitted, forget)
			}
			return nil
		}})
	}
	return func() {
		for _, forget := range admitted {
			forget()
		}
	}, err
}

func (r *run) record(ctx context.Context, body Body) (Reply, error) {
	stopped := stoppedSet{run: r}
	var refused *cell.Error
	var outdated []int
	changes := newBatch(body, func(changes []tracker.Change, before int) error {
		defer stopped.addChanges(changes)
		err := save(ctx, func(ctx context.Context) error {
			indexes, err := r.RecordAll(ctx, changes)
			for _, index := range indexes {
				outdated = append(outdated, before+index+1)
			}
			return err
		})
		refusals, _ := errors.AsType[tracker.Refusals](err)
		if len(refusals) == 0 {
			return err
		}
		if first := refusals[0]; refused == nil {
			c := changes[first.Index]
			message := fmt.Sprintf("change %d, the %s of sandbox %.200q of tenant %.200q, is refused: %v", before+first.Index+1, c.Step, c.Sandbox, c.Tenant, first.Err)
			refused = &cell.Error{Code: cell.CodeOf(first.Err), Message: message}
		}
		for _, refusal := range refusals[:min(len(refusals), maxNamed-len(refused.Changes))] {
			refused.Changes = append(refused.Changes, before+refusal.Index+1)
		}
		return nil
	})
	if _, err := read(body, decode.ChangesForm, decode.TrackerLists{Change: addAfterStops(changes)}); err != nil {
		return Reply{}, err
	}
	if err := changes.flush(); err != nil {
		return Reply{}, err
	}
	if err := r.drain(ctx); err != nil { // a late change makes notes for the changes after it
		return Reply{}, err
	}
	if refused != nil {
		return Reply{}, refused
	}
	reply := stopped.reply()
	reply.Outdated = outdated
	return reply, nil
}

// addAfterStops returns a function that adds a change to a batch. A resize that follows any stop of its sandbox begins
// a new batch, since that stop may be an old one that is given again, and only the journal's answer can tell.
func addAfterStops(changes *batch[tracker.Change]) func(tracker.Change) error {
	return func(c tracker.Change) error {
		stopsIt := func(earlier tracker.Change) bool { return earlier.Name == c.Name && earlier.Step.Stops() }
		if c.Step == tracker.Resize && slices.ContainsFunc(changes.items, stopsIt) {
			if err := changes.flush(); err != nil {
				return err
			}
		}
		return changes.add(c)
	}
}

// Alive serves POST /v1/trackers/{token}/alive.
func (s *Service) Alive(ctx context.Context, in Request) (reply Reply, err error) {
	arrived := time.Now()
	request, alive, missing, err := readAlive(in.Body)
	if err != nil {
		return reply, err
	}
	if in.DatesMissing {
		arrived = request.Time
	}
	err = s.inTurn(in, false, func() error {
		r, seq := s.running, *request.Seq
		if seq < r.newestSeq || seq == r.reportedSeq {
			reply = Reply{Stopped: []tracker.Name{}, Ignored: true}
			return nil
		}
		if err := s.ready(ctx); err != nil {
			return err
		}
		r.newestSeq = seq
		if err := r.report(ctx, request.Time, arrived, alive, missing); err != nil {
			return err
		}
		r.reportedSeq = seq
		stopped := stoppedSet{run: r}
		for _, name := range slices.Concat(alive, missing) {
			stopped.add(name)
		}
		reply = stopped.reply()
		return nil
	})
	return reply, err
}

// report saves the answers that a daemon began to ask for at one time, and that arrived at another.
//
// A no shows a death only by the time of its answer, and a missing note from before the sandbox's stop would make
// the time since its last renew free. So the note is dated at the arrival, unless the answers have waited out an outage.
func (r *run) report(ctx context.Context, asked, arrived time.Time, alive, missing []tracker.Name) error {
	answered := asked
	if took := arrived.Sub(asked); took > 0 && took < r.lease {
		answered = arrived
	}
	return save(ctx, func(ctx context.Context) error {
		if err := r.Report(ctx, tracker.Moment{Time: event.TimeOf(asked)}, alive, nil); err != nil {
			return err
		}
		return r.Report(ctx, tracker.Moment{Time: event.TimeOf(answered)}, nil, missing)
	})
}

func readAlive(body Body) (request decode.TrackerRequest, alive, missing []tracker.Name, err error) {
	lists := make(map[tracker.Name]*[]tracker.Name, min(body.Size()/shortestName, MaxNames))
	count := 0
	addTo := func(list *[]tracker.Name) func(tracker.Name) error {
		return func(name tracker.Name) error {
			if count++; count > MaxNames {
				return cell.Errorf(cell.TooLarge, `"alive" and "missing" may have %d names together: split the request`, MaxNames)
			}
			switch lists[name] {
			case nil:
				lists[name], *list = list, append(*list, name)
			case list: // given twice
			default:
				return cell.Errorf(cell.Invalid, `sandbox %.200q of tenant %.200q is in both "alive" and "missing"`, name.Sandbox, name.Tenant)
			}
			return nil
		}
	}
	request, err = read(body, decode.AliveForm, decode.TrackerLists{Alive: addTo(&alive), Missing: addTo(&missing)})
	if err == nil {
		err = checkSeq(request)
	}
	if err == nil && request.Time.IsZero() {
		err = cell.Errorf(cell.Invalid, `"time" is required: give the time at which the daemon began to ask`)
	}
	return request, alive, missing, err
}

func checkSeq(request decode.TrackerRequest) error {
	if request.Seq == nil || *request.Seq < 0 {
		return cell.Errorf(cell.Invalid, `"seq" is required: give a number from 0 up that rises with each request`)
	}
	return nil
}

// read decodes a body from its start.
func read(body Body, form decode.TrackerForm, lists decode.TrackerLists) (decode.TrackerRequest, error) {
	if _, err := body.Seek(0, io.SeekStart); err != nil {
		return decode.TrackerRequest{}, err
	}
	return decode.Tracker(body, form, lists)
}
