package link_test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/sys/certs"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// statusOf is 0 if no reply came.
func statusOf(t *testing.T, n *link.Net, addr, path string, header http.Header) int {
	req := testkit.Must(http.NewRequestWithContext(t.Context(), http.MethodGet, n.URL(addr, path), nil))
	req.Header = header
	resp, err := n.Client().Do(req)
	if err != nil {
		return 0
	}
	defer resp.Body.Close()
	return resp.StatusCode
}

// serveLeader serves a replica of the cell that has these others.
func serveLeader(t *testing.T, ca string, others func() []string) string {
	n, mux := issue(t, ca, t.TempDir(), link.Replica, "a"), http.NewServeMux()
	members := n.Members(others)
	mux.HandleFunc("/who", members.Forwardable(replyWho, link.Operator))
	mux.HandleFunc("/direct", link.Require(replyWho, link.Operator))
	members.Handle(mux, "carried", func(context.Context, *link.Conn, link.Peer) {})
	return serve(t, n, mux)
}

func TestForwardKeepsTheCallerAndOnlyAMemberMayNameOne(t *testing.T) {
	testkit.Slow(t)
	ca, dir := newCA(t), t.TempDir()
	var member, leader atomic.Value
	leader.Store(serveLeader(t, ca, func() []string { return []string{member.Load().(string)} }))
	via := func(server, forwarder *link.Net) string {
		return serve(t, server, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { forwarder.Forward(w, r, leader.Load().(string)) }))
	}
	b, operator := issue(t, ca, dir, link.Replica, "b"), issue(t, ca, t.TempDir(), link.Operator, "ops")
	member.Store(via(b, b))
	ask := func(addr string) error {
		var who link.Peer
		err := operator.Call(t.Context(), addr, "GET", "/who", nil, &who)
		if err == nil && who != (link.Peer{Role: link.Operator, Name: "ops"}) {
			t.Errorf("the leader saw %v", who)
		}
		return err
	}
	if err := ask(member.Load().(string)); err != nil {
		t.Fatalf("a member's first request: %v", err)
	}
	issue(t, ca, dir, link.Replica, "b")
	time.Sleep(1100 * time.Millisecond)
	b.Client().CloseIdleConnections()
	if err := ask(member.Load().(string)); err != nil {
		t.Fatalf("the first request with a member's new key: %v", err)
	}

	for _, role := range []link.Role{link.Host, link.Replica} { // the caller is not at fault, and may ask another
		err := ask(via(b, issue(t, ca, t.TempDir(), role, "b")))
		if cell.CodeOf(err) != cell.Unavailable || !strings.Contains(err.Error(), "does not count this replica as a member") {
			t.Errorf("through another %s: %v", role, err)
		}
	}
}

func TestAMemberThatIsSlowToReachIsServedAtItsFirstRequest(t *testing.T) {
	testkit.Slow(t)
	ca, dir := newCA(t), t.TempDir()
	member := issue(t, ca, t.TempDir(), link.Replica, "b")
	const hung = "127.0.0.1:1" // which is never dialled
	others := []string{hung, serve(t, member, whoMux())}
	issue(t, ca, dir, link.Replica, "a")
	leader := testkit.Must(link.New(link.Options{TLSDir: dir, Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		if addr == hung {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		time.Sleep(1100 * time.Millisecond) // as when one SYN is lost
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	}}))
	addr := serve(t, leader, leader.Members(func() []string { return others }).Forwardable(replyWho, link.Operator))
	if got := statusOf(t, member, addr, "/who", http.Header{"Plimsoll-Caller": {"name=ops&role=operator"}}); got != http.StatusOK {
		t.Errorf("status %d", got)
	}
}

