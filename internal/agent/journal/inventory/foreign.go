package inventory

import (
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/history"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
	"github.com/larchpoint/plimsoll/internal/agent/journal/wal"
)

// EndGap takes it that the cell has nothing more of it. The list is saved, or the next start would find it again.
func (s *List) EndGap() {
	if s.Unread != (history.Gap{}) {
		s.Unread, s.filed, s.overdue = history.Gap{}, place{}, true
	}
}

// NoteForeign takes an event that this journal will not save, as its retry is a duplicate. The list would
// otherwise be behind for good.
func (s *List) NoteForeign(e *event.Event, from running.Source) {
	if !e.Type.IsLifecycle() || s.HasLater(running.NameOf(e), e.Time) {
		return
	}
	w := wal.GetBuffer()
	defer w.Release()
	w.Add(e)
	s.Note(&w.Columns, from)
	s.filed, s.overdue = place{}, true
}

// NoteStranger takes an event that another journal has landed, of a sandbox that the list lacks.
func (s *List) NoteStranger(e *event.Event) {
	if e.Tracked && e.Type.IsLifecycle() && s.Table.NoteStranger(running.NameOf(e), e.Type) {
		s.filed, s.overdue = place{}, true
	}
}
