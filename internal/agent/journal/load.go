package journal

import (
	"path/filepath"
	"slices"
	"strings"

	"github.com/larchpoint/plimsoll/internal/agent/journal/dedupe"
	"github.com/larchpoint/plimsoll/internal/agent/journal/lineage"
	"github.com/larchpoint/plimsoll/internal/agent/journal/wal"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// load reads the mark and lists the segments, writing nothing. It returns the names of files
// that unfinished work left behind.
func (j *Journal) load() (leftovers []string, err error) {
	j.fs, j.dir = j.opt.FS, j.opt.Dir
	j.log = wal.New(wal.Options{FS: j.fs, Dir: j.dir, Salt: j.state.Salt, Stop: func(cause error) error {
		j.stop(cause)
		return j.failed
	}})
	var receipt Position
	if j.mark, receipt, j.receiptRun, err = readMark(j.fs, j.dir, j.state.Epoch); err != nil {
		return nil, err
	}
	names, err := j.fs.List(j.dir)
	if err != nil {
		return nil, err
	}
	var found []*wal.Segment
	for _, name := range names {
		s, ok := wal.ParseSegmentName(name)
		if strings.HasSuffix(name, ".tmp") || ok && s.Epoch() > j.state.Epoch {
			leftovers = append(leftovers, name)
		} else if dedupe.IsKeptName(name) {
			j.kept.Add(j.fs, filepath.Join(j.dir, name))
		} else if ok {
			found = append(found, s)
		}
	}
	if j.state.Epoch != 0 && j.mark.Epoch == j.state.Epoch {
		j.verified, j.reached = j.mark.Verified, max(j.mark.Reached, j.mark.Verified.Seq)
	}
	if err := j.log.Load(found, j.state.Epoch, evidence{j, receipt}); err != nil {
		return nil, err
	}
	return leftovers, nil
}

// evidence tells the log what the state, the mark and the mark's receipt say about its segments.
type evidence struct {
	j       *Journal
	receipt Position
}

// LoanOf implements wal.Evidence.
func (e evidence) LoanOf(s *wal.Segment) wal.Loan {
	state := &e.j.state
	present := lineage.Past{Epoch: state.Epoch, Enrolment: state.Enrolment, EnrolFloor: state.EnrolFloor}
	for _, p := range append(slices.Clip(state.Past), present) {
		if p.Epoch == s.Epoch() && s.Bytes() == 0 && s.Start().Seq < p.Enrolment.Borrowed {
			return &loan{e.j, p.Enrolment.Plan, p.Enrolment.Parent, p.EnrolFloor, &p.Enrolment.Shifts}
		}
	}
	return nil
}

// KnownEnd implements wal.Evidence.
func (e evidence) KnownEnd(s *wal.Segment) Position {
	state, mark, end := &e.j.state, &e.j.mark, s.End()
	raise := func(to Position) {
		if to.Seq > end.Seq {
			end = to
		}
	}
	if s.Epoch() == state.Epoch {
		if mark.Epoch == s.Epoch() {
			raise(mark.Saved)
		}
		raise(e.receipt)
		if state.Next != nil {
			raise(state.Next.Saved)
		}
		if state.Seal != nil {
			end = *state.Seal
		}
	}
	for _, past := range state.Past {
		if past.Epoch == s.Epoch() {
			raise(past.Saved)
		}
	}
	return end
}

// MayGoOn implements wal.Evidence.
func (e evidence) MayGoOn(s *wal.Segment) bool {
	j := e.j
	if s.Epoch() != j.state.Epoch || j.state.Seal != nil {
		return false
	}
	marks, err := disk.ReadFile(j.fs, filepath.Join(j.dir, markFile))
	return err != nil || !receiptIn(marks).Ends(s, e.receipt)
}
