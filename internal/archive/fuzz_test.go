package archive

import (
	"context"
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/archive/bucket"
	"github.com/larchpoint/plimsoll/internal/format/crc"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// objects is a bucket in memory that can only be read.
type objects struct {
	bucket.Bucket
	data map[string][]byte
}

func frozenObjects(f *testing.F) objects {
	o, dir := objects{data: map[string][]byte{}}, os.DirFS("testdata/v1")
	testkit.Check(f, fs.WalkDir(dir, ".", func(key string, d fs.DirEntry, err error) error {
		if err == nil && !d.IsDir() {
			o.data[key], err = fs.ReadFile(dir, key)
		}
		return err
	}))
	return o
}

func (o objects) List(_ context.Context, prefix string) (found []bucket.Object, err error) {
	for _, key := range slices.Sorted(maps.Keys(o.data)) {
		if strings.HasPrefix(key, prefix) {
			found = append(found, bucket.Object{Key: key, Size: int64(len(o.data[key]))})
		}
	}
	return found, nil
}

func (o objects) Get(_ context.Context, key string) ([]byte, error) {
	if data, ok := o.data[key]; ok {
		return data, nil
	}
	return nil, fs.ErrNotExist
}

func (o objects) ReadAt(_ context.Context, key string, p []byte, offset int64) error {
	copy(p, o.data[key][offset:])
	return nil
}

// The input is the content of a manifest, and of contents.json. Verify must not pass an archive whose events are not its manifests'.
func FuzzDocuments(f *testing.F) {
	const key = "cell=eu%201/date=2027-01-05/20270105T161512Z-fa420b96e4c0f458.json"
	sound := frozenObjects(f)
	_, manifest, _ := strings.Cut(strings.TrimSuffix(string(sound.data[key]), "}\n"), `"content":`)
	verify := func(t testing.TB, manifest, contents string) *Report {
		a := Archive{objects{data: maps.Clone(sound.data)}, "eu 1"}
		data := a.bucket.(objects).data
		data[key], data[a.contentsKey()] = encodeDocument(jsonVersion, []byte(manifest)), encodeDocument(jsonVersion, []byte(contents))
		return testkit.Must(a.Verify(t.Context(), event.Unset))
	}
	const contents = `{"life":"7567797276383556719","log_from":1,"abandoned":[5],"confirmed":{"life":"1"}}`
	want := verify(f, manifest, contents)
	if len(want.Problems) > 0 {
		f.Fatal(want.Problems)
	}
	f.Add(manifest, contents)
	f.Fuzz(func(t *testing.T, manifest, contents string) {
		got := verify(t, manifest, contents)
		if len(got.Problems) == 0 && (got.Events != want.Events || got.Windows != want.Windows || got.Checkpoint != want.Checkpoint) {
			t.Fatalf("it passes with %+v", got)
		}
	})
}

// The input moves one object of the catalog to another name. A backup must still be the true log, up to its checkpoint.
func FuzzCatalog(f *testing.F) {
	sound := frozenObjects(f)
	a := Archive{sound, "eu 1"}
	listed := slices.Concat(testkit.Must(sound.List(f.Context(), a.logDir())), testkit.Must(sound.List(f.Context(), a.checkpointsDir())))
	truth := map[uint64]uint32{}
	for s, err := range testkit.Must(a.Backup(f.Context(), func(err error) { f.Fatal(err) })).Log(f.Context()) {
		testkit.Check(f, err)
		for i, e := range s.Entries {
			truth[s.First+uint64(i)] = crc.Of(e.Data)
		}
	}
	for i, o := range listed {
		f.Add(uint8(i), path.Base(o.Key), i%2 == 0)
	}
	f.Fuzz(func(t *testing.T, which uint8, name string, keep bool) {
		data, key := maps.Clone(sound.data), listed[int(which)%len(listed)].Key
		if !keep {
			delete(data, key)
		}
		data[path.Dir(key)+"/"+name] = sound.data[key]
		b, err := Archive{objects{data: data}, a.Cell}.Backup(t.Context(), func(error) {})
		if err != nil {
			return
		}
		next := max(b.Needed, 1)
		for s, err := range b.Log(t.Context()) {
			if err != nil {
				return
			}
			for i, e := range s.Entries {
				index := s.First + uint64(i)
				if crc.Of(e.Data) != truth[index] || index > next {
					t.Fatalf("entry %d is wrong, or comes where %d should", index, next)
				}
				next = max(next, index+1)
			}
		}
		if next != b.Index+1 {
			t.Fatalf("the log of the checkpoint at %d ends before %d", b.Index, next)
		}
	})
}
