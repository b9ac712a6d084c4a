package bucket

import (
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
)

// s3Bucket is a prefix of a bucket. It asks for no conditional write, as servers differ on those.
type s3Bucket struct {
	name   string
	prefix string // empty, or ends in a slash
	base   string // the bucket's URL, with no slash at its end

	client      *http.Client
	signer      *v4.Signer
	region      string
	credentials aws.Credentials
}

// openS3 takes credentials from variables alone, so it never asks a file or another host for them.
func openS3(name, prefix string, o Options) (*s3Bucket, error) {
	b := &s3Bucket{name: name, signer: v4.NewSigner(), region: cmp.Or(o.Getenv("AWS_REGION"), o.Getenv("AWS_DEFAULT_REGION"), "us-east-1")}
	b.credentials = aws.Credentials{
		AccessKeyID: o.Getenv("AWS_ACCESS_KEY_ID"), SecretAccessKey: o.Getenv("AWS_SECRET_ACCESS_KEY"), SessionToken: o.Getenv("AWS_SESSION_TOKEN"),
	}
	switch {
	case name == "" || url.QueryEscape(name) != name:
		return nil, fmt.Errorf("%q names no bucket", o.URL)
	case !b.credentials.HasKeys():
		return nil, errors.New("S3 needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY; no profile or instance role is used")
	}
	if prefix = strings.Trim(prefix, "/"); prefix != "" {
		b.prefix = prefix + "/"
	}
	switch endpoint := cmp.Or(o.Endpoint, o.Getenv("AWS_ENDPOINT_URL_S3"), o.Getenv("AWS_ENDPOINT_URL")); {
	case endpoint != "":
		if err := checkEndpoint(endpoint, o.Insecure); err != nil {
			return nil, err
		}
		b.base = strings.TrimSuffix(endpoint, "/") + "/" + name
	case strings.Contains(name, "."): // Amazon's certificate does not cover such a host
		b.base = "https://s3." + b.region + ".amazonaws.com/" + name
	default:
		b.base = "https://" + name + ".s3." + b.region + ".amazonaws.com"
	}
	b.client = &http.Client{
		Transport:     newTransport(o.Timeout),
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }, // a signature is for one host
	}
	return b, nil
}

func checkEndpoint(endpoint string, insecure bool) error {
	u, err := url.Parse(endpoint)
	if err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
		return fmt.Errorf("the endpoint %q must start with https:// or http://", endpoint)
	}
	if loopback := u.Hostname() == "localhost" || net.ParseIP(u.Hostname()).IsLoopback(); u.Scheme == "http" && !loopback && !insecure {
		return fmt.Errorf("the endpoint %s has no TLS and is not on loopback: use https://, or give --insecure", endpoint)
	}
	return nil
}

func (b *s3Bucket) List(ctx context.Context, prefix string) (objects []Object, _ error) {
	query := url.Values{"list-type": {"2"}, "prefix": {b.prefix + prefix}}
	for {
		var page struct {
			XMLName               xml.Name `xml:"ListBucketResult"`
			Contents              []Object
			IsTruncated           bool
			NextContinuationToken string
		}
		if _, err := b.do(ctx, request{method: http.MethodGet, query: query, result: &page}); err != nil {
			return nil, err
		}
		for _, o := range page.Contents {
			objects = append(objects, Object{strings.TrimPrefix(o.Key, b.prefix), o.Size})
		}
		if !page.IsTruncated {
			return objects, nil
		}
		if page.NextContinuationToken == "" {
			return nil, errors.New("the server cut a list short and gave no way to go on: it must have ListObjectsV2")
		}
		query.Set("continuation-token", page.NextContinuationToken)
	}
}

func (b *s3Bucket) Put(ctx context.Context, key string, write func(io.Writer) error) error {
	u := newUpload(ctx, b, b.prefix+key)
	return u.finish(write(u))
}

func (b *s3Bucket) Get(ctx context.Context, key string) ([]byte, error) {
	answer, err := b.do(ctx, request{method: http.MethodGet, key: b.prefix + key})
	return answer.body, err
}

func (b *s3Bucket) ReadAt(ctx context.Context, key string, p []byte, offset int64) error {
	span := fmt.Sprintf("bytes=%d-%d", offset, offset+int64(len(p))-1)
	answer, err := b.do(ctx, request{method: http.MethodGet, key: b.prefix + key, span: span})
	if err == nil && len(answer.body) != len(p) {
		return fmt.Errorf("the server gave %d bytes for %s", len(answer.body), span)
	}
	copy(p, answer.body)
	return err
}

func (b *s3Bucket) Delete(ctx context.Context, key string) error {
	_, err := b.do(ctx, request{method: http.MethodDelete, key: b.prefix + key})
	return ignoreMissing(err)
}
