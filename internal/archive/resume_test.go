package archive

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/archive/bucket"
)

func TestAStartPassesOverAWindowOnlyIfItsObjectsAreExactlyTheCellsVersion(t *testing.T) {
	a, start := Archive{Cell: "c"}, at("16:15:12")
	empty := cell.Manifest{Start: start}
	full, other := empty, empty
	full.Events, full.Digest = 2, 7
	other.Events, other.Digest = 2, 8
	manifest := func(m cell.Manifest) string { return manifestKey(a.windowStem(m)) }
	events := func(m cell.Manifest) string { return a.windowStem(m) + eventsExt }
	for name, c := range map[string]struct {
		listed []cell.Manifest
		keys   []string
		whole  bool
	}{
		"whole":                       {[]cell.Manifest{full}, []string{manifest(full), events(full)}, true},
		"empty":                       {nil, []string{manifest(empty)}, true},
		"empty, and not archived":     {nil, nil, false},
		"emptied by a recovery":       {nil, []string{manifest(full), events(full)}, false},
		"filled by a recovery":        {[]cell.Manifest{full}, []string{manifest(empty)}, false},
		"changed by a recovery":       {[]cell.Manifest{full}, []string{manifest(other), events(other)}, false},
		"with no events":              {[]cell.Manifest{full}, []string{manifest(full)}, false},
		"with no manifest":            {[]cell.Manifest{full}, []string{events(full)}, false},
		"with a misplaced manifest":   {[]cell.Manifest{full}, []string{a.windowStem(full) + manifestExt, events(full)}, false},
		"with another version's file": {[]cell.Manifest{full}, []string{manifest(full), events(full), events(other)}, false},
	} {
		var objects []bucket.Object
		for _, key := range c.keys {
			objects = append(objects, bucket.Object{Key: key})
		}
		if got := a.wholeWindows(objects, c.listed, start, start.Add(time.Second), time.Second)[start]; got != c.whole {
			t.Errorf("a window that is %s: passed over is %v", name, got)
		}
	}
}
