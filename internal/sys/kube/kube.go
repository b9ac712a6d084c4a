// Package kube makes the few requests that the Helm chart's jobs need of a Kubernetes API server.
package kube

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"time"
)

const (
	requestTimeout = 30 * time.Second
	maxErrorBytes  = 1 << 10
)

// ErrNotFound says that there is no such object.
var ErrNotFound = errors.New("not found")

// Client acts as a pod's service account, in that pod's namespace.
type Client struct {
	http         http.Client
	namespaceURL string
	tokenFile    string // which the kubelet replaces from time to time
}

// New returns a client of the API server at addr. accountDir has the account's files: ca.crt, namespace and token.
func New(addr, accountDir string) (*Client, error) {
	ca, caErr := os.ReadFile(filepath.Join(accountDir, "ca.crt"))
	namespace, namespaceErr := os.ReadFile(filepath.Join(accountDir, "namespace"))
	if err := cmp.Or(caErr, namespaceErr); err != nil {
		return nil, fmt.Errorf("the pod's service account: %w", err)
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(ca)
	return &Client{
		http:         http.Client{Timeout: requestTimeout, Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}},
		namespaceURL: fmt.Sprintf("https://%s/api/v1/namespaces/%s/", addr, namespace),
		tokenFile:    filepath.Join(accountDir, "token"),
	}, nil
}

// ConfigMap returns a ConfigMap's data.
func (c *Client) ConfigMap(ctx context.Context, name string) (map[string]string, error) {
	var found struct {
		Data map[string]string `json:"data"`
	}
	err := c.call(ctx, http.MethodGet, "configmaps/"+name, nil, &found)
	return found.Data, err
}

// CreateConfigMap makes an immutable ConfigMap. It fails if the name is taken.
func (c *Client) CreateConfigMap(ctx context.Context, name string, data map[string]string) error {
	object := map[string]any{"metadata": map[string]string{"name": name}, "immutable": true, "data": data}
	return c.call(ctx, http.MethodPost, "configmaps", object, new(struct{}))
}

// PatchSecret sets one key of a Secret that exists.
func (c *Client) PatchSecret(ctx context.Context, name, key string, value []byte) error {
	patch := map[string]any{"data": map[string][]byte{key: value}}
	return c.call(ctx, http.MethodPatch, "secrets/"+name, patch, new(struct{}))
}

func (c *Client) call(ctx context.Context, method, path string, in, out any) error {
	req, err := c.request(ctx, method, path, in)
	if err != nil {
		return err
	}
	reply, err := c.http.Do(req)
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	switch reply.StatusCode {
	case http.StatusOK, http.StatusCreated:
		return json.NewDecoder(reply.Body).Decode(out)
	case http.StatusNotFound:
		return fmt.Errorf("%s: %w", path, ErrNotFound)
	}
	text, _ := io.ReadAll(io.LimitReader(reply.Body, maxErrorBytes)) // the status is the error
	return fmt.Errorf("the Kubernetes API answers %s %s with %s: %s", method, path, reply.Status, text)
}

func (c *Client) request(ctx context.Context, method, path string, in any) (*http.Request, error) {
	token, err := os.ReadFile(c.tokenFile)
	if err != nil {
		return nil, err
	}
	var body bytes.Buffer
	if in != nil {
		if err := json.NewEncoder(&body).Encode(in); err != nil {
			return nil, err
		}
	}
	req, err := http.NewRequestWithContext(ctx, method, c.namespaceURL+path, &body)
	if err != nil {
		return nil, err
	}
	req.Header.Set("Authorization", "Bearer "+string(token))
	req.Header.Set("Content-Type", "application/json")
	if method == http.MethodPatch {
		req.Header.Set("Content-Type", "application/merge-patch+json")
	}
	return req, nil
}
