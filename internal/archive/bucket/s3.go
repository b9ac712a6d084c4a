package bucket

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/url"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/ratelimit"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

// s3Bucket is a prefix of a bucket. It asks for no conditional write, as servers differ on those.
type s3Bucket struct {
	client *s3.Client
	name   string
	prefix string // empty, or ends in a slash
}

// openS3 takes credentials from variables alone, so it never asks a file or another host for them.
func openS3(name, prefix string, o Options) (*s3Bucket, error) {
	credentials := aws.Credentials{
		AccessKeyID: o.Getenv("AWS_ACCESS_KEY_ID"), SecretAccessKey: o.Getenv("AWS_SECRET_ACCESS_KEY"), SessionToken: o.Getenv("AWS_SESSION_TOKEN"),
	}
	switch {
	case name == "":
		return nil, fmt.Errorf("%q names no bucket", o.URL)
	case !credentials.HasKeys():
		return nil, errors.New("S3 needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY; no profile or instance role is used")
	}
	options := s3.Options{
		Region:      cmp.Or(o.Getenv("AWS_REGION"), o.Getenv("AWS_DEFAULT_REGION"), "us-east-1"),
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) { return credentials, nil }),
		HTTPClient:  awshttp.NewBuildableClient().WithTimeout(o.Timeout),
		// The default stops retrying after many failures, until many requests have succeeded.
		Retryer: retry.NewStandard(func(r *retry.StandardOptions) { r.RateLimiter = ratelimit.None }),
		// Some servers refuse the newer checksums. Every upload has Content-MD5, which all of them check.
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenRequired,
		ResponseChecksumValidation: aws.ResponseChecksumValidationWhenRequired,
	}
	if endpoint := cmp.Or(o.Endpoint, o.Getenv("AWS_ENDPOINT_URL_S3"), o.Getenv("AWS_ENDPOINT_URL")); endpoint != "" {
		if err := checkEndpoint(endpoint, o.Insecure); err != nil {
			return nil, err
		}
		options.BaseEndpoint, options.UsePathStyle = &endpoint, true
	}
	if prefix = strings.Trim(prefix, "/"); prefix != "" {
		prefix += "/"
	}
	return &s3Bucket{s3.New(options), name, prefix}, nil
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

// explain names the object in an error.
func (b *s3Bucket) explain(key string, err error) error {
	if _, missing := errors.AsType[*types.NoSuchKey](err); missing {
		err = fs.ErrNotExist
	}
	if err != nil {
		return fmt.Errorf("s3://%s/%s%s: %w", b.name, b.prefix, key, err)
	}
	return nil
}

func (b *s3Bucket) List(ctx context.Context, prefix string) (objects []Object, _ error) {
	pages := s3.NewListObjectsV2Paginator(b.client, &s3.ListObjectsV2Input{Bucket: &b.name, Prefix: new(b.prefix + prefix)})
	for pages.HasMorePages() {
		page, err := pages.NextPage(ctx)
		if err != nil {
			return nil, b.explain(prefix, err)
		}
		for _, o := range page.Contents {
			objects = append(objects, Object{strings.TrimPrefix(aws.ToString(o.Key), b.prefix), aws.ToInt64(o.Size)})
		}
	}
	return objects, nil
}

func (b *s3Bucket) Put(ctx context.Context, key string, write func(io.Writer) error) error {
	u := newUpload(ctx, b, b.prefix+key)
	return b.explain(key, u.finish(write(u)))
}

func (b *s3Bucket) Get(ctx context.Context, key string) (data []byte, err error) {
	err = b.read(ctx, key, nil, func(body io.Reader) (err error) {
		data, err = io.ReadAll(body)
		return err
	})
	return data, err
}

func (b *s3Bucket) ReadAt(ctx context.Context, key string, p []byte, offset int64) error {
	return b.read(ctx, key, new(fmt.Sprintf("bytes=%d-%d", offset, offset+int64(len(p))-1)), func(body io.Reader) error {
		_, err := io.ReadFull(body, p)
		return err
	})
}

// read tries again if a reply breaks off. The library does so only until the body begins.
func (b *s3Bucket) read(ctx context.Context, key string, span *string, take func(body io.Reader) error) (err error) {
	for range retry.DefaultMaxAttempts {
		var reply *s3.GetObjectOutput
		if reply, err = b.client.GetObject(ctx, &s3.GetObjectInput{Bucket: &b.name, Key: new(b.prefix + key), Range: span}); err != nil {
			break
		}
		if err = cmp.Or(take(reply.Body), reply.Body.Close()); err == nil {
			break
		}
	}
	return b.explain(key, err)
}

func (b *s3Bucket) Delete(ctx context.Context, key string) error {
	_, err := b.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &b.name, Key: new(b.prefix + key)})
	return ignoreMissing(b.explain(key, err))
}
