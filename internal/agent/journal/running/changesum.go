package running

import "github.com/zeebo/xxh3"

// ChangeSum stands for the event.Event.Change of a tracker's take or stop. Unlike the change's time, it means the same
// under any clock. The zero value is a change that is not known.
type ChangeSum uint32

func sumOf(change string) ChangeSum { return ChangeSum(xxh3.HashString(change)) | 1 }

// MayBe is false if the sum is known to be that of another change.
func (s ChangeSum) MayBe(change string) bool { return s == 0 || s == sumOf(change) }

// Began returns the sum of a sandbox's last tracked take or stop.
func (t *Table) Began(name Name) ChangeSum {
	if e := t.find(name); e != nil {
		return e.turnSum
	}
	return 0
}
