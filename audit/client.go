package main

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"
)

// client speaks JSON to replicas, or to one agent.
type client struct {
	http   http.Client
	scheme string
	dials  atomic.Int64
}

// newClient uses mutual TLS if tlsDir is set, and sends everything to socket if that is.
func newClient(tlsDir, socket string, timeout time.Duration) (*client, error) {
	c := &client{scheme: "http://"}
	transport := &http.Transport{MaxIdleConnsPerHost: 8}
	transport.DialContext = func(ctx context.Context, network, addr string) (net.Conn, error) {
		c.dials.Add(1)
		if socket != "" {
			network, addr = "unix", socket
		}
		return new(net.Dialer).DialContext(ctx, network, addr)
	}
	c.http = http.Client{Transport: transport, Timeout: timeout}
	if tlsDir == "" {
		return c, nil
	}
	// The files are read for each connection, since a run may replace them.
	c.scheme = "https://"
	transport.DialTLSContext = func(ctx context.Context, network, addr string) (net.Conn, error) {
		config, err := loadTLS(tlsDir)
		if err != nil {
			return nil, err
		}
		return (&tls.Dialer{Config: config}).DialContext(ctx, network, addr)
	}
	_, err := loadTLS(tlsDir)
	return c, err
}

func loadTLS(dir string) (*tls.Config, error) {
	cert, err := tls.LoadX509KeyPair(filepath.Join(dir, "cert.pem"), filepath.Join(dir, "key.pem"))
	if err != nil {
		return nil, err
	}
	ca, err := os.ReadFile(filepath.Join(dir, "ca.pem"))
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(ca)
	return &tls.Config{Certificates: []tls.Certificate{cert}, RootCAs: roots}, nil
}

type refusal struct {
	Status        int
	Code, Message string
}

func (r *refusal) Error() string { return fmt.Sprintf("%d %s: %s", r.Status, r.Code, r.Message) }

// statusOf gives the HTTP status behind the result of a call, or 0 if no whole reply came.
func statusOf(err error) int {
	if r, ok := errors.AsType[*refusal](err); ok {
		return r.Status
	} else if err != nil {
		return 0
	}
	return http.StatusOK
}

func lacksGrant(err error) bool {
	r, ok := errors.AsType[*refusal](err)
	return ok && r.Code == "no_grant"
}

func isTooOld(err error) bool {
	r, ok := errors.AsType[*refusal](err)
	return ok && r.Status == http.StatusBadRequest && strings.Contains(r.Message, "too old to tell from a retry")
}

// call makes a GET, or a POST if there is a body.
func (c *client) call(ctx context.Context, addr, path string, body, reply any) error {
	if body == nil {
		return c.send(ctx, http.MethodGet, addr, path, nil, reply)
	}
	return c.send(ctx, http.MethodPost, addr, path, body, reply)
}

// encoded is a body that is sent as it is, with headers of its own.
type encoded struct {
	text   []byte
	header http.Header
}

func (c *client) send(ctx context.Context, method, addr, path string, body, reply any) (err error) {
	content, ready := body.(encoded)
	if !ready && body != nil {
		if content.text, err = json.Marshal(body); err != nil {
			return err
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, c.scheme+addr+path, bytes.NewReader(content.text))
	if err != nil {
		return err
	}
	maps.Copy(request.Header, content.header)
	response, err := c.http.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	if response.StatusCode == http.StatusOK {
		if reply == nil {
			return nil
		}
		return json.Unmarshal(text, reply)
	}
	failure := struct{ Error refusal }{refusal{Status: response.StatusCode}}
	if json.Unmarshal(text, &failure) != nil {
		failure.Error.Message = string(text)
	}
	return &failure.Error
}

// rest waits for d, and reports whether ctx is still alive.
func rest(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}
