package report

import (
	"sync"
	"time"

	hdr "github.com/HdrHistogram/hdrhistogram-go"
)

// longest is the most that a histogram tells apart.
const longest = 24 * time.Hour

// Histogram holds durations to within 1%. It is safe for concurrent use.
type Histogram struct {
	mu     sync.Mutex
	micros *hdr.Histogram
}

// NewHistogram returns an empty histogram.
func NewHistogram() *Histogram { return &Histogram{micros: hdr.New(1, longest.Microseconds(), 2)} }

// Record counts d n times. A negative duration counts as zero.
func (h *Histogram) Record(d time.Duration, n int64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	_ = h.micros.RecordValues(min(max(d, 0), longest).Microseconds(), n) // fails only out of range
}

// Merge adds other, which may be nil, to h.
func (h *Histogram) Merge(other *Histogram) {
	if other == nil {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	other.mu.Lock()
	defer other.mu.Unlock()
	h.micros.Merge(other.micros)
}

// Percentile is zero for an empty histogram.
func (h *Histogram) Percentile(p float64) time.Duration {
	h.mu.Lock()
	defer h.mu.Unlock()
	return time.Duration(h.micros.ValueAtPercentile(p)) * time.Microsecond
}

// MarshalText writes HdrHistogram's compressed form.
func (h *Histogram) MarshalText() ([]byte, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.micros.Encode(hdr.V2CompressedEncodingCookieBase)
}

// UnmarshalText reads what MarshalText writes.
func (h *Histogram) UnmarshalText(text []byte) (err error) {
	h.micros, err = hdr.Decode(text)
	return err
}

// Latency is a histogram's summary, in milliseconds.
type Latency struct {
	Count int64   `json:"count"`
	P50   float64 `json:"p50"`
	P99   float64 `json:"p99"`
	Max   float64 `json:"max"`
}

func (h *Histogram) latency() Latency {
	return Latency{h.micros.TotalCount(), milliseconds(h.Percentile(50)), milliseconds(h.Percentile(99)), milliseconds(h.Percentile(100))}
}

func milliseconds(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }
