package billdb

import (
	"cmp"

	"github.com/larchpoint/plimsoll/internal/biller/core"
)

// Passed is a host that a window was closed without.
type Passed = core.Passed

// cutoffColumns are new in format 7. Column passed has a JSON array, and late is empty or has core.Window.Late.
const cutoffColumns = `; ALTER TABLE windows ADD complete_through BIGINT NOT NULL DEFAULT 0; UPDATE windows SET complete_through = window_end;
	ALTER TABLE windows ADD passed TEXT NOT NULL DEFAULT '[]'; ALTER TABLE windows ADD late TEXT NOT NULL DEFAULT ''`

// cutoffValues returns a window's values for those columns.
func cutoffValues(w *core.Window) []any {
	late := ""
	if len(w.Late) > 0 {
		late = jsonText(w.Late)
	}
	return []any{int64(cmp.Or(w.CompleteThrough, w.End)), jsonText(append([]Passed{}, w.Passed...)), late}
}
