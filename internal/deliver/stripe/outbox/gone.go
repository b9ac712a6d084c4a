package outbox

import (
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/deliver/state"
)

// AwaitRows marks each billed row as one that the stream must give again. PutRow takes the mark off.
func (t *Tx) AwaitRows() error {
	return t.exec("UPDATE stripe_rows SET awaited = 1 WHERE tenant <> ''")
}

// ListAwaited makes a finding of each row of a window that is still awaited, and is not kept as refused.
func (t *Tx) ListAwaited(start, end event.Time, kind, detail string) error {
	const list = `INSERT OR IGNORE INTO findings (kind, key, window_start, tenant, detail) SELECT ?, id, ?, tenant, ? FROM stripe_rows
		WHERE awaited AND window_end = ? AND id NOT IN (SELECT id FROM refused)`
	return t.exec(list, kind, int64(start), detail, end.Std().Unix())
}

// Settle drops what is listed under any of the ids, if starting over listed it or it has one of the given kinds.
func (t *Tx) Settle(ids []string, kinds ...string) error {
	for _, id := range ids {
		for _, kind := range kinds {
			if err := t.Unlist(kind, id); err != nil {
				return err
			}
		}
	}
	_, err := state.Settle(t.ctx, t.tx, ids)
	return err
}
