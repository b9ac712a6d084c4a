package bucket

import (
	"bytes"
	"context"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"strings"
	"syscall"
	"time"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/smithy-go/encoding/httpbinding"

	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// A request is tried so often, with a pause that doubles from the first.
const tries, firstPause = 4, 200 * time.Millisecond

// request is one call of S3's REST API. The SDK only signs it: its whole client would add 2 MiB to
// every process of this binary, agents included.
type request struct {
	method string
	key    string // in the bucket, with the prefix; empty for the bucket itself
	query  url.Values
	span   string // the Range header, if any
	body   []byte
	result any // if set, the reply is XML for this
}

type reply struct {
	body []byte
	etag string
}

// refusal is an error that the server gave.
type refusal struct {
	XMLName       xml.Name `xml:"Error"`
	Code, Message string
	status        int
}

func (r *refusal) Error() string {
	return strings.TrimSpace(fmt.Sprintf("the server answered %d %s %s", r.status, r.Code, r.Message))
}

// Is gives a missing object and a full bucket the errors that a directory has. S3 has no code for a quota, so each server words its own.
func (r *refusal) Is(target error) bool {
	full := r.status == http.StatusInsufficientStorage || strings.Contains(strings.ToLower(r.Code+r.Message), "quota")
	return target == fs.ErrNotExist && r.Code == "NoSuchKey" || target == syscall.EDQUOT && full
}

func (r *refusal) isFinal() bool {
	passing := r.status == http.StatusOK || r.status == http.StatusRequestTimeout || r.status == http.StatusTooManyRequests || r.Code == "RequestTimeout"
	return !passing && r.status < http.StatusInternalServerError
}

// do tries a request until it has a whole answer or a final refusal.
func (b *s3Bucket) do(ctx context.Context, r request) (answer reply, err error) {
	for try := range tries {
		if try > 0 && !clock.Sleep(ctx, firstPause<<(try-1)) {
			break
		}
		answer, err = b.try(ctx, r)
		if refused, ok := errors.AsType[*refusal](err); err == nil || ok && refused.isFinal() {
			break
		}
		err = fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	if err != nil {
		return answer, fmt.Errorf("%s s3://%s/%s: %w", r.method, b.name, r.key, err)
	}
	return answer, nil
}

func (b *s3Bucket) try(ctx context.Context, r request) (reply, error) {
	signed, err := b.sign(ctx, r)
	if err != nil {
		return reply{}, err
	}
	response, err := b.client.Do(signed)
	if err != nil {
		return reply{}, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return reply{}, err
	}
	// The end of a multipart upload can fail after its status of 200 has been sent.
	refused, failed := &refusal{status: response.StatusCode}, response.StatusCode >= http.StatusMultipleChoices
	if (failed || r.result != nil) && xml.Unmarshal(body, refused) == nil || failed {
		if region := response.Header.Get("X-Amz-Bucket-Region"); region != "" && region != b.region {
			refused.Message += " (the bucket needs AWS_REGION=" + region + ")"
		}
		return reply{}, refused
	}
	if r.result != nil {
		err = xml.Unmarshal(body, r.result)
	}
	return reply{body, response.Header.Get("ETag")}, err
}

func (b *s3Bucket) sign(ctx context.Context, r request) (*http.Request, error) {
	target := b.base + "/" + httpbinding.EscapePath(r.key, false) + "?" + r.query.Encode()
	signed, err := http.NewRequestWithContext(ctx, r.method, strings.TrimSuffix(target, "?"), bytes.NewReader(r.body))
	if err != nil {
		return nil, err
	}
	if r.span != "" {
		signed.Header.Set("Range", r.span)
	}
	if r.method == http.MethodPut { // a bucket with Object Lock requires it
		sum := md5.Sum(r.body)
		signed.Header.Set("Content-MD5", base64.StdEncoding.EncodeToString(sum[:]))
	}
	sum := sha256.Sum256(r.body)
	hash := hex.EncodeToString(sum[:])
	signed.Header.Set("X-Amz-Content-Sha256", hash)
	escapedOnce := func(o *v4.SignerOptions) { o.DisableURIPathEscaping = true } // as S3 alone wants it
	return signed, b.signer.SignHTTP(ctx, b.credentials, signed, hash, "s3", b.region, time.Now(), escapedOnce)
}
