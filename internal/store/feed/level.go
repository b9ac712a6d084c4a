package feed

import (
	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
)

// A reader states the highest level that it understands, and is never given a read with something left out:
//
//   - A stream gets blocks as they are stored, so its reader stops by itself at an entry of a higher level.
//     A stream of one host's events has entries with no level, so an agent may be upgraded after its cell.
//   - A biller's stream ends where the cell's level rises, since the rules change there for every event.
//   - A page of JSON ends before the first wanted event that needs a higher level, and the next request is refused.

// checkBiller refuses a span to a biller that does not know the rules of the span's level. A stream that asks for no ids is a biller's.
func (w *walk) checkBiller(s span) error {
	if !w.wanted.NoIDs || s.LevelAfter() <= w.stated {
		return nil
	}
	return cell.Errorf(cell.Level, "the cell is at level %d at log entry %d, and this reader knows only the rules of level %d: upgrade the reader, which can then go on from its cursor",
		s.LevelAfter(), w.at.Index, w.stated)
}

// checkEvent refuses an event of the decoded batch if it needs a level that the reader has not stated.
// An event that is merely guessed passes, since that field changes no amount.
func (p *pager) checkEvent(i int) error {
	shape, needed := &p.columns.Shapes[p.columns.Refs[i]], cell.FirstLevel
	if shape.Note != 0 && shape.Down != event.Unset {
		needed = cell.FourthLevel
	} else if shape.NeedsLevel3() {
		needed = cell.ThirdLevel
	} else if shape.NeedsLevel2() || p.columns.Types[i] > event.Reap {
		needed = cell.SecondLevel
	}
	if needed <= p.walk.stated {
		return nil
	}
	return cell.Errorf(cell.Level, "the next event needs level %d, and the request states level %d: once this reader knows the events of that level, add level=%d to its requests", needed, p.walk.stated, needed)
}
