package vigil

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/biller/billdb"
)

func TestHowLongABillerIsQuietBeforeItIsSilent(t *testing.T) {
	const usual, slow = 260 * time.Millisecond, 1300 * time.Millisecond
	for name, c := range map[string]struct {
		gaps []time.Duration // between looks, over and over
		want time.Duration
	}{
		"a quick database":       {[]time.Duration{usual}, 6 * usual},
		"a slow database":        {[]time.Duration{slow}, 3 * slow},
		"every other look slow":  {[]time.Duration{usual, slow}, 3*usual + 2*slow},
		"every fourth look slow": {[]time.Duration{slow, usual, usual, usual}, 3*usual + 2*slow},
		"an outage":              {[]time.Duration{time.Minute, usual, usual, usual, usual}, time.Minute + 4*usual},
	} {
		var q quiet
		entry := billdb.Presence{Name: "leader", RenewedAt: time.Unix(1, 0)}
		q.note(entry.RenewedAt, []billdb.Presence{entry})
		for i := 0; !q.isSilent(entry) && i < 100; i++ {
			entry.Age += c.gaps[i%len(c.gaps)]
			q.note(entry.RenewedAt.Add(entry.Age), []billdb.Presence{entry})
		}
		if entry.Age != c.want {
			t.Errorf("with %s it is silent after %v, want %v", name, entry.Age, c.want)
		}
	}
}

func TestABillerThatRenewsAsOftenAsASlowDatabaseAllowsIsNotSilent(t *testing.T) {
	var q quiet
	for look := range int64(10) {
		entry := billdb.Presence{Name: "leader", RenewedAt: time.Unix(1+4*look, 0), Age: time.Duration(min(look, 3)) * time.Second}
		if q.note(entry.RenewedAt.Add(entry.Age), []billdb.Presence{entry}); q.isSilent(entry) {
			t.Fatal("it is silent at look", look)
		}
	}
}

func TestBug3840ALeaderThatWritesIsNotSilentThoughItsRenewalsAreHeldUp(t *testing.T) {
	const writes = 20
	var q quiet
	entry := billdb.Presence{Name: "leader", RenewedAt: time.Unix(1, 0)}
	for look := range int64(2 * writes) {
		q.note(entry.RenewedAt.Add(entry.Age), []billdb.Presence{entry})
		q.noteWork(entry.Name, 1+min(look, writes))
		if since := time.Duration(look-writes) * Interval; q.isSilent(entry) != (since >= Silence-Interval) {
			t.Fatalf("%v after its last write, whether it is silent: %v", since, q.isSilent(entry))
		}
		entry.Age += Interval
	}
}
