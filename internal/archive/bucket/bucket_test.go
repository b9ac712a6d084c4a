package bucket

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/testing/s3test"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func getenv(name string) string { return s3test.Env[name] }

func openServer(s *s3test.Server, prefix string) Bucket {
	return testkit.Must(Open(Options{URL: "s3://" + s3test.Bucket + prefix, Endpoint: s.Endpoint, Timeout: time.Minute, Getenv: getenv}))
}

func noise(n int) []byte {
	data := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

func TestADirectoryAndS3BehaveAlike(t *testing.T) {
	t.Parallel()
	t.Run("file", func(t *testing.T) {
		behaves(t, testkit.Must(Open(Options{URL: "file://" + t.TempDir() + "/new%20dir"})))
	})
	t.Run("s3", func(t *testing.T) { behaves(t, openServer(s3test.Start(t), "/a prefix/")) })
}

func behaves(t *testing.T, b Bucket) {
	ctx := t.Context()
	if found, err := b.List(ctx, "cell=a/"); len(found) > 0 || err != nil {
		t.Fatal(found, err)
	}
	if _, err := b.Get(ctx, "none"); !errors.Is(err, fs.ErrNotExist) {
		t.Fatal(err)
	}
	var want []Object
	for i, size := range []int{0, 1, partBytes, partBytes + 1} {
		key, data := fmt.Sprint("cell=a%2Fb/date=1/x-", i), noise(size)
		testkit.Check(t, PutBytes(ctx, b, key, data))
		want = append(want, Object{key, int64(size)})
		failure := errors.New("the writer failed")
		err := b.Put(ctx, key, func(w io.Writer) error {
			_, _ = w.Write(make([]byte, size+1))
			return failure
		})
		if !errors.Is(err, failure) || !bytes.Equal(testkit.Must(b.Get(ctx, key)), data) {
			t.Fatalf("a failed write of %d bytes gave %v, or changed the object", size, err)
		}
		if part := make([]byte, size/3); size > 1 {
			if err := b.ReadAt(ctx, key, part, 7); err != nil || !bytes.Equal(part, data[7:7+len(part)]) {
				t.Fatal("a part differs", err)
			}
		}
	}
	testkit.Check(t, PutBytes(ctx, b, "cell=a%2Fb/date=1/y", nil))
	testkit.Check(t, PutBytes(ctx, b, "cell=a%2Fbc/date=1/x-", nil))
	for range 2 {
		testkit.Check(t, b.Delete(ctx, want[0].Key))
	}
	if got := testkit.Must(b.List(ctx, "cell=a%2Fb/date=1/x-")); !slices.Equal(got, want[1:]) {
		t.Fatal(got)
	}
	if got := testkit.Must(b.List(ctx, "cell=a%2Fb/")); len(got) != len(want) {
		t.Fatal(got)
	}
}

func TestAListGoesPastItsFirstPage(t *testing.T) {
	t.Parallel()
	b := openServer(s3test.Start(t), "")
	const objects = 1010
	for i := range objects {
		testkit.Check(t, PutBytes(t.Context(), b, fmt.Sprintf("k/%04d", i), nil))
	}
	if got := testkit.Must(b.List(t.Context(), "k/")); len(got) != objects || got[objects-1].Key != "k/1009" {
		t.Fatal(len(got))
	}
}

// A write in parts takes four requests, and a read one more.
func TestAnAnswerThatBreaksOffGivesAWholeObjectOrAnError(t *testing.T) {
	t.Parallel()
	server, data := s3test.Start(t), noise(partBytes+100)
	b := openServer(server, "")
	for broken := range int32(5) {
		var requests atomic.Int32
		server.Inject(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
			if requests.Add(1) == broken+1 {
				s3test.BreakOff(w, r, next)
			}
			next.ServeHTTP(w, r)
		})
		key := fmt.Sprint(broken)
		putErr := PutBytes(t.Context(), b, key, data)
		got, err := b.Get(t.Context(), key)
		if absent := putErr != nil && errors.Is(err, fs.ErrNotExist); !absent && (err != nil || !bytes.Equal(got, data)) || requests.Load() <= broken {
			t.Fatalf("request %d of %d broke: the write gave %v, and the read %d bytes and %v", broken, requests.Load(), putErr, len(got), err)
		}
	}
}

