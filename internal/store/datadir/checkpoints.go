package datadir

import (
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/larchpoint/plimsoll/internal/store/record"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// A directory has up to four checkpoints:
//
//   - The checkpoint proper is the state from which the replica restarts.
//   - The fallback is the checkpoint that a peer's checkpoint replaced. A peer's checkpoint says that events have landed which
//     the log lacks until it has been copied. No host would send those events again, so no recovery can start from that checkpoint.
//   - The two anchors are earlier checkpoints, to which a recovery can go back if the log is damaged. Each has one copy.
const (
	checkpointName = "checkpoint"
	fallbackName   = "fallback"
	anchorName     = "anchor"
	// AnchorSlots is how many anchors there are.
	AnchorSlots = 2
)

// LoadCheckpoint returns nil if both copies are damaged or missing.
func (f *Dir) LoadCheckpoint() (*Checkpoint, error) { return f.loadCheckpoint(checkpointName) }

// LoadFallback returns nil if both copies are damaged or missing.
func (f *Dir) LoadFallback() (*Checkpoint, error) { return f.loadCheckpoint(fallbackName) }

func (f *Dir) loadCheckpoint(name string) (*Checkpoint, error) {
	cp, data, err := load[Checkpoint](f, name, record.Checkpoint)
	if cp != nil {
		cp.Data = data
	}
	return cp, err
}

// Encode returns the checkpoint as a record.
func (cp *Checkpoint) Encode() []byte { return record.EncodeJSON(record.Checkpoint, cp, cp.Data) }

// DecodeCheckpoint reads what Encode has made.
func DecodeCheckpoint(data []byte) (cp *Checkpoint, err error) {
	cp = new(Checkpoint)
	cp.Data, err = record.DecodeJSON(data, record.Checkpoint, cp)
	return cp, err
}

// SaveCheckpoint replaces the checkpoint proper.
func (f *Dir) SaveCheckpoint(cp *Checkpoint) error { return f.save(checkpointName, cp.Encode()) }

// KeepFallback copies the checkpoint to the fallback, if the log can be replayed from it. Call it before a peer's
// checkpoint is saved. It can safely be repeated after that.
func (f *Dir) KeepFallback() error {
	cp, err := f.LoadCheckpoint()
	if err != nil || cp == nil || !f.Joins(cp.At) {
		return err
	}
	err = f.save(fallbackName, cp.Encode())
	if IsFull(err) { // catching up matters more than having a fallback
		return f.RemoveFallback()
	}
	return err
}

// RemoveFallback deletes the fallback, if there is one.
func (f *Dir) RemoveFallback() error { return f.remove(fallbackName) }

// SaveAnchor returns the position of what the slot then holds. That is zero after a failure, which is no fault, since
// a replica can do without anchors.
func (f *Dir) SaveAnchor(slot int, cp *Checkpoint) Position {
	if f.overwrite(anchorName+copies[slot], cp.Encode()) != nil {
		return Position{}
	}
	return cp.At
}

// ReadAnchor returns an empty checkpoint if the anchor is damaged or missing.
func (f *Dir) ReadAnchor(slot int) (*Checkpoint, error) {
	data, err := disk.ReadFile(f.fs, filepath.Join(f.path, anchorName+copies[slot]))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	cp, err := DecodeCheckpoint(data)
	if err != nil {
		return new(Checkpoint), nil
	}
	return cp, nil
}

// FallBack replaces the checkpoint by the earlier state at origin, which is an anchor, the fallback or the empty state.
// It can be repeated.
func (f *Dir) FallBack(origin Position) error {
	if err := f.dropInexactAnchors(origin); err != nil {
		return err
	}
	if !f.Joins(origin) {
		if err := f.Log.Reset(origin.Index, origin.Term); err != nil {
			return err
		}
	}
	if origin.Index == 0 {
		return f.remove(checkpointName)
	}
	for slot := range AnchorSlots {
		if cp, err := f.ReadAnchor(slot); err == nil && cp.At == origin {
			return f.SaveCheckpoint(cp)
		}
	}
	cp, err := f.LoadFallback()
	if cp == nil || cp.At != origin {
		return errors.Join(err, errors.New("the earlier checkpoint, from which the recovery starts, cannot be read"))
	}
	return errors.Join(err, f.SaveCheckpoint(cp))
}

// dropInexactAnchors comes before a recovery starts from origin. It removes any other anchor that was worked out from a
// state after origin, since the new life's entries may not fit that anchor.
func (f *Dir) dropInexactAnchors(origin Position) error {
	for slot := range AnchorSlots {
		if cp, err := f.ReadAnchor(slot); err == nil && cp.At != origin && cp.UnwoundFrom > origin.Index {
			if err := errors.Join(f.fs.Remove(filepath.Join(f.path, anchorName+copies[slot])), f.fs.SyncDir(f.path)); err != nil {
				return err
			}
		}
	}
	return nil
}
