package state

import (
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/history"
	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
	"github.com/larchpoint/plimsoll/internal/biller/spread"
)

// Lives that ended long ago are forgotten in two steps. First a checkpoint raises the horizon, and from then on
// any event that is placed before the horizon is listed as unresolved. Then a merge of all the runs leaves out the
// lives that ended before the horizon. That merge runs beside the billing, so it reads the sandboxes in memory
// from a checkpoint: a late event that is not yet archived may show that a life has not ended.

// Forgetting says what an archive may lack. It is saved with the list of runs, so it holds for any biller that
// loads those runs, whatever that biller's own settings.
type Forgetting struct {
	// Horizon is the time before which ended lives may be gone, and Done the horizon of the last merge that forgot.
	Horizon event.Time `json:"horizon,omitzero"`
	Done    event.Time `json:"done,omitzero"`
	// Forgot says that some life is gone, and Collected that one of those was as in rules.Lives.Collected.
	Forgot    bool `json:"forgot,omitzero"`
	Collected bool `json:"collected,omitzero"`
}

// RaiseHorizon has the lives that ended so long before now forgotten, after the Snapshot that must come next. It raises
// the horizon only by a quarter of that length or more, since the whole archive is then rewritten. A length of 0
// forgets nothing more.
func (st *Store) RaiseHorizon(now event.Time, length time.Duration) {
	f, horizon := &st.Forgetting, now.Add(-length)
	if length > 0 && horizon >= f.Horizon.Add(length/4) {
		f.Horizon = horizon
	}
	st.mayForget = length > 0 && f.Horizon <= horizon
}

// planForgetting returns the sieve for a merge of all the runs, or nil if none is due.
func (st *Store) planForgetting(pages history.Store) *sieve {
	if !st.mayForget || st.Forgetting.Done == st.Forgetting.Horizon || len(st.Runs) == 0 {
		return nil
	}
	config := Config{Cells: st.Cells, Names: new(ident.Names), Pages: pages, Pool: spread.Pool{Workers: 1}}
	return &sieve{
		horizon: st.Forgetting.Horizon, checkpoint: st.lastSaved, codec: New(config, 1),
		judge: rules.Judge{Hosts: config.Hosts.Value, Sets: &config.Sets}, unarchived: map[ident.Key]event.Time{}, goesOn: map[ident.Key]bool{},
	}
}

// sieve takes ended lives out of records. It shares nothing with the Store, which goes on billing.
type sieve struct {
	horizon    event.Time
	checkpoint int64  // the file of a Snapshot made since the horizon was raised
	codec      *Store // numbers the hosts and sets of decoded steps
	judge      rules.Judge
	// unarchived has the place of each sandbox's first step that the archive lacks, if that is before the horizon.
	unarchived map[ident.Key]event.Time
	// goesOn has the sandboxes in which that step is no claim, so that the last life in the archive may not have ended.
	goesOn map[ident.Key]bool

	forgot, collected bool // as in Forgetting
}

// merge writes what is not forgotten of some runs, as one.
func (s *sieve) merge(file int64, runs []history.Run) (history.Run, error) {
	err := s.codec.eachSaved(s.checkpoint, ident.AllShards, func(sb *Sandbox, _ string) bool {
		steps, ok := s.codec.DecodeSteps(sb.AppendSteps(nil), sb.Older())
		s.noteUnarchived(sb.Key, slices.DeleteFunc(steps, func(step rules.Step) bool { return step.Flags&Unarchivable != 0 }))
		s.dropSets()
		return ok
	})
	if err != nil {
		return history.Run{}, err
	}
	return history.Sift(s.codec.Pages, file, runs, s.sift)
}

func (s *sieve) noteUnarchived(k ident.Key, steps []rules.Step) {
	if len(steps) == 0 {
		return
	}
	rules.SortByPlace(steps)
	if steps[0].Place < s.limitOf(k) {
		s.unarchived[k] = steps[0].Place
	}
	if steps[0].Kind != event.Claim {
		s.goesOn[k] = true
	}
}

// dropSets keeps the table of sets small. No step that was decoded before it can be used afterwards.
func (s *sieve) dropSets() {
	const mostBytes = 1 << 20
	if s.codec.Sets.Bytes() > mostBytes {
		s.codec.Names = new(ident.Names)
		s.judge.Hosts, s.judge.Sets = s.codec.Hosts.Value, &s.codec.Sets
	}
}

// limitOf returns the time by which a name's lives must have ended, to be forgotten.
func (s *sieve) limitOf(k ident.Key) event.Time {
	if first, found := s.unarchived[k]; found {
		return first
	}
	return s.horizon
}

// sift returns one record for each name among some records, unless all of that name is forgotten.
func (s *sieve) sift(bodies [][]byte) (kept [][]byte, err error) {
	defer s.dropSets()
	var names []Record
	for _, body := range bodies {
		r, err := s.codec.ReadRecord(body)
		if err != nil {
			return nil, err
		}
		switch i := slices.IndexFunc(names, func(other Record) bool { return other.Key == r.Key }); {
		case r.Name == "": // an upgrade made it, and its other steps may have another key
			return bodies, nil
		case i < 0:
			names = append(names, r)
		default:
			names[i].Steps = append(names[i].Steps, r.Steps...)
		}
	}
	for _, r := range names {
		steps := r.Steps
		if left, forgot := s.withoutEnded(&r); forgot {
			steps, s.forgot = left, true
		}
		if len(steps) > 0 {
			kept = append(kept, AppendRecord(nil, &r.Key, r.Tenant, r.Name, s.codec.EncodeSteps(nil, steps, 0)))
		}
	}
	return kept, nil
}

// withoutEnded returns a name's steps but for its ended lives, and reports whether it had such a life.
func (s *sieve) withoutEnded(r *Record) ([]rules.Step, bool) {
	steps := rules.DropSplit(slices.Clone(r.Steps))
	lives := s.judge.FindLives(steps, s.limitOf(r.Key), func(l rules.Lives) bool {
		return l.Leases <= s.horizon && (l.Steps < len(steps) || !s.goesOn[r.Key])
	})
	s.collected = s.collected || lives.Collected
	return steps[lives.Steps:], lives.Steps > 0
}
