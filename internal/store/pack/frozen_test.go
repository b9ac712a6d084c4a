package pack

import (
	"flag"
	"os"
	"reflect"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/store/numbered"
	"github.com/larchpoint/plimsoll/internal/store/seglog"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

var freeze = flag.Bool("freeze", false, "write testdata/volume-v1; a released format must never be written again")

func openOnDisk(t *testing.T, dir string) *seglog.Log {
	l := testkit.Must(seglog.Open(disk.OS{}, dir, seglog.Options{SegmentBytes: 8 << 10, OpenTable: numbered.OpenTable}))
	t.Cleanup(func() { testkit.OK(l.Close()) })
	return l
}

// The two frozen logs have the same entries, with sizes, dimensions and usage. One log has them as they were appended.
func TestAFrozenVolumeOpensWhole(t *testing.T) {
	const frozen = "testdata/volume-v1"
	if *freeze {
		testkit.OK(os.RemoveAll(frozen))
		plain, packed := openOnDisk(t, frozen+"/plain"), openOnDisk(t, frozen+"/packed")
		f := fleets["big-cell"]
		f.Hosts, f.Rate, f.SandboxesPerHost, f.batchEvery = 4, 200, 5, 50*time.Millisecond
		f.run(func(e seglog.Entry) bool {
			testkit.OK(plain.Append([]seglog.Entry{e}))
			testkit.OK(packed.Append([]seglog.Entry{e}))
			return len(packed.Segments()) <= 3
		})
		testkit.OK(plain.Sync())
		drain(&Packer{VolumeBytes: 24 << 10, OnlyVolumes: true}, packed, packed.LastIndex())
	}
	dir := t.TempDir()
	testkit.OK(os.CopyFS(dir, os.DirFS(frozen)))
	plain, packed := openOnDisk(t, dir+"/plain"), openOnDisk(t, dir+"/packed")
	if s := packed.Segments()[0]; !s.Volume || s.Last != plain.LastIndex() || !reflect.DeepEqual(readAll(packed), readAll(plain)) {
		t.Fatalf("the entries of %+v differ", s)
	}
}
