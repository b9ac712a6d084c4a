package running

// NoteGap takes it that some events cannot be read. Any sandbox may have been taken or stopped by them.
func (t *Table) NoteGap() { t.forgot, t.untraced, t.Spill.Whole = true, true, false }
