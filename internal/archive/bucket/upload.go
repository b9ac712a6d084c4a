package bucket

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"encoding/base64"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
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

	id      *string // of the multipart upload, once there is one
	parts   []*types.CompletedPart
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

// sendPart starts to send the buffer.
func (u *upload) sendPart() error {
	client, data := u.bucket.client, u.buffer
	if u.id == nil {
		created, err := client.CreateMultipartUpload(u.ctx, &s3.CreateMultipartUploadInput{Bucket: &u.bucket.name, Key: &u.key})
		if err != nil {
			return err
		}
		u.id = created.UploadId
	}
	part := &types.CompletedPart{PartNumber: new(int32(len(u.parts) + 1))}
	u.parts = append(u.parts, part)
	u.sending.Go(func() error {
		sent, err := client.UploadPart(u.sendCtx, &s3.UploadPartInput{
			Bucket: &u.bucket.name, Key: &u.key, UploadId: u.id, PartNumber: part.PartNumber, Body: bytes.NewReader(data), ContentMD5: md5Of(data),
		})
		if err == nil {
			part.ETag = sent.ETag
		}
		return err
	})
	return context.Cause(u.sendCtx)
}

// finish makes the object appear, unless writing it has failed.
func (u *upload) finish(err error) error {
	client := u.bucket.client
	if err == nil && u.id != nil {
		err = u.sendPart()
	}
	err = cmp.Or(err, u.sending.Wait())
	switch {
	case err != nil:
	case u.id == nil:
		_, err = client.PutObject(u.ctx, &s3.PutObjectInput{Bucket: &u.bucket.name, Key: &u.key, Body: bytes.NewReader(u.buffer), ContentMD5: md5Of(u.buffer)})
	default:
		whole := new(types.CompletedMultipartUpload)
		for _, part := range u.parts {
			whole.Parts = append(whole.Parts, *part)
		}
		_, err = client.CompleteMultipartUpload(u.ctx, &s3.CompleteMultipartUploadInput{Bucket: &u.bucket.name, Key: &u.key, UploadId: u.id, MultipartUpload: whole})
	}
	if err != nil && u.id != nil {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(u.ctx), abortLimit)
		defer cancel()
		// This only frees space. The bucket's lifecycle rule takes what is left.
		_, _ = client.AbortMultipartUpload(ctx, &s3.AbortMultipartUploadInput{Bucket: &u.bucket.name, Key: &u.key, UploadId: u.id})
	}
	return err
}

func md5Of(data []byte) *string {
	sum := md5.Sum(data)
	return new(base64.StdEncoding.EncodeToString(sum[:]))
}
