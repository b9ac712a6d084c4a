package inventory

import (
	"reflect"
	"slices"
	"testing"

	"github.com/larchpoint/plimsoll/internal/agent/journal/frames"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestAListReadsBackAndAShortOneIsAsAnyOtherFile(t *testing.T) {
	stored := running.Stored{Sandbox: Sandbox{Name: running.Name{Tenant: "Zoë <&>", Sandbox: "s"}, Time: 5, Ended: 6, Tracker: "k8s"}, Boot: 1 << 60, Slow: true}
	testkit.Check(t, stored.Sizes.UnmarshalJSON([]byte(`{"gpu": 8, "disk": 1}`)))
	for _, count := range []int{0, mostUndeflated, mostUndeflated + 1} {
		want := listAsRead{Sandboxes: slices.Repeat([]running.Stored{stored}, count)}
		want.Nameless, want.Downs = []running.Nameless{{Hashes: []byte("12345678")}}, []moment{{Time: 7}}
		list := listToWrite{listHead: want.listHead, Sandboxes: storedSeq(slices.Values(slices.Repeat([]*running.Stored{&stored}, count)))}
		var got, plainly listAsRead
		file := list.encode(count)
		if err := got.decode(file); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("a list of %d reads back otherwise, with the error %v", count, err)
		}
		if err := frames.Decode(file, &plainly); count <= mostUndeflated && (err != nil || !reflect.DeepEqual(plainly, want)) {
			t.Errorf("release 0.5 reads a list of %d otherwise, with the error %v", count, err)
		}
	}
}

func FuzzADeflatedListIsReadOrRefused(f *testing.F) {
	list := listToWrite{Sandboxes: storedSeq(slices.Values([]*running.Stored{{}}))}
	f.Add(testkit.Must(frames.UnwrapUpTo(deflatedVersion, list.encode(mostUndeflated+1))))
	f.Fuzz(func(t *testing.T, content []byte) {
		var list listAsRead
		var table running.Table
		if list.decode(frames.WrapAs(deflatedVersion, content)) != nil {
			return
		}
		if table.Restore(list.Sandboxes, list.Down); table.Len() > len(list.Sandboxes) {
			t.Errorf("%d sandboxes are restored as %d", len(list.Sandboxes), table.Len())
		}
	})
}
