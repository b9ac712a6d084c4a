package agent

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/agent/decode"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// upload is a request that the test sends by hand.
type upload struct {
	net.Conn
	t testing.TB
}

func (r *rig) begin(header string) upload {
	conn := testkit.Must(net.Dial("unix", filepath.Join(r.cfg.Dir, SocketName)))
	r.Cleanup(func() { _ = conn.Close() })
	testkit.Must(fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: h\r\n%s\r\n\r\n", events, header))
	return upload{conn, r}
}

const chunked = "Transfer-Encoding: chunked"

func (u upload) chunk(text string) { testkit.Must(fmt.Fprintf(u, "%x\r\n%s\r\n", len(text), text)) }

// wantStatus reads a whole reply, long before the 30 s at which the server gives up on a body.
func (u upload) wantStatus(want int) {
	u.t.Helper()
	testkit.OK(u.SetReadDeadline(time.Now().Add(15 * time.Second)))
	resp, err := http.ReadResponse(bufio.NewReader(u), nil)
	testkit.Check(u.t, err)
	defer resp.Body.Close()
	if text, err := io.ReadAll(resp.Body); err != nil || resp.StatusCode != want {
		u.t.Fatalf("got %s, %.200s and %v, want %d", resp.Status, text, err, want)
	}
}

func TestAStalledUploadKeepsNoOtherBatchOut(t *testing.T) {
	testkit.Slow(t)
	r := start(t, configFor(t, startCell(t, "")), "/readyz")
	batch := strings.Repeat(renew, 600_000/len(renew)) // more than the socket buffers, so it has been read

	short := r.begin(chunked)
	short.chunk(batch)
	r.save(batch)
	short.chunk("")
	short.wantStatus(http.StatusOK)

	long := r.begin(chunked)
	long.chunk(batch + batch + batch)
	r.save(batch)
	long.wantStatus(http.StatusServiceUnavailable)

	sized := r.begin(fmt.Sprint("Content-Length: ", decode.MaxRequestBytes))
	testkit.Must(io.WriteString(sized, batch))
	r.save(batch)
	sized.wantStatus(http.StatusServiceUnavailable)

	if got, want := int(r.status().SavedSeq), 4*len(batch)/len(renew); got != want {
		t.Fatalf("%d events were saved, want %d", got, want)
	}
}

func TestABodyThatNeverEndsIsRefusedAtOnce(t *testing.T) {
	r := start(t, configFor(t, startCell(t, "")), "/readyz")
	r.begin(fmt.Sprint("Content-Length: ", decode.MaxRequestBytes+1)).wantStatus(http.StatusRequestEntityTooLarge)

	long := r.begin(chunked)
	long.chunk(strings.Repeat(renew+strings.Repeat(" ", 1000), decode.MaxRequestBytes/1000))
	long.wantStatus(http.StatusRequestEntityTooLarge)

	wrong := r.begin(chunked)
	wrong.chunk(`{"colour":1}` + strings.Repeat(" ", 100_000))
	wrong.wantStatus(http.StatusBadRequest)
}

func gzipped(text string) string {
	var out bytes.Buffer
	w := gzip.NewWriter(&out)
	testkit.Must(io.WriteString(w, text))
	testkit.OK(w.Close())
	return out.String()
}

func TestAGzipBodyIsLimitedAfterDecoding(t *testing.T) {
	testkit.Slow(t)
	r := start(t, configFor(t, startCell(t, "")), "/readyz")
	const encoding = "Content-Encoding"
	var counts Counts
	body := gzipped(strings.Repeat(renew, 50_000))
	testkit.Check(t, r.call("POST", events, strings.NewReader(body), &counts, encoding, "gzip", "Prefer", "wait=5, return=minimal"))
	r.refuses(cell.TooLarge, "split it", events, gzipped(strings.Repeat(renew+strings.Repeat(" ", 1000), decode.MaxRequestBytes/1000)), encoding, "gzip")
	r.refuses(cell.Invalid, "did not arrive whole", events, body[:len(body)-4], encoding, "gzip")
	r.refuses(cell.Invalid, "not gzip", events, renew, encoding, "gzip")
	r.begin("Content-Length: 0\r\nContent-Encoding: br").wantStatus(http.StatusUnsupportedMediaType)
	if saved := r.status().SavedSeq; counts.Saved != 50_000 || saved != 50_000 {
		t.Fatalf("the reply counts %+v, and %d events were saved", counts, saved)
	}
}

func TestAHealthCheckNeedsNoHostHeader(t *testing.T) {
	cfg := configFor(t, startCell(t, ""))
	cfg.MetricsListen = testkit.FreeAddr(testkit.OwnIP())
	start(t, cfg, "/readyz")
	conn := testkit.Must(net.Dial("tcp", cfg.MetricsListen))
	defer conn.Close()
	testkit.Must(io.WriteString(conn, "GET /readyz HTTP/1.0\r\n\r\n"))
	upload{conn, t}.wantStatus(http.StatusOK)
}

func TestEventsAsOtherProgramsWriteThem(t *testing.T) {
	r := start(t, configFor(t, startCell(t, "")), "/readyz")
	first := r.save(withField(`"id":"a","time":"` + anHourAgo.String() + `"`))
	again := r.save(withField(`"id":"a","labels":{"zone":null},"time":"` + anHourAgo.Std().Format("2006-01-02T15:04:05-0700") + `"`))
	if first[0].Duplicate = true; again[0] != first[0] {
		t.Fatalf("the same event gives %+v, then %+v", first, again)
	}
	for _, size := range []string{"vcpu_milli", "memory_mib", "lease_ms"} {
		r.refuses(cell.Invalid, size+`" is -2000, and must not be negative`, events, withField(`"values":{"`+size+`":-2000}`))
	}
	r.refuses(cell.Invalid, "event 2", events, renew+withField(`"time":"1970-01-21T19:45:41Z"`))

	const cloudEvent = `{"specversion":"1.0","source":"/d%d","id":"%[1]d","type":"claim","subject":"t","data":{"id":"sb-1","sandbox":"sb-1"}}`
	for i := range 3 {
		testkit.Check(t, r.call("POST", events, strings.NewReader(fmt.Sprintf(cloudEvent, i)), nil, "Content-Type", "application/cloudevents+json"))
	}
	if saved := r.status().SavedSeq; saved != 4 {
		t.Fatalf("three CloudEvents with one id in their data made %d events", saved-1)
	}
}
