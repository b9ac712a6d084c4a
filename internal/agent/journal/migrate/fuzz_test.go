package migrate

import (
	"archive/zip"
	"io/fs"
	"reflect"
	"slices"
	"testing"

	"github.com/larchpoint/plimsoll/internal/format/crc"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func frozenFile(name string) []byte {
	archive := testkit.Must(zip.OpenReader("../testdata/v0.5.0-crowded.zip"))
	defer archive.Close()
	return testkit.Must(fs.ReadFile(archive, name))
}

func FuzzAShelfOfAnyContentGivesOnlyItsOwnNames(f *testing.F) {
	shelf := frozenFile(shelfFile)
	f.Add(shelf[20:][:le.Uint32(shelf[16:])], shelf)
	f.Fuzz(func(t *testing.T, body, rest []byte) {
		framed := le.AppendUint32(append(le.AppendUint32(nil, uint32(len(body))), body...), crc.Of(body))
		for hash, s := range readShelf(append(framed, rest...), 1) {
			if s.Hash() != hash {
				t.Errorf("%+v is under the hash %x", s, hash)
			}
		}
	})
}

func FuzzDamageToOneFileOfASpillLosesNoName(f *testing.F) {
	var c Crowd
	c.Spilled.Salt = 4056530193
	spill := frozenFile(spillFile)
	want, _ := c.readSpill(spill, nil, nil, 1)
	f.Add([]byte{0xff}, uint32(len(spill)-1), uint32(0))
	f.Add(make([]byte, bucketBytes), uint32(7), uint32(700))
	f.Fuzz(func(t *testing.T, junk []byte, at, cut uint32) {
		damaged := slices.Clone(spill)
		copy(damaged[int(at)%len(spill):], junk)
		got, _ := c.readSpill(damaged[:len(spill)-int(cut)%len(spill)], spill, nil, 1)
		if len(want) == 0 || !reflect.DeepEqual(got, want) {
			t.Errorf("it has %+v", got)
		}
	})
}
