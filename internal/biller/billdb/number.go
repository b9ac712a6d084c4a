package billdb

import (
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/core"
)

// A follower keeps nothing but a row's number, and may bring it to a database that never had that commit: a
// backup from before it, or one of another line of commits, which gave lower numbers to windows that the follower
// lacks. So the number itself says which windows were closed by then. It is the time, but for its last five bits.
// Those are 2k+1 if the database was less than 4^k windows behind that time.
const numberStride = 32

// numberOf returns a number, not below least, for the rows of a window or a part, with which every window up to
// through is closed. A Session that has not been told the time numbers them one by one.
func (s *Session) numberOf(w *core.Window, least int64, through event.Time) int64 {
	if len(w.Lines) == 0 || s.least == 0 {
		return least
	}
	number := (least+numberStride-1)/numberStride*numberStride + 1
	for vouchedBy(number, s.pin.Window()) > through {
		number += 2
	}
	return number
}

// vouchedBy returns a time up to which a follower with some number has had every row. An even one says nothing of that.
func vouchedBy(number int64, window time.Duration) event.Time {
	code, length := number%numberStride, window.Microseconds()
	switch {
	case code%2 == 0:
		return event.MaxTime
	case code == numberStride-1:
		return event.Unset
	}
	behind := int64(1)<<(code-1) - 1
	return event.Time(max((number-code)/length-behind, 0) * length)
}
