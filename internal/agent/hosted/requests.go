package hosted

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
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
	// HasHungUp says the same with no delay. It may be nil.
	HasHungUp func() bool
	// DatesMissing says that the client sends its noes apart, with a time from after the asking.
	DatesMissing bool
	// Unnamed has the changes, counted from 1, that are tracker.Change.Unnamed.
	Unnamed map[int]bool
}

// ParseUnnamed reads Request.Unnamed from its header. It is no field of a change, since an earlier agent would refuse that change.
func ParseUnnamed(header string) (map[int]bool, error) {
	if header == "" {
		return nil, nil
	}
	numbers := map[int]bool{}
	for text := range strings.SplitSeq(header, ",") {
		number, err := strconv.Atoi(strings.TrimSpace(text))
		if err != nil || number < 1 {
			return nil, cell.Errorf(cell.Invalid, "Plimsoll-Unnamed must list changes by their numbers from 1, with commas between, and has %.40q", text)
		}
		numbers[number] = true
	}
	return numbers, nil
}

// eachChange returns lists that give each of the request's changes to a function.
func (in Request) eachChange(use func(tracker.Change) error) decode.TrackerLists {
	number := 0
	return decode.TrackerLists{Change: func(c tracker.Change) error {
		number++
		c.Unnamed = in.Unnamed[number]
		return use(c)
	}}
}

func (in Request) isGone() bool {
	select {
	case <-in.Gone:
		return true
	default:
		return in.HasHungUp != nil && in.HasHungUp()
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
	if request.TrackerRequest, err = checkStart(in.Body); err != nil {
		if errors.Is(err, errOldClient) { // that client logs only the first failure of an outage
			s.oldClients.Do(func() { s.Log.Warn("a daemon's usage waits in its queue", "error", err) })
		}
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
		reply, err = s.running.takeHistory(ctx, request, in)
		return err
	})
	return reply, err
}

// errOldClient has a code that the clients of release 0.5.0 retry, so they keep their queues.
var errOldClient = cell.Errorf(cell.Unavailable, `a tracker's start needs "running", the names of the sandboxes that run, in place of "alive": `+
	`upgrade the client library, or give that list even if it is empty`)

// checkStart reads a PUT to its end.
func checkStart(body Body) (decode.TrackerRequest, error) {
	request, err := read(body, decode.StartForm, decode.TrackerLists{})
	switch {
	case err != nil:
		return request, err
	case !request.HasRunning || request.HasAlive:
		return request, errOldClient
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

func (r *run) takeHistory(ctx context.Context, request startRequest, in Request) (Reply, error) {
	body, stopped := in.Body, stoppedSet{run: r}
	history := newBatch(body, func(changes []tracker.Change, before int) error {
		defer stopped.addChanges(changes)
		err := save(ctx, func(ctx context.Context) error { return r.AddHistory(ctx, changes) })
		if refusals, refused := errors.AsType[tracker.Refusals](err); refused {
			refusal := firstRefusal(refusals, changes, before)
			refusal.Changes = []int{before + refusals[0].Index + 1}
			return refusal
		}
		return err
	})
	if _, err := read(body, decode.StartForm, in.eachChange(history.add)); err != nil {
		return Reply{}, err
	}
	if err := history.flush(); err != nil {
		return Reply{}, err
	}
	vouch := r.Vouch
	if request.Resume != nil && *request.Resume { // no caller could mend the request
		vouch = r.VouchAnew
	}
	if err := eachRunning(body, vouch); err != nil {
		return Reply{}, err
	}
	if request.More == nil || !*request.More {
		if err := save(ctx, func(ctx context.Context) error { return r.Start(ctx, false) }); err != nil {
			return Reply{}, err
		}
	}
	err := eachRunning(body, func(names []tracker.Name) error {
		for _, name := range names {
			stopped.add(name)
		}
		if request.Renew != nil && !*request.Renew {
			return nil
		}
		return save(ctx, func(ctx context.Context) error { return r.Report(ctx, request.arrived, names, nil) })
	})
	reply := stopped.reply()
	reply.BootID, reply.MaxLateMS = tracker.ReadClocks().Uptime.BootID, r.MaxLate().Milliseconds()
	return reply, err
}

// eachRunning reads the list "running" of a PUT, a batch at a time.
func eachRunning(body Body, use func([]tracker.Name) error) error {
	names := newBatch(body, func(names []tracker.Name, _ int) error { return use(names) })
	if _, err := read(body, decode.StartForm, decode.TrackerLists{Alive: names.add}); err != nil {
		return err
	}
	return names.flush()
}

// firstRefusal describes the first refusal in a batch, which follows some other changes of its request.
func firstRefusal(refusals tracker.Refusals, batch []tracker.Change, before int) *cell.Error {
	first, c := refusals[0], batch[refusals[0].Index]
	message := fmt.Sprintf("change %d, the %s of sandbox %.200q of tenant %.200q, is refused: %v", before+first.Index+1, c.Step, c.Sandbox, c.Tenant, first.Err)
	return &cell.Error{Code: cell.CodeOf(first.Err), Message: message}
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
		s.running.newestSeq = max(s.running.newestSeq, *request.Seq)
		reply, err = s.running.record(ctx, in)
		return err
	})
	return reply, err
}

func (r *run) record(ctx context.Context, in Request) (Reply, error) {
	body, stopped := in.Body, stoppedSet{run: r}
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
		if refused == nil {
			refused = firstRefusal(refusals, changes, before)
		}
		for _, refusal := range refusals[:min(len(refusals), maxNamed-len(refused.Changes))] {
			refused.Changes = append(refused.Changes, before+refusal.Index+1)
		}
		return nil
	})
	if _, err := read(body, decode.ChangesForm, in.eachChange(addAfterStops(changes))); err != nil {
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
		if err := r.report(ctx, request, arrived, alive, missing); err != nil {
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
func (r *run) report(ctx context.Context, request decode.TrackerRequest, arrived time.Time, alive, missing []tracker.Name) error {
	asked := tracker.Moment{Time: event.TimeOf(request.Time), Uptime: request.Uptime}
	answered := asked
	if took := arrived.Sub(request.Time); took > 0 && took < r.lease {
		answered = tracker.Moment{Time: event.TimeOf(arrived)}
	}
	return save(ctx, func(ctx context.Context) error {
		if err := r.Report(ctx, asked, alive, nil); err != nil {
			return err
		}
		return r.Report(ctx, answered, nil, missing)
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
