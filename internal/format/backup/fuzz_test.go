package backup

import (
	"bytes"
	"encoding/json"
	"errors"
	"reflect"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// The inputs are bodies, as a search would never get past the checksum.

func FuzzStretch(f *testing.F) {
	seed := Stretch{Cell: 7, Life: 1 << 60, First: 40, TermBefore: 2, Entries: []Entry{{2, []byte("one")}, {3, nil}, {3, []byte("three")}}}
	f.Add(testkit.Must(open(seed.Encode())), uint(1))
	f.Fuzz(func(t *testing.T, body []byte, pick uint) {
		stored := seal(body)
		s, err := DecodeStretch(stored)
		if err != nil {
			if !errors.Is(err, ErrDamaged) {
				t.Fatalf("a restore would not pass over %v", err)
			}
			return
		}
		if again, err := DecodeStretch(s.Encode()); err != nil || !reflect.DeepEqual(again, s) {
			t.Fatalf("%+v comes back as %+v: %v", s, again, err)
		}
		stored[pick/8%uint(len(stored))] ^= 1 << (pick % 8)
		if _, err := DecodeStretch(stored); !errors.Is(err, ErrDamaged) {
			t.Fatalf("a flipped bit gives %v", err)
		}
		if skip := pick % uint(len(s.Entries)); skip > 0 && s.First < s.Last() {
			whole := *s
			s.Cut(s.First+uint64(skip), s.Last())
			if s.Last() != whole.Last() || s.TermBefore != whole.Entries[skip-1].Term || !reflect.DeepEqual(s.Entries, whole.Entries[skip:]) {
				t.Fatalf("%+v less %d entries is %+v", whole, skip, s)
			}
		}
	})
}

func FuzzCheckpoint(f *testing.F) {
	f.Add(testkit.Must(json.Marshal(Checkpoint{
		Cell: 7, Name: "eu 1", Window: time.Hour, Life: 1 << 60, Earlier: map[uint64]uint64{5: 49}, Published: 1_800_000_000_000_000,
		Index: 75, Clock: 1_800_000_003_000_001, Watermark: 1_800_000_002_000_000, Replicas: []string{"a:7401"}, Needed: 60,
		Charter: json.RawMessage(`{"name":"eu 1"}`), State: []byte{3, 0, 255},
	})))
	f.Fuzz(func(t *testing.T, body []byte) {
		c, err := DecodeCheckpoint(seal(body))
		if err != nil {
			return
		}
		stored := testkit.Must(c.Encode())
		again, err := DecodeCheckpoint(stored)
		if err != nil || !bytes.Equal(testkit.Must(again.Encode()), stored) || !bytes.Equal(again.State, c.State) || again.Published != c.Published {
			t.Fatalf("%+v comes back as %+v: %v", c, again, err)
		}
	})
}