func TestADirectoryLosesWhatADeadWriterLeft(t *testing.T) {
	dir := t.TempDir()
	b, left := directory(dir), filepath.Join(dir, partialDir, "left")
	testkit.Check(t, PutBytes(t.Context(), b, "a", nil))
	testkit.Check(t, os.WriteFile(left, nil, 0o600))
	for _, age := range []time.Duration{abandonedAfter / 2, 2 * abandonedAfter} {
		testkit.Check(t, os.Chtimes(left, time.Time{}, time.Now().Add(-age)))
		testkit.Check(t, PutBytes(t.Context(), b, "a", nil))
		if _, err := os.Stat(left); (err != nil) != (age > abandonedAfter) {
			t.Fatalf("after %v: %v", age, err)
		}
	}
}

func TestAPlaceThatCannotBeUsedIsRefusedByName(t *testing.T) {
	for words, o := range map[string]Options{
		"three slashes":     {URL: "file://archive"},
		"neither":           {URL: "/mnt/archive"},
		"names no bucket":   {URL: "s3:///prefix", Getenv: getenv},
		"AWS_ACCESS_KEY_ID": {URL: "s3://b", Getenv: func(string) string { return "" }},
		"must start with":   {URL: "s3://b", Endpoint: "localhost:9000", Getenv: getenv},
		"--insecure":        {URL: "s3://b", Endpoint: "http://s3.example", Getenv: getenv},
	} {
		if _, err := Open(o); err == nil || !strings.Contains(err.Error(), words) {
			t.Errorf("%s: %v, want %q", o.URL, err, words)
		}
	}
}

func TestAnUploadThatFailsUnderAStatusOf200IsAnError(t *testing.T) {
	t.Parallel()
	server := s3test.Start(t)
	server.Inject(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		if r.Method == http.MethodPost && r.URL.Query().Has("uploadId") {
			fmt.Fprint(w, `<?xml version="1.0" encoding="UTF-8"?>`+"\n  <Error><Code>InternalError</Code></Error>")
			return
		}
		next.ServeHTTP(w, r)
	})
	if err := PutBytes(t.Context(), openServer(server, ""), "k", make([]byte, partBytes+1)); err == nil || !strings.Contains(err.Error(), "InternalError") {
		t.Fatal(err)
	}
}

func TestAMissingBucketIsNotAMissingObject(t *testing.T) {
	t.Parallel()
	_, err := openServer(s3test.Start(t), "-misspelt").Get(t.Context(), "k")
	if err == nil || errors.Is(err, fs.ErrNotExist) || !strings.Contains(err.Error(), "NoSuchBucket") {
		t.Fatal(err)
	}
}

// answering returns a bucket whose server gives every request to answer.
func answering(t *testing.T, answer func(http.ResponseWriter)) Bucket {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { answer(w) }))
	t.Cleanup(server.Close)
	return testkit.Must(Open(Options{URL: "s3://b", Endpoint: server.URL, Timeout: time.Minute, Getenv: getenv}))
}

// A server that has only the first version of the call gives its first page again and again.
func TestAListThatCannotGoOnIsAnError(t *testing.T) {
	var requests atomic.Int32
	b := answering(t, func(w http.ResponseWriter) {
		fmt.Fprintf(w, "<ListBucketResult><IsTruncated>%t</IsTruncated><Contents><Key>k</Key></Contents></ListBucketResult>", requests.Add(1) < 100)
	})
	if found, err := b.List(t.Context(), ""); err == nil {
		t.Fatalf("it listed one object %d times", len(found))
	}
}

func TestABucketInAnotherRegionIsRefusedWithItsRegion(t *testing.T) {
	b := answering(t, func(w http.ResponseWriter) {
		w.Header().Set("X-Amz-Bucket-Region", "eu-west-1")
		w.WriteHeader(http.StatusMovedPermanently)
		fmt.Fprint(w, "<Error><Code>PermanentRedirect</Code></Error>")
	})
	if _, err := b.Get(t.Context(), "k"); err == nil || !strings.Contains(err.Error(), "AWS_REGION=eu-west-1") {
		t.Fatal(err)
	}
}
