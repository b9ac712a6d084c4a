package bucket

import (
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// S3 takes 10,000 parts, so an object can have 156 GiB. Some servers want them all of one size.
	partBytes   = 16 << 20
	partsAtOnce = 4
	abortLimit  = 5 * time.Second
)

// upload is an object on its way to S3. One that outgrows a part is sent in parts, as it is written.
type upload struct {
	ctx    context.Context
	bucket *s3Bucket
	key    string
	buffer []byte

	id      string // of the multipart upload, once there is one
	parts   []*part
	sending *errgroup.Group
	sendCtx context.Context // ends when a part fails
}

func newUpload(ctx context.Context, b *s3Bucket, key string) *upload {
	u := &upload{ctx: ctx, bucket: b, key: key}
	u.sending, u.sendCtx = errgroup.WithContext(ctx)
	u.sending.SetLimit(partsAtOnce)
	return u
}

func (u *upload) Write(p []byte) (written int, _ error) {
	for written < len(p) {
		if len(u.buffer) == partBytes {
			if err := u.sendPart(); err != nil {
				return written, err
			}
			u.buffer = make([]byte, 0, partBytes)
		}
		n := min(len(p)-written, partBytes-len(u.buffer))
		u.buffer = append(u.buffer, p[written:written+n]...)
		written += n
	}
	return written, nil
}

type part struct {
	PartNumber int
	ETag       string
}

// sendPart starts to send the buffer.
func (u *upload) sendPart() error {
	if u.id == "" {
		var created struct {
			ID string `xml:"UploadId"`
		}
		if _, err := u.bucket.do(u.ctx, request{method: http.MethodPost, key: u.key, query: url.Values{"uploads": {""}}, result: &created}); err != nil {
			return err
		}
		if u.id = created.ID; u.id == "" {
			return errors.New("the server began no multipart upload")
		}
	}
	p := &part{PartNumber: len(u.parts) + 1}
	u.parts = append(u.parts, p)
	put := request{method: http.MethodPut, key: u.key, query: url.Values{"uploadId": {u.id}, "partNumber": {strconv.Itoa(p.PartNumber)}}, body: u.buffer}
	u.sending.Go(func() error {
		sent, err := u.bucket.do(u.sendCtx, put)
		p.ETag = sent.etag
		return err
	})
	return context.Cause(u.sendCtx)
}

// finish makes the object appear, unless writing it has failed.
func (u *upload) finish(err error) error {
	if err == nil && u.id != "" {
		err = u.sendPart()
	}
	partsErr := u.sending.Wait() // also after a failure, so that no part is sent after the upload is aborted
	err = cmp.Or(err, partsErr)
	switch {
	case err != nil:
	case u.id == "":
		_, err = u.bucket.do(u.ctx, request{method: http.MethodPut, key: u.key, body: u.buffer})
	default:
		err = u.complete()
	}
	if err != nil && u.id != "" {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(u.ctx), abortLimit)
		defer cancel()
		// This only frees space. The bucket's lifecycle rule takes what is left.
		_, _ = u.bucket.do(ctx, request{method: http.MethodDelete, key: u.key, query: url.Values{"uploadId": {u.id}}})
	}
	return err
}

func (u *upload) complete() error {
	body, err := xml.Marshal(struct {
		XMLName xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ CompleteMultipartUpload"`
		Part    []*part
	}{Part: u.parts})
	if err != nil {
		return err
	}
	var completed struct {
		XMLName xml.Name `xml:"CompleteMultipartUploadResult"`
	}
	_, err = u.bucket.do(u.ctx, request{method: http.MethodPost, key: u.key, query: url.Values{"uploadId": {u.id}}, body: body, result: &completed})
	return err
}
