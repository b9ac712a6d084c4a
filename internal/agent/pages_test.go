package agent

import (
	"slices"
	"testing"
)

func TestOnlyPagesThatAFileCanGiveBackAreReleased(t *testing.T) {
	const smaps = `1000-2000 r-xp 00000000 fe:00 77   /opt/my tools/plimsoll
Rss:     4 kB
Anonymous:     0 kB
VmFlags: rd ex
2000-3000 r--p 00001000 fe:00 77   /relocated
Anonymous:     4 kB
3000-4000 rw-p 00002000 fe:00 77   /writable
Anonymous:     0 kB
4000-5000 r-xp 00000000 00:00 0    [vdso]
Anonymous:     0 kB
5000-6000 ---p 00000000 00:00 0
Anonymous:     0 kB
`
	if got := cleanMappings(smaps); !slices.Equal(got, []mapping{{0x1000, 0x2000}}) {
		t.Fatalf("%x", got)
	}
}
