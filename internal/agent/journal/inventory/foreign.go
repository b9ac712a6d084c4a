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
	if !e.Type.IsLifecycle() {
		return
	}
	if s.Claim(running.NameOf(e)) {
		s.filed, s.overdue = place{}, true
	}
	if !s.HasLater(running.NameOf(e), e.Time) {
		s.NoteInOrder(e, from)
	}
}

// NoteInOrder is NoteForeign for an event that is known to have been saved after all that the list has of its sandbox.
func (s *List) NoteInOrder(e *event.Event, from running.Source) {
	w := wal.GetBuffer()
	defer w.Release()
	w.Add(e)
	s.Note(&w.Columns, from)
	s.filed, s.overdue = place{}, true
}

// OutliveBackup takes a time at which the machine was still up, though this copy's last sign of life is earlier.
// own says which sandboxes the copy itself has run.
func (s *List) OutliveBackup(up event.Time, own func(running.Name) bool) {
	if s.RaiseEnds(up, own) {
		s.filed, s.overdue = place{}, true
	}
}

// Inherit lists the sandboxes that other journals have left running.
func (s *List) Inherit() {
	if s.AnyUnclaimed() {
		s.Table.Inherit()
		s.filed, s.overdue = place{}, true
	}
}
