package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"slices"

	"github.com/larchpoint/plimsoll/internal/format/backup"
)

// readsAhead is how many stretches are fetched at once.
const readsAhead = 8

// Backup is a checkpoint in an archive, and the log that leads to it.
type Backup struct {
	*backup.Checkpoint
	archive Archive
	pieces  []piece // with no gap
	warn    func(error)
	// What else was listed.
	older     []checkpointName
	stretches []stretchName
	contents  contents
}

// errOvertaken says that a running archiver has replaced what was listed.
var errOvertaken = errors.New("a running archiver replaces the checkpoints faster than they can be read")

// Backup returns the newest checkpoint that is whole and has the log that it needs. warn hears of
// each object that is passed over for being damaged or missing.
func (a Archive) Backup(ctx context.Context, warn func(error)) (*Backup, error) {
	const tries = 3
	for range tries {
		var warnings []error
		b, err := a.findBackup(ctx, func(err error) { warnings = append(warnings, err) })
		if !errors.Is(err, errOvertaken) {
			for _, warning := range warnings {
				warn(warning)
			}
			if err == nil {
				b.warn = warn
			}
			return b, err
		}
	}
	return nil, errOvertaken
}

// findBackup goes by one listing. An archiver writes the contents after it adds anything, and before it deletes
// anything. So an object is missed only if the contents call for it both before and after the listing.
func (a Archive) findBackup(ctx context.Context, warn func(error)) (*Backup, error) {
	before, _ := a.readContents(ctx) // the second reading reports any fault
	names, err := a.listCheckpoints(ctx)
	if err != nil {
		return nil, err
	}
	latest := a.loadLatest(ctx, names)
	c, err := a.catalogWith(ctx, names)
	if err != nil {
		return nil, err
	}
	should, err := a.readContents(ctx)
	if errors.Is(err, backup.ErrDamaged) {
		warn(err)
	} else if err != nil {
		return nil, err
	}
	noContents, changed := err == nil && should.Life == 0, !should.equal(before)
	hasNewest := slices.ContainsFunc(names, func(n checkpointName) bool { return n.life == before.Life && n.index >= before.Index })
	switch {
	case changed && (!hasNewest || should.Life != before.Life):
		return nil, errOvertaken
	case !hasNewest && before.Index != 0:
		warn(fmt.Errorf("%s lacks the newest checkpoint, of entry %d", a.checkpointsDir(), before.Index))
	}
	c.abandon(should.Abandoned)
	for i, name := range slices.Backward(c.checkpoints) {
		key := a.checkpointsDir() + name.String()
		cp, loaded := latest[name]
		if err = nil; !loaded {
			cp, err = load(ctx, a, key, backup.DecodeCheckpoint)
		}
		if errors.Is(err, fs.ErrNotExist) && changed {
			return nil, errOvertaken
		}
		if isLost(err) {
			warn(err)
			continue
		}
		if err != nil {
			return nil, err
		}
		if first, last, found := c.firstGap(cp, cp.Essential()); found {
			if changed && last < should.LogFrom {
				return nil, errOvertaken
			}
			warn(fmt.Errorf("%s: the archive lacks entries %d to %d of its log", key, first, last))
			continue
		}
		if slices.Contains(should.Abandoned, cp.Life) {
			warn(fmt.Errorf("%s is of a life that the cell has abandoned, and none of a later one is usable", key))
		}
		if noContents && cp.Recent != 0 && len(names) > 1 { // they follow the first checkpoint, and release 0.2 wrote none
			warn(fmt.Errorf("%s is missing", a.contentsKey()))
		}
		from := c.pieces(cp, cp.Retained)[0].first
		if should.Life == cp.Life {
			from = max(before.LogFrom, should.LogFrom, cp.Retained)
		}
		if first, last, found := c.firstGap(cp, from); found {
			warn(fmt.Errorf("the archive lacks entries %d to %d of the log, so a restored cell has none before them", first, last))
		}
		return &Backup{Checkpoint: cp, archive: a, pieces: c.unbroken(cp, cp.Retained), older: c.checkpoints[:i], stretches: c.stretches, contents: should}, nil
	}
	return nil, fmt.Errorf("the archive has no usable checkpoint of cell %q", a.Cell)
}

// Shortfall says which entries a registered reader would miss in a restored cell. It is empty if there are none.
func (b *Backup) Shortfall() string {
	if first := b.pieces[0].first; first > b.Needed {
		return fmt.Sprintf("a registered reader is at entry %d, and the archive's log begins at entry %d, so that reader could not go on in a restored cell", b.Needed, first)
	}
	return ""
}

// loadLatest reads those checkpoints that a running archiver can delete while a long log is listed. It
// leaves out any that fail.
func (a Archive) loadLatest(ctx context.Context, names []checkpointName) map[checkpointName]*backup.Checkpoint {
	names = slices.SortedFunc(slices.Values(names), func(a, b checkpointName) int { return cmp.Compare(b.clock, a.clock) })
	latest := map[checkpointName]*backup.Checkpoint{}
	for _, name := range names[:min(len(names), newestKept)] {
		if cp, err := load(ctx, a, a.checkpointsDir()+name.String(), backup.DecodeCheckpoint); err == nil {
			latest[name] = cp
		}
	}
	return latest
}

func isLost(err error) bool {
	return errors.Is(err, backup.ErrDamaged) || errors.Is(err, fs.ErrNotExist)
}

func load[T any](ctx context.Context, a Archive, key string, decode func([]byte) (*T, error)) (*T, error) {
	data, err := a.bucket.Get(ctx, key)
	if err != nil {
		return nil, err
	}
	decoded, err := decode(data)
	return decoded, naming(key, err)
}

// Log yields the stretches in order, and ends at the first error. It leaves a gap for one that is
// lost, if the checkpoint does not need that.
func (b *Backup) Log(ctx context.Context) iter.Seq2[*backup.Stretch, error] {
	return func(yield func(*backup.Stretch, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var coming []func() (*backup.Stretch, error)
		for i, p := range b.pieces {
			for len(coming) < readsAhead && i+len(coming) < len(b.pieces) {
				coming = append(coming, b.startReading(ctx, b.pieces[i+len(coming)]))
			}
			s, err := coming[0]()
			coming = slices.Delete(coming, 0, 1)
			if isLost(err) && p.last < b.Essential() {
				if errors.Is(err, backup.ErrDamaged) { // one that has gone since it was listed has only expired
					b.warn(err)
				}
				continue
			}
			if errors.Is(err, fs.ErrNotExist) {
				if now, _ := b.archive.readContents(ctx); now.LogFrom > p.last { // otherwise err stands
					err = errOvertaken
				}
			}
			if errors.Is(err, backup.ErrDamaged) {
				err = fmt.Errorf("%w; move it away, and an earlier checkpoint is used", err)
			}
			if !yield(s, err) || err != nil {
				return
			}
		}
	}
}

// startReading returns a function that waits for a piece.
func (b *Backup) startReading(ctx context.Context, p piece) func() (*backup.Stretch, error) {
	var s *backup.Stretch
	var err error
	done := make(chan struct{})
	go func() {
		defer close(done)
		key := b.archive.logDir() + p.of.String()
		s, err = load(ctx, b.archive, key, backup.DecodeStretch)
		switch {
		case err != nil:
		case s.Cell != b.Cell || p.of != stretchName{s.First, s.Last(), s.Life}:
			err = fmt.Errorf("%s has other entries than its name says: %w", key, backup.ErrDamaged)
		default:
			s.Cut(p.first, p.last)
		}
	}()
	return func() (*backup.Stretch, error) {
		<-done
		return s, err
	}
}
