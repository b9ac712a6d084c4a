package consensus

import (
	"errors"
	"io/fs"
	"path/filepath"
)

// A peer's checkpoint says that events have landed which the log lacks until the copy ends, so no
// host would send them again, and no recovery can start from it. Until then the replica keeps the
// checkpoint that it had, as a fallback.

const fallbackName = "fallback"

// joins reports whether the log can be replayed from a position.
func (f *files) joins(p position) bool {
	return p.Index >= f.base().Index && p.Index <= f.log.LastIndex() && f.at(p.Index) == p
}

// keepFallback comes before a peer's checkpoint is saved, and can be repeated after that.
func (f *files) keepFallback() error {
	cp, data, err := load[checkpoint](f, checkpointName, kindCheckpoint)
	if err != nil || cp == nil || !f.joins(cp.At) {
		return err
	}
	err = f.save(fallbackName, encodeJSON(kindCheckpoint, cp, data))
	if diskFull(err) { // catching up matters more
		return f.remove(fallbackName)
	}
	return err
}

// remove deletes both copies of a file.
func (f *files) remove(name string) error {
	for _, suffix := range copies {
		if err := f.fs.Remove(filepath.Join(f.dir, name+suffix)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return f.fs.SyncDir(f.dir)
}

func (c *Core) loadFallback() error {
	cp, _, err := load[checkpoint](c.files, fallbackName, kindCheckpoint)
	if c.fallback = (position{}); cp != nil {
		c.fallback = cp.At
	}
	return err
}

// origin returns the newest state that a recovery could start from. The zero position is the empty state.
func (c *Core) origin() position {
	switch anchor, rewinds := c.rewindTo(); {
	case rewinds:
		return anchor
	case c.holds(c.restored):
		return later(c.applied, c.restored)
	case !c.files.joins(c.fallback) && c.files.joins(position{}):
		return position{}
	}
	return c.fallback
}

// recoverable is the last entry that a recovery could keep. That is the origin if the log has been
// emptied since, to go on from the leader's first entry.
func (c *Core) recoverable() position {
	if origin := c.origin(); !c.holds(c.restored) && !c.files.joins(origin) {
		return origin
	}
	return c.last
}

// fallBack gives up the checkpoint, for the earlier state at origin. It can be repeated.
func (f *files) fallBack(origin position) error {
	if err := f.dropInexactAnchors(origin); err != nil {
		return err
	}
	if !f.joins(origin) {
		if err := f.log.Reset(origin.Index, origin.Term); err != nil {
			return err
		}
	}
	if origin.Index == 0 {
		return f.remove(checkpointName)
	}
	for slot := range len(anchors{}) {
		if cp, err := f.readAnchor(slot); err == nil && cp.At == origin {
			return f.saveCheckpoint(cp)
		}
	}
	cp, data, err := load[checkpoint](f, fallbackName, kindCheckpoint)
	if cp == nil || cp.At != origin {
		return errors.Join(err, errors.New("the earlier checkpoint, from which the recovery starts, cannot be read"))
	}
	cp.data = data
	return errors.Join(err, f.saveCheckpoint(cp))
}
