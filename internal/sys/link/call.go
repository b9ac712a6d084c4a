package link

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strconv"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/sys/httpapi"
)

// Client sends requests to the addresses that URL makes.
func (n *Net) Client() *http.Client { return n.client }

// URL is the address of a path, which may have a query, on a replica.
func (n *Net) URL(addr, path string) string { return n.scheme() + "://" + urlHost(addr) + path }

func (n *Net) scheme() string {
	if n.keys != nil {
		return "https"
	}
	return "http"
}

// Call sends in and reads the reply into out, both as JSON. Either may be nil. An out that is a
// *[]byte gets the reply as it is.
func (n *Net) Call(ctx context.Context, addr, method, path string, in, out any) error {
	_, err := n.call(ctx, addr, method, path, http.Header{}, in, out)
	return err
}

// call also returns the reply's header, if a reply came.
func (n *Net) call(ctx context.Context, addr, method, path string, header http.Header, in, out any) (http.Header, error) {
	var body bytes.Buffer
	if in != nil {
		if err := json.NewEncoder(&body).Encode(in); err != nil {
			return nil, err
		}
	}
	req, err := http.NewRequestWithContext(ctx, method, n.URL(addr, path), &body)
	if err != nil {
		return nil, cell.Errorf(cell.Invalid, "%v", err)
	}
	req.Header = header
	resp, err := n.client.Do(req)
	if err != nil {
		return nil, n.unreachable(addr, errors.Unwrap(err))
	}
	if resp.StatusCode == http.StatusForbidden { // a connection keeps its certificate, and a renewed one may have another role
		defer n.client.CloseIdleConnections()
	}
	defer resp.Body.Close()
	if resp.StatusCode >= http.StatusMultipleChoices {
		return resp.Header, httpapi.Refusal(resp)
	}
	if out == nil || resp.StatusCode == http.StatusNoContent {
		return resp.Header, nil
	}
	if raw, ok := out.(*[]byte); ok {
		*raw, err = io.ReadAll(resp.Body)
	} else {
		err = json.NewDecoder(resp.Body).Decode(out)
	}
	if err != nil {
		return resp.Header, n.unreachable(addr, err)
	}
	return resp.Header, nil
}

// Forward has the replica at addr answer r for the same caller, if its route is Forwardable. A request
// is forwarded only once, so replicas that disagree about the leader cannot pass it around.
func (n *Net) Forward(w http.ResponseWriter, r *http.Request, addr string) {
	if err := n.TryForward(w, r, addr); err != nil {
		httpapi.Fail(w, err)
	}
}

// TryForward is Forward, but if no answer comes it writes nothing and returns why.
func (n *Net) TryForward(w http.ResponseWriter, r *http.Request, addr string) (failure error) {
	if addr == "" || r.Header.Get(callerHeader) != "" {
		return cell.Errorf(cell.Unavailable, "the cell has no leader at the moment")
	}
	peer := PeerOf(r)
	proxy := httputil.ReverseProxy{
		Transport: n.client.Transport,
		Rewrite: func(p *httputil.ProxyRequest) {
			p.SetURL(&url.URL{Scheme: n.scheme(), Host: urlHost(addr)})
			p.Out.Header.Del("Origin") // checked here, and the leader has another
			p.Out.Header.Set(callerHeader, url.Values{"role": {string(peer.Role)}, "name": {peer.Name}, "bills": {strconv.FormatBool(peer.Bills)}}.Encode())
		},
		ModifyResponse: func(resp *http.Response) error { // this replica has set its own
			resp.Header.Del(cellHeader)
			resp.Header.Del(membersHeader)
			if resp.Header.Get(callerHeader) == callerRefused { // no fault of the caller, who can ask another
				return errors.New("it does not count this replica as a member")
			}
			return nil
		},
		ErrorHandler: func(_ http.ResponseWriter, _ *http.Request, err error) {
			failure = cell.Errorf(cell.Unavailable, "the leader %s did not answer: %v", addr, err)
		},
	}
	proxy.ServeHTTP(w, r)
	return failure
}