func TestOnlyAMemberNamesACallerAndOnlyOnAForwardedRoute(t *testing.T) {
	ca := newCA(t)
	member, stranger, host := issue(t, ca, t.TempDir(), link.Replica, "b"), issue(t, ca, t.TempDir(), link.Replica, "b"), issue(t, ca, t.TempDir(), link.Host, "b")
	others := []string{serve(t, member, whoMux())}
	addr := serveLeader(t, ca, func() []string { return others })
	testkit.Check(t, testkit.Must(member.Dial(t.Context(), addr, "carried")).Close())
	for name, c := range map[string]struct {
		from       *link.Net
		path, role string
		want       int
	}{
		"a member":                        {member, "/who", "operator", 200},
		"a member, for a reader":          {member, "/who", "reader", 403},
		"a member, for anyone":            {member, "/who", "anyone", 403},
		"a member, on another route":      {member, "/direct", "operator", 403},
		"another cell's replica":          {stranger, "/who", "operator", 403},
		"a host that has a member's name": {host, "/who", "operator", 403},
	} {
		if got := statusOf(t, c.from, addr, c.path, http.Header{"Plimsoll-Caller": {"name=ops&role=" + c.role}}); got != c.want {
			t.Errorf("%s: status %d", name, got)
		}
	}
	if _, err := stranger.Dial(t.Context(), addr, "carried"); cell.CodeOf(err) != cell.Forbidden {
		t.Errorf("another cell's replica, carrying a host: %v", err)
	}
}

func TestAStreamKnowsWhichAddressItMayBeFrom(t *testing.T) {
	ca, mux := newCA(t), http.NewServeMux()
	link.Handle(mux, "ask", func(_ context.Context, conn *link.Conn, _ link.Peer) {
		if addr, err := conn.RecvBytes(nil); err == nil {
			_ = conn.SendBytes(strconv.AppendBool(nil, conn.MayBeFrom(string(addr))))
		}
	}, link.Replica)
	addr, b := serve(t, issue(t, ca, t.TempDir(), link.Replica, "a"), mux), issue(t, ca, t.TempDir(), link.Replica, "b")
	for _, dial := range []func(*link.Net, context.Context, string, string) (*link.Conn, error){(*link.Net).Dial, link.DialStriped} {
		for claimed, want := range map[string]string{"b:7400": "true", "127.0.0.1:1": "true", "a:7400": "false", "": "false"} {
			conn := testkit.Must(dial(b, t.Context(), addr, "ask"))
			testkit.Check(t, conn.SendBytes([]byte(claimed)))
			if got := string(testkit.Must(conn.RecvBytes(nil))); got != want {
				t.Errorf("%q: %s", claimed, got)
			}
			conn.Close()
		}
	}
}

func replicaOf(t *testing.T, ca, dir, cell string) *link.Net {
	testkit.Check(t, certs.Issue(ca, dir, certs.Request{Role: link.Replica, Name: "127.0.0.1", Cell: cell, Valid: time.Hour}))
	return testkit.Must(link.New(link.Options{TLSDir: dir}))
}

func TestBug2414AClientRefusesAReplicaOfAnotherCell(t *testing.T) {
	ca, dir := newCA(t), t.TempDir()
	issue(t, ca, dir, link.Operator, "ops")
	const odd = "a b/c%é?"
	for _, c := range []struct {
		certified, wanted string
		code              cell.Code
	}{{"east", "east", ""}, {odd, odd, ""}, {"", "east", ""}, {"west", "", ""}, {"west", "east", cell.Forbidden}} {
		addr := serve(t, replicaOf(t, ca, t.TempDir(), c.certified), whoMux())
		client := testkit.Must(link.New(link.Options{TLSDir: dir, Cell: c.wanted}))
		if err := client.Call(t.Context(), addr, http.MethodGet, "/who", nil, nil); cell.CodeOf(err) != c.code {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

func TestAReplicaKeepsItsCertificateIfTheRenewalIsForAnotherCell(t *testing.T) {
	ca, dir := newCA(t), t.TempDir()
	replica := replicaOf(t, ca, dir, "")
	replica.SetCell("east")
	addr := serve(t, replica, echoMux(link.Replica))
	restarted := replicaOf(t, ca, dir, "eats")
	restarted.SetCell("east")
	for _, n := range []*link.Net{replica, restarted} {
		testkit.Eventually(t, "the fault", func() bool { return strings.Contains(fmt.Sprint(n.TLSFault()), `is for cell "eats"`) })
	}
	testkit.Must(replicaOf(t, ca, t.TempDir(), "east").Dial(t.Context(), addr, "echo")).Close()
}
