package shipper

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/clue"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// maxReadings lets a journal ship while another of its host goes on landing events, which would keep it reading.
// The store then compares its batches with the rest.
const maxReadings = 3

// keepReading is how long after its last frame a reading is kept for another session. The journal takes no events meanwhile.
const keepReading = 5 * time.Second

var errUncompared = errors.New("the host's other ids could not be stored, and must be read again for the next events")

// recalling is the reading of the ids that the host has landed from other journals.
type recalling struct {
	*journal.Recall // the next attempt makes it
	request         *wire.ReadRequest
	unfinished      func() error // if set, the next attempt takes a step of this instead
	// Since the journal last shipped: its readings, and how many events the epochs that have left had at the last welcome.
	readings int
	departed uint64
	// The earlier epoch that was last welcomed, or zero, and how many events the others had at a reading for it.
	earlier   event.Epoch
	elsewhere uint64
	// What the last reading covered, in which life, and whether this connection's welcome may have more.
	covered  []*wire.EpochLanded
	life     uint64
	behind   bool
	thorough bool // a cursor was refused

	// A new journal reads beside its sessions, which send its bounds. The reading outlasts a session that fails before keptUntil.
	beside    bool
	keptUntil time.Duration

	precedents     *journal.Precedents // if set, the next attempt reads these instead
	precedentsRead bool                // until the next welcome
}

// landingsReader takes some of the host's landed events.
type landingsReader interface {
	Wants(epoch event.Epoch, first event.Seq, count int) bool
	Take(epoch event.Epoch, first event.Seq, c *event.Columns, clues clue.Set) error
}

// checkIDs ends the connection unless the journal has the ids of all that its host has landed, or can read them beside it.
func (s *Shipper) checkIDs(w *wire.Welcome, st *wire.Standing, now clock.Now) (err error) {
	r := &s.recalling
	if r.beside && r.life == s.life && s.mayReadBeside(st) {
		return nil
	}
	r.end()
	var departed uint64
	for _, e := range w.Landed {
		if e.Epoch != w.Epoch && !slices.Contains(w.Others, e.Epoch) && !slices.Contains(w.Stranded, e.Epoch) {
			departed += e.Seq
		}
	}
	var earlier event.Epoch
	if s.j != s.own {
		earlier = event.Epoch(w.Epoch)
	}
	if departed != r.departed || r.life != s.life || r.earlier != earlier {
		r.readings, r.departed, r.life, r.earlier, r.elsewhere = 0, departed, s.life, earlier, 0
	}
	if r.behind = r.readings >= maxReadings; r.behind || earlier != 0 && r.elsewhere == landedBeside(w.Landed, earlier) {
		return nil
	}
	landed := journal.HostLandings{
		Epochs: map[event.Epoch]event.Seq{}, Known: map[event.Epoch]runs.Ranges{}, Own: s.findings.landed,
		Sums: map[event.Epoch]event.Sum{}, Alike: map[event.Epoch]event.Seq{},
		Life: s.life, Index: st.Index,
	}
	if landed.Unsent = map[event.Epoch]runs.Ranges{}; earlier != 0 {
		landed.Earlier, landed.Own, landed.Unsent[earlier] = true, nil, runs.Between(event.Seq(st.Seq), event.Seq(w.Reach))
	}
	for _, e := range s.findings.earlier {
		landed.Unsent[event.Epoch(e.Epoch)] = runs.RangesOf(e.Missing)
	}
	for _, e := range w.Landed {
		epoch := event.Epoch(e.Epoch)
		landed.Epochs[epoch], landed.Sums[epoch], landed.Alike[epoch] = event.Seq(e.Seq), event.Sum(e.Sum), event.Seq(e.Own)
	}
	for _, own := range w.Findings.GetStretches() { // checkNames has found them to be the journal's
		epoch, after := event.Epoch(own.Epoch), event.Seq(own.LandedAfter)
		landed.Known[epoch] = append(landed.Known[epoch], runs.Range{After: after, Through: after + event.Seq(own.Through-own.After)})
	}
	for _, a := range w.Findings.GetAliases() {
		own := runs.Range{After: event.Seq(a.After), Through: event.Seq(a.Through)}
		landed.Aliases = append(landed.Aliases, journal.Alias{Epoch: event.Epoch(a.Epoch), Stretch: runs.Stretch{Range: own, OtherAfter: event.Seq(a.LandedAfter)}})
	}
	for epoch, stretches := range landed.Known {
		landed.Known[epoch] = runs.Union(stretches)
	}
	if r.Recall, err = s.own.BeginRecall(landed, now); r.Recall == nil {
		return err
	}
	if r.covered = w.Landed; err != nil {
		r.unfinished = r.findOutageStops
	}
	r.request = &wire.ReadRequest{Version: wire.ReadVersion, Host: s.own.State().Host, Compare: true, From: int64(r.From)}
	if r.After > 0 && !r.thorough {
		r.request.Cursor = cell.Cursor{Cell: w.CellId, Life: s.life, Index: r.After + 1}.String()
	}
	if r.beside = err == nil && s.mayReadBeside(st); r.beside {
		r.keptUntil = now.Boot + keepReading
		return nil
	}
	return fmt.Errorf("another journal of this host has landed events, and their ids must be read: %w", ErrReconnect)
}

