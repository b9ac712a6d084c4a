package journal

import (
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/badsector"
	"github.com/larchpoint/plimsoll/internal/agent/journal/lineage"
	"github.com/larchpoint/plimsoll/internal/agent/journal/wal"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// Inspect reads a journal without locking or changing it. Only the methods that read may be used.
func Inspect(files disk.FS, dir string) (*Journal, error) {
	return inspect(badsector.FS{FS: files}, dir)
}

func inspect(files disk.FS, dir string) (*Journal, error) {
	j := newJournal(Options{FS: files, Dir: dir})
	var err error
	if j.state, _, err = lineage.Read(files, dir); err != nil {
		return nil, describeMissing(dir, err)
	}
	if _, err := j.load(); err != nil {
		return nil, err
	}
	return j, nil
}

// Report is the result of Verify.
type Report struct {
	event.Producer
	Sealed    bool      `json:"sealed"`
	FirstSeq  event.Seq `json:"first_seq"` // the oldest that has not been trimmed
	SavedSeq  event.Seq `json:"saved_seq"`
	LandedSeq event.Seq `json:"landed_seq"` // as far as the journal knows; it may be higher
	Events    uint64    `json:"events"`     // that can be read
	Bytes     int64     `json:"bytes"`
	Damage    []Damage  `json:"damage"`
	// Earlier is the damage in earlier epochs, to events that the journal has neither carried on nor seen land.
	Earlier []EarlierDamage `json:"earlier_damage,omitzero"`
}

// EarlierDamage counts its seqs in an earlier epoch.
type EarlierDamage struct {
	Epoch event.Epoch `json:"epoch"`
	Damage
}

// FirstSeq is the first event that has not been trimmed.
func (j *Journal) FirstSeq() event.Seq {
	if j.state.Epoch == 0 || j.log.FirstOfEpoch().Bytes() > 0 {
		return 1
	}
	return min(j.log.FirstOfEpoch().End().Seq, j.verified.Seq) + 1
}

// Verify reads every event of the present epoch and those that earlier epochs have left behind, and recomputes the running checksum.
func (j *Journal) Verify() (Report, error) {
	report, err := j.verifyEpoch()
	left := j.state.LeftBehind()
	for _, p := range j.state.Past {
		if err != nil || len(left[p.Epoch]) == 0 || p.Epoch < j.log.Segments()[0].Epoch() { // its files stay while the cell awaits any
			continue
		}
		var earlier Report
		earlier, err = j.View(p).verifyEpoch()
		for _, d := range earlier.Damage {
			damaged := runs.Between(d.From-1, d.To)
			for _, r := range damaged.Without(damaged.Without(left[p.Epoch])) {
				report.Earlier = append(report.Earlier, EarlierDamage{p.Epoch, Damage{File: d.File, From: r.After + 1, To: r.Through}})
			}
		}
	}
	return report, err
}

func (j *Journal) verifyEpoch() (Report, error) {
	report := Report{
		Producer: j.Producer(), Sealed: j.state.Seal != nil, FirstSeq: j.FirstSeq(),
		SavedSeq: j.Saved().Seq, LandedSeq: j.verified.Seq, Bytes: j.log.Bytes(), Damage: []Damage{},
	}
	var prints []event.Fingerprint
	var previous *wal.Record
	err := j.log.WalkFrom(report.FirstSeq-1, func(r *wal.Record, c *event.Columns) error {
		ok := c != nil && (previous == nil || previous.Sum == r.Before)
		if previous = r; ok {
			prints = r.Shipped(c).Fingerprints(prints[:0])
			ok = r.Before.After(r.First, prints) == r.Sum
		}
		if ok {
			report.Events += uint64(r.Count)
		} else {
			first := max(r.First, report.FirstSeq)
			report.Damage = append(report.Damage, Damage{File: j.log.From(first - 1)[0].Name(), From: first, To: r.Last()})
		}
		return nil
	})
	return report, err
}
