package webhook

import (
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
	"github.com/zeebo/xxh3"

	"github.com/larchpoint/plimsoll/internal/deliver"
	"github.com/larchpoint/plimsoll/internal/deliver/redial"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/sys/release"
)

const (
	requestTimeout = 30 * time.Second
	replyBytes     = 64 << 10 // how much of a reply is read
	quotedRunes    = 200      // how much of a reply is shown

	cloudflareTimeout = 524         // a status
	shortestTimeout   = time.Second // of a gateway
)

// ParseURL checks a webhook's URL. Its errors never quote the URL, which may hold a token.
func ParseURL(text string) (*url.URL, error) {
	address, err := url.Parse(text)
	if err != nil || address.Hostname() == "" {
		return nil, errors.New("this is not a URL such as https://billing.example.com/plimsoll")
	}
	if address.Scheme == "http" && !link.IsLoopback(address.Host) {
		return nil, errors.New("http:// is only for loopback, since anyone on the path could read the bills: use https://")
	}
	return address, nil
}

// endpoint signs and posts requests.
type endpoint struct {
	address *url.URL
	signers []*standardwebhooks.Webhook
	client  *http.Client
	secrets []string // a reply that contains any of these is not shown
}

// newEndpoint takes one secret, or several separated by white space while a secret is being replaced.
func newEndpoint(address *url.URL, secrets string) (*endpoint, error) {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.MaxIdleConnsPerHost = lanes
	// A redirect would turn the POST into a GET, whose 200 would pass for a delivery.
	noRedirect := func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	e := &endpoint{address: address, secrets: secretsIn(address), client: &http.Client{Transport: redial.New(transport), Timeout: requestTimeout, CheckRedirect: noRedirect}}
	const recipe = `make one with: echo "whsec_$(openssl rand -base64 32)"`
	for i, secret := range strings.Fields(secrets) {
		key := strings.TrimPrefix(secret, "whsec_")
		signer, err := standardwebhooks.NewWebhook(secret)
		if err != nil || key == "" {
			return nil, fmt.Errorf("signing secret %d is not whsec_ followed by base64; %s", i+1, recipe)
		}
		e.signers = append(e.signers, signer)
		e.secrets = append(e.secrets, key)
	}
	if len(e.signers) == 0 {
		return nil, errors.New("a webhook needs a signing secret, in --secret-file or $PLIMSOLL_SECRET; " + recipe)
	}
	return e, nil
}

// secretsIn returns the parts of a URL that may be tokens, both as they are sent and decoded.
func secretsIn(address *url.URL) (secrets []string) {
	const shortestToken = 10 // so that a path such as /v1/events hides no reply
	if password, _ := address.User.Password(); password != "" {
		secrets = append(secrets, password, base64.StdEncoding.EncodeToString([]byte(address.User.Username()+":"+password)))
	}
	separates := func(r rune) bool { return strings.ContainsRune("/?&=", r) }
	for part := range strings.FieldsFuncSeq(address.User.Username()+address.RequestURI(), separates) {
		if len(part) < shortestToken {
			continue
		}
		secrets = append(secrets, part)
		if decoded, err := url.PathUnescape(part); err == nil {
			secrets = append(secrets, decoded)
		}
	}
	return secrets
}

// refusedError is a reply that blames the request's content.
type refusedError struct {
	error
	status int
}

// message is one batch of events. Its id is a hash of its body, so a retry has the same id, and no other batch has.
type message struct {
	id     string
	body   []byte
	events int
}

func newMessage(events [][]byte) message {
	body := fmt.Appendf(nil, "[%s]", bytes.Join(events, []byte(",")))
	return message{id: fmt.Sprintf("msg_%x", xxh3.Hash128(body).Bytes()), body: body, events: len(events)}
}

// post returns nil if the endpoint has taken the message.
func (e *endpoint) post(ctx context.Context, m message) error {
	request, err := e.signed(ctx, m)
	if err != nil {
		return err
	}
	began := time.Now()
	reply, err := e.client.Do(request)
	if err != nil {
		failure := fmt.Errorf("posting to %s: %w", e.address.Host, errors.Unwrap(err)) // the outer error quotes the URL
		if operation, ok := errors.AsType[*net.OpError](err); !ok || operation.Op != "dial" {
			failure = &timeoutError{failure} // a gateway may also just close the connection
		}
		return &deliver.BusyError{Err: failure}
	}
	defer reply.Body.Close()
	text, _ := io.ReadAll(io.LimitReader(reply.Body, replyBytes)) // only the status decides
	if reply.StatusCode/100 == 2 {
		return nil
	}
	failure := fmt.Errorf("%s answered %d %s%s", e.address.Host, reply.StatusCode, http.StatusText(reply.StatusCode), e.quote(string(text)))
	pause := retryAfter(reply.Header.Get("Retry-After"))
	switch reply.StatusCode {
	case http.StatusInternalServerError:
		if pause == 0 {
			failure = &crashError{failure}
		}
	case http.StatusBadGateway, http.StatusServiceUnavailable: // a prompt one is an outage or a limit on the rate, which more requests make worse
		if pause == 0 && time.Since(began) >= shortestTimeout {
			failure = &timeoutError{failure}
		}
	case http.StatusRequestTimeout, http.StatusGatewayTimeout, cloudflareTimeout:
		if pause == 0 {
			failure = &timeoutError{failure}
		}
	case http.StatusBadRequest, http.StatusRequestEntityTooLarge, http.StatusUnprocessableEntity:
		return &refusedError{error: failure, status: reply.StatusCode}
	case http.StatusGone:
		return deliver.Halt(fmt.Errorf("the webhook asks for no more requests: %w", failure))
	}
	return &deliver.BusyError{Err: failure, Pause: pause}
}

// signed makes the request for a message.
func (e *endpoint) signed(ctx context.Context, m message) (*http.Request, error) {
	now := time.Now()
	var signatures []string
	for _, signer := range e.signers {
		signature, err := signer.Sign(m.id, now, m.body)
		if err != nil {
			return nil, err
		}
		signatures = append(signatures, signature)
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, e.address.String(), bytes.NewReader(m.body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/cloudevents-batch+json")
	request.Header.Set("User-Agent", "plimsoll/"+release.Version())
	request.Header.Set(standardwebhooks.HeaderWebhookID, m.id)
	request.Header.Set(standardwebhooks.HeaderWebhookTimestamp, strconv.FormatInt(now.Unix(), 10))
	request.Header.Set(standardwebhooks.HeaderWebhookSignature, strings.Join(signatures, " "))
	return request, nil
}

// quote returns the start of a reply's body, to end an error with. Error pages often repeat the URL.
func (e *endpoint) quote(text string) string {
	for _, secret := range e.secrets {
		if strings.Contains(text, secret) {
			return " (the reply is not shown, as it may repeat a secret)"
		}
	}
	if text = strings.TrimSpace(text); text == "" {
		return ""
	}
	return fmt.Sprintf(": %.*q", quotedRunes, text)
}

// retryAfter reads the header in either of its forms. It returns 0 for anything else.
func retryAfter(header string) time.Duration {
	if seconds, err := strconv.ParseUint(header, 10, 32); err == nil {
		return time.Duration(seconds) * time.Second
	}
	if date, err := http.ParseTime(header); err == nil {
		return time.Until(date)
	}
	return 0
}
