package wire

// LevelOf reads a level field, which is absent at level 1.
func LevelOf(field uint32) int { return max(int(field), 1) }

// LevelField is the inverse of LevelOf. A cell at level 1 therefore writes the same bytes as a release that knows no levels.
func LevelField(level int) uint32 {
	if level <= 1 {
		return 0
	}
	return uint32(level)
}

// LevelAfter is the cell's level at the entry's events, and after the entry.
func (e *Entry) LevelAfter() int { return LevelOf(e.Level) }

// LevelBefore is the cell's level just before the entry.
func (e *Entry) LevelBefore() int {
	if e.RaisedFrom != 0 {
		return int(e.RaisedFrom)
	}
	return e.LevelAfter()
}

// RaisesLevel reports whether the cell's level rises with the entry.
func (e *Entry) RaisesLevel() bool { return e.LevelBefore() < e.LevelAfter() }
