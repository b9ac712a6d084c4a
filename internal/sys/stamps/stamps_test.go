package stamps

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

func TestFilesAreReadAfterEachChangeAndOtherwiseSeldom(t *testing.T) {
	dir, began := t.TempDir(), time.Now()
	changes := map[int]string{0: "a", 10: "b", 50: "b"}
	s := Follow(os.Stat, filepath.Join(dir, "a"), filepath.Join(dir, "b"), filepath.Join(dir, "absent"))
	var read []int
	for second := range 60 {
		if name, changed := changes[second]; changed {
			if err := os.WriteFile(filepath.Join(dir, name), make([]byte, second), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		if !s.Unchanged(began.Add(time.Duration(second) * time.Second)) {
			read = append(read, second)
		}
	}
	if !slices.Equal(read, []int{0, 1, 2, 3, 10, 11, 12, 13, 43, 50, 51, 52, 53}) {
		t.Errorf("the files were read at the seconds %v", read)
	}
}
