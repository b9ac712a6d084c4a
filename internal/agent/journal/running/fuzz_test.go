package running

import (
	"testing"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// Damage to the file may lose names, but must give none a wrong end, bring none back, and leave room for more.
func FuzzSpillDamage(f *testing.F) {
	f.Add([]byte{0xff}, uint16(8), uint16(0))
	f.Add(make([]byte, bucketBytes), uint16(bucketBytes), uint16(700))
	f.Fuzz(func(t *testing.T, junk []byte, at, cut uint16) {
		const names, buckets = 100, 4
		hashOf := func(i int) uint64 { return uint64(i)<<32 | uint64(i%buckets) }
		endOf := func(i int) Moment { return Moment{Time: event.Time(1 + i%2)} }
		files := memdisk.New(1)
		s := NewSpill(files, "/spill", 1<<30)
		for i := range names {
			s.add(hashOf(i), endOf(i))
		}
		for i := 0; i < names; i += 3 {
			s.set(hashOf(i), 0)
		}
		for _, file := range s.buckets.files {
			testkit.Must(file.WriteAt(junk, int64(at)%s.buckets.size))
			testkit.Check(t, file.Truncate(s.buckets.size-int64(cut)%s.buckets.size))
		}
		filed := s.Spilled
		s = NewSpill(files, "/spill", 1<<30)
		testkit.Check(t, s.Resume(filed))
		for i := range names {
			if p := testkit.Must(s.find(hashOf(i))); p.end() != 0 && (i%3 == 0 || s.Ends[p.end()-1] != endOf(i)) {
				t.Fatalf("name %d has end %d", i, p.end())
			}
		}
		for i := range names {
			s.add(hashOf(i), endOf(i+1))
		}
		for i := range names {
			if p := testkit.Must(s.find(hashOf(i))); p.end() == 0 || s.Ends[p.end()-1] != endOf(i+1) {
				t.Fatalf("name %d was added again, and has end %d", i, p.end())
			}
		}
	})
}
