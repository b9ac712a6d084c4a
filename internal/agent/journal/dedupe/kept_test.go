package dedupe

import (
	"testing"

	"github.com/larchpoint/plimsoll/internal/agent/journal/frames"
)

func FuzzKeptFrames(f *testing.F) {
	f.Add(frames.Wrap(make([]byte, 8+keptEntryBytes)))
	f.Fuzz(func(t *testing.T, data []byte) {
		frames, _ := keptFrames(data)
		for _, content := range frames {
			if parseKeptEntry(content[8:]); len(content)%keptEntryBytes != 8 {
				t.Fatalf("a frame of %d bytes", len(content))
			}
		}
	})
}
