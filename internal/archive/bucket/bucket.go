// Package bucket keeps whole objects under names, in a directory or in S3.
package bucket

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"strings"
	"time"
)

// Bucket is a set of objects. Keys have slashes between their parts. An object that is missing
// gives fs.ErrNotExist. All methods are safe for concurrent use, also by several processes.
type Bucket interface {
	// List returns the objects whose keys start with prefix, in order.
	List(ctx context.Context, prefix string) ([]Object, error)
	// Put stores what write produces, durably and all or nothing, in place of any object of that key.
	Put(ctx context.Context, key string, write func(io.Writer) error) error
	// Get returns a whole object.
	Get(ctx context.Context, key string) ([]byte, error)
	// ReadAt fills p from an offset of an object.
	ReadAt(ctx context.Context, key string, p []byte, offset int64) error
	// Delete succeeds if there is no such object.
	Delete(ctx context.Context, key string) error
}

// ErrUnavailable says that a server gave no answer, or one that may be different later.
var ErrUnavailable = errors.New("the bucket is unavailable")

// Object is an entry of a list.
type Object struct {
	Key  string
	Size int64
}

// Options say where a bucket is.
type Options struct {
	URL string // file:///DIR or s3://BUCKET/PREFIX
	// The rest are for S3.
	Endpoint string
	Insecure bool          // allows an http:// endpoint that is not on loopback
	Timeout  time.Duration // how long a connection may be silent
	Getenv   func(name string) string
}

// Open checks the options. It reads and writes nothing.
func Open(o Options) (Bucket, error) {
	scheme, rest, _ := strings.Cut(o.URL, "://")
	switch {
	case scheme == "s3":
		name, prefix, _ := strings.Cut(rest, "/") // as the AWS command line reads it: nothing is escaped
		return openS3(name, prefix, o)
	case scheme == "file" && strings.HasPrefix(rest, "/"):
		dir, err := LocalDir(o.URL)
		return directory(dir), err
	}
	return nil, fmt.Errorf("%q is neither file:///DIR, with three slashes, nor s3://BUCKET/PREFIX", o.URL)
}

// LocalDir returns the directory that a file:// URL names, or "" for any other URL.
func LocalDir(address string) (string, error) {
	path, isFile := strings.CutPrefix(address, "file://")
	if !isFile {
		return "", nil
	}
	return url.PathUnescape(path)
}

// PutBytes is Put for what is already in memory.
func PutBytes(ctx context.Context, b Bucket, key string, data []byte) error {
	return b.Put(ctx, key, func(w io.Writer) error {
		_, err := w.Write(data)
		return err
	})
}
