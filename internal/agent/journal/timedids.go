package journal

import "context"

// A tracker makes each id from its change's time, and may give that change another time once it knows
// more about the clock. So between two of its tries, the times say nothing that the ids do not.

type timedIDsKey struct{}

// WithTimedIDs marks the appends that are made with the result as having such ids. A context gets through
// whatever a daemon has wrapped its journal in.
func WithTimedIDs(ctx context.Context) context.Context {
	return context.WithValue(ctx, timedIDsKey{}, true)
}

// In returns the call, which may be nil, as it is made with ctx.
func (c *Call) In(ctx context.Context) *Call {
	if c == nil {
		c = new(Call)
	}
	c.timedIDs = ctx.Value(timedIDsKey{}) != nil
	if by, is := ctx.Value(backfillKey{}).(Clock); is {
		c.SaveUngranted, c.ByJournal, c.ByClock = true, true, by
	}
	return c
}
