package cli

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/agent/producer"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/export"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

type journalFlags struct {
	Dir string `required:"" help:"The journal's directory." placeholder:"DIR"`
}

// witnessFlags go with the commands that open a journal.
type witnessFlags struct {
	WitnessDir string `help:"A directory that is not restored with the journal, for telling it from a backup. By default there are two: one in memory, and one under /var." placeholder:"DIR"`
}

// open locks the journal. An empty host refuses an unsealed copy.
func (f witnessFlags) open(dir, host string) (*journal.Journal, error) {
	system, places := clock.System{}, journal.ChosenPlaces
	if host == "" {
		places = producer.AdoptersPlaces(dir, f.WitnessDir)
	}
	j, err := journal.Open(journal.Options{
		FS: disk.Sparing{FS: disk.OS{}}, Dir: dir, Host: host, BootID: system.BootID(), Rand: rand.Reader,
		WitnessDirs: disk.WitnessDirs(dir, f.WitnessDir), WitnessPlaces: places,
	}, system.Now())
	return j, adviseUnwritable(err)
}

type journalSealCmd struct {
	journalFlags
	witnessFlags
	reportFlags
}

func (s *journalSealCmd) Run(_ context.Context, c *console) error {
	j, err := s.open(s.Dir, "")
	if err != nil {
		return err
	}
	if err := errors.Join(j.Seal(), j.Close()); err != nil {
		return err
	}
	if s.JSON {
		return c.JSON(map[string]any{"host": j.State().Host, "epoch": j.State().Epoch, "saved_seq": j.Saved().Seq, "sealed": true})
	}
	_, err = fmt.Fprintf(c.Out, "%v is sealed after event %d. Land it, from here or from a copy, with `plimsoll host adopt`.\n", j.Producer(), j.Saved().Seq)
	return err
}

type journalVerifyCmd struct {
	journalFlags
	reportFlags
}

func (v *journalVerifyCmd) Run(_ context.Context, c *console) error {
	j, err := journal.Inspect(disk.ReadOnly{}, v.Dir)
	if err != nil {
		return err
	}
	r, err := j.Verify()
	if err != nil {
		return err
	}
	if v.JSON {
		err = c.JSON(r)
	} else {
		state := map[bool]string{false: "not sealed", true: "sealed"}[r.Sealed]
		_, err = fmt.Fprintf(c.Out, "%v, %s: %d intact events in %d bytes; saved through %d, landed through at least %d.\n",
			r.Producer, state, r.Events, r.Bytes, r.SavedSeq, r.LandedSeq)
	}
	for _, d := range r.Damage {
		effect := "they had landed, so nothing is lost"
		if d.To > r.LandedSeq {
			effect = "they may not have landed"
		}
		err = errors.Join(err, fmt.Errorf("%w: %s", &d, effect))
	}
	for _, d := range r.Earlier {
		err = errors.Join(err, fmt.Errorf("in epoch %d, %w: they may not have landed", d.Epoch, &d.Damage))
	}
	return err
}

type journalDumpCmd struct {
	journalFlags
	After  uint64 `help:"Print only the events after this seq." placeholder:"SEQ"`
	Format string `help:"Print jsonl or csv." enum:"jsonl,csv" default:"jsonl"`
}

func (d *journalDumpCmd) Run(ctx context.Context, c *console) error {
	j, err := journal.Inspect(disk.ReadOnly{}, d.Dir)
	if err != nil {
		return err
	}
	out, err := export.NewWriter(c.Out, d.Format, "", entry.Wanted{})
	if err != nil {
		return err
	}
	var damage error
	dump := func(of *journal.Journal, seqs runs.Range) error {
		err := of.Walk(seqs.After, func(first event.Seq, count int, events *event.Columns) error {
			if first > seqs.Through {
				return io.EOF
			}
			count = int(min(event.Seq(count), seqs.Through-first+1))
			if events == nil {
				damage = errors.Join(damage, fmt.Errorf("events %d to %d are damaged or missing", first, first+event.Seq(count)-1))
				return nil
			}
			if count < events.Len() {
				events.Truncate(count)
			}
			return errors.Join(out.Write(export.Batch{Producer: of.Producer(), FirstSeq: first, Columns: events}), ctx.Err())
		})
		if errors.Is(err, io.EOF) {
			return nil
		}
		return err
	}
	for _, p := range j.State().Past {
		for _, seqs := range p.LeftOut {
			if d.After == 0 && err == nil {
				err = dump(j.View(p), seqs)
			}
		}
	}
	if err == nil {
		err = dump(j, runs.Range{After: max(event.Seq(d.After), j.FirstSeq()-1), Through: runs.End})
	}
	return errors.Join(err, out.Close(), damage)
}