// mayReadBeside reports whether the journal's bounds can go out during its reading: it has no event that the reading could change.
func (s *Shipper) mayReadBeside(st *wire.Standing) bool {
	return s.own.ReadsIDsFirst() && s.j == s.own && s.owner && st.State == wire.State_STATE_LIVE && st.Seq == 0 && s.own.State().Seal == nil
}

// sendOnlyBounds ends a welcome that has a reading beside it.
func (s *Shipper) sendOnlyBounds(w *wire.Welcome, st *wire.Standing) error {
	s.reads, s.limit, s.sent, s.promised = true, limit{0, errUncompared}, position(st), event.Time(st.Bound)
	s.landed(st)
	return s.welcomeGrants(w, 0)
}

// Reading returns the request that the driver must make after a welcome, on another connection to the same replica, or nil.
// The frames go to Compare. When either connection ends, so must the other.
func (s *Shipper) Reading() *wire.ReadRequest {
	if !s.reads {
		return nil
	}
	return proto.CloneOf(s.recalling.request)
}

func landedBeside(landed []*wire.EpochLanded, epoch event.Epoch) (count uint64) {
	for _, e := range landed {
		if event.Epoch(e.Epoch) != epoch {
			count += e.Seq
		}
	}
	return count
}

// recall is Compare for that reading.
func (s *Shipper) recall(frame *wire.ReadFrame, now clock.Now) error {
	r := &s.recalling
	if r.precedents != nil {
		return s.readPrecedents(frame)
	}
	r.keptUntil = 0
	var err error
	switch code := cell.Code(frame.ErrorCode); {
	case code != "":
		r.thorough = r.thorough || code != cell.Unavailable
		err = errors.New(frame.ErrorMessage)
	case frame.Life != s.life:
		err = errors.New("the cell has been recovered")
	default:
		r.LogBegan = max(r.LogBegan, event.Time(frame.LogBegan))
		err = r.read(frame, r.Recall)
	}
	if err != nil {
		return fmt.Errorf("reading the host's ids from the cell's log: %w", err)
	}
	if !frame.Done && !r.Complete() {
		r.request.Cursor = cell.Cursor{Cell: frame.CellId, Life: frame.Life, Index: frame.NextIndex}.String()
		r.keptUntil = now.Boot + keepReading
		return nil
	}
	r.unfinished = r.findRepeats
	return s.Step()
}

// errStepped ends an attempt, and not the reading.
var errStepped = fmt.Errorf("%w: %w", journal.ErrSurveying, ErrReconnect)

// Step makes an attempt that needs no connection, and returns why that is over. No commit job may be under way.
func (s *Shipper) Step() error {
	s.own.Flush()
	err := s.recalling.unfinished()
	if err == nil || errors.Is(err, journal.ErrSurveying) {
		return errStepped
	}
	return err
}

func (r *recalling) findOutageStops() error {
	err := r.FindOutageStops()
	if err == nil {
		r.unfinished = nil
	}
	return err
}

func (r *recalling) findRepeats() error {
	if err := r.Done(); err != nil {
		return fmt.Errorf("comparing the journal with the host's other ids: %w", err)
	}
	r.readings, r.thorough, r.elsewhere = r.readings+1, false, landedBeside(r.covered, r.earlier)
	return fmt.Errorf("the host's ids have been read from the log: %w", ErrReconnect)
}

func (r *recalling) read(frame *wire.ReadFrame, to landingsReader) error {
	var e entry.Entry
	var events event.Columns
	for _, logged := range frame.Entries {
		if err := e.Parse(logged.Entry); err != nil {
			return err
		}
		for _, l := range e.Landings {
			if len(l.Block) == 0 || string(l.Host) != r.request.Host || !to.Wants(l.Epoch, l.FirstSeq, int(l.Count)) {
				continue
			}
			if err := block.Decode(l.Block, &events); err != nil {
				return err
			}
			clues, err := clue.In(&e.Entry, event.Producer{Host: r.request.Host, Epoch: l.Epoch}, l.FirstSeq, int(l.Count))
			if err != nil {
				return err
			}
			if err := to.Take(l.Epoch, l.FirstSeq, &events, clues); err != nil {
				return err
			}
		}
	}
	return nil
}

// end follows the attempt, however that went.
func (r *recalling) end() {
	if r.Recall != nil {
		r.Abandon()
	}
	r.Recall, r.precedents, r.unfinished, r.beside = nil, nil, nil, false
}
