package collect

import (
	"bytes"
	"compress/gzip"
	"testing"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

const sampleBook = `{"format": 1, "tracker": "cgroup", "boot_id": "b", "sandboxes": {"key": {"name": {"tenant": "acme", "sandbox": "web/1"},
	"running": true, "confirmed": 1, "counter": 9, "metered": 9,
	"history": [{"tenant": "acme", "sandbox": "web/1", "step": "start", "at": "2027-01-01T00:00:00Z", "uptime": {"boot_id": "b", "elapsed_ns": 5}}]}}}`

func packed(text string) []byte {
	var out bytes.Buffer
	packer := gzip.NewWriter(&out)
	testkit.Must(packer.Write([]byte(text)))
	testkit.OK(packer.Close())
	return out.Bytes()
}

func TestDamageNeverChangesACounter(t *testing.T) {
	whole := packed(sampleBook)
	testkit.Must(decodeBook(whole))
	for bit := range 8 * len(whole) {
		damaged := bytes.Clone(whole)
		damaged[bit/8] ^= 1 << (bit % 8)
		if b, err := decodeBook(damaged); err == nil && (b.Sandboxes["key"] == nil || b.Sandboxes["key"].Metered != 9) {
			t.Fatalf("bit %d is not noticed", bit)
		}
		if _, err := decodeBook(whole[:bit/8]); err == nil {
			t.Fatalf("the first %d bytes pass for a book", bit/8)
		}
	}
}

func FuzzBook(f *testing.F) {
	f.Add(sampleBook)
	f.Add(`{"format": 1, "sandboxes": null}`)
	f.Fuzz(func(t *testing.T, text string) {
		b, err := decodeBook(packed(text))
		if err != nil {
			return
		}
		b.Sandbox("another")
		for _, s := range b.Sandboxes {
			s.trim()
		}
		if data, err := new(encoder).encode(b); err == nil {
			testkit.Must(decodeBook(data))
		}
	})
}
