package upgradetest

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/agent"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

const cellName = "test"

// Lab is a cell under TLS, with windows of a second.
type Lab struct {
	testing.TB
	Releases
	Ctx      context.Context
	Dir      string
	Addrs    []string
	Replicas []*Service
	Net      *link.Net // with an operator's certificate
	operator string    // that certificate's directory
}

// Found starts a replica of each given release, and makes a cell of them with the last one's `cell init`.
func Found(t testing.TB, r Releases, replicas ...string) *Lab {
	l := startReplicas(t, r, replicas)
	l.Run(replicas[len(replicas)-1], l.AsOperator("cell", "init", "--name", cellName, "--window", "1s")...)
	return l
}

func startReplicas(t testing.TB, r Releases, replicas []string) *Lab {
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Minute)
	// A socket's path must be short, which that of t.TempDir is not.
	l := &Lab{TB: t, Releases: r, Ctx: ctx, Dir: testkit.Must(os.MkdirTemp("", "upgrade"))}
	t.Cleanup(func() { cancel(); _ = os.RemoveAll(l.Dir) })
	l.Run(l.Old, "certs", "ca", "--ca-dir", l.Path("ca"))
	ip := testkit.OwnIP()
	certificate := l.Issue("replica", ip)
	l.operator = l.Issue("operator", "operator")
	l.Net = testkit.Must(link.New(link.Options{TLSDir: l.operator}))
	for i, binary := range replicas {
		l.Addrs = append(l.Addrs, testkit.FreeAddr(ip))
		dir := l.ReplicaDir(i)
		l.Replicas = append(l.Replicas, l.Start(binary, "store", "--dir", dir, "--witness-dir", dir+".witness", "--listen", l.Addrs[i], "--tls-dir", certificate))
	}
	return l
}

// Path is that of a file in the lab's directory.
func (l *Lab) Path(name string) string { return filepath.Join(l.Dir, name) }

// ReplicaDir is where a replica keeps its log.
func (l *Lab) ReplicaDir(i int) string { return l.Path(fmt.Sprint("replica", i)) }

// Issue returns the directory of a certificate, which it makes the first time.
func (l *Lab) Issue(role, name string) string {
	dir := l.Path("tls-" + role + "-" + name)
	if _, err := os.Stat(dir); err != nil {
		args := []string{"certs", "issue", role, name, "--ca-dir", l.Path("ca"), "--out", dir}
		if role == "replica" && !l.isFifth {
			args = append(args, "--cell", cellName)
		}
		l.Run(l.Old, args...)
	}
	return dir
}

// As adds to a command line the cell's addresses and a certificate.
func (l *Lab) As(role, name string, args ...string) []string {
	return slices.Concat(args, []string{"--store", strings.Join(l.Addrs, ","), "--tls-dir", l.Issue(role, name)})
}

// AsOperator is As with the operator's certificate.
func (l *Lab) AsOperator(args ...string) []string { return l.As("operator", "operator", args...) }

// Status asks one replica. It is zero if the replica does not answer.
func (l *Lab) Status(i int) (status cell.Status) {
	ctx, cancel := context.WithTimeout(l.Ctx, 5*time.Second)
	defer cancel()
	_ = l.Net.Call(ctx, l.Addrs[i], http.MethodGet, "/v1/status", nil, &status)
	return status
}

// AwaitServing waits for what the manual tells an operator to wait for between two replicas.
func (l *Lab) AwaitServing(i int) {
	l.Helper()
	testkit.Retry(l, func() error {
		if s := l.Status(i); s.Role != cell.Leader && s.Role != cell.Follower || s.Detail != "" {
			return fmt.Errorf("replica %d does not serve: %+v", i, s)
		}
		return nil
	})
}

// RestartReplica restarts a replica as a release, and waits until it serves.
func (l *Lab) RestartReplica(i int, binary string) {
	l.Helper()
	l.Replicas[i].Restart(binary)
	l.AwaitServing(i)
}

// EmptyReplica kills a replica and destroys its disk.
func (l *Lab) EmptyReplica(i int) {
	l.Replicas[i].Kill()
	testkit.Check(l, os.RemoveAll(l.ReplicaDir(i)))
}

// Upgrade runs `cell upgrade` until it succeeds, as a reader that has just restarted may have yet to register.
func (l *Lab) Upgrade() {
	l.Helper()
	testkit.Retry(l, func() error {
		_, err := l.Try(l.New, l.AsOperator("cell", "upgrade")...)
		return err
	})
}

// Host is a machine that runs an agent.
type Host struct {
	*Service
	Name, Socket string
	Agent        *agent.Client
}

// StartHost starts an agent with a new journal.
func (l *Lab) StartHost(binary, name string, flags ...string) *Host {
	dir := testkit.Must(os.MkdirTemp(l.Dir, name))
	h := &Host{Name: name, Socket: filepath.Join(dir, agent.SocketName)}
	h.Agent = agent.NewClient(testkit.Must(link.New(link.Options{})), h.Socket)
	h.Service = l.Start(binary, l.As("host", name, append([]string{"agent", "--host", name, "--dir", dir}, flags...)...)...)
	return h
}

// StartBiller starts `tally` on a SQLite file, with a biller's certificate for a name.
func (l *Lab) StartBiller(binary, name, db string, flags ...string) *Service {
	return l.Start(binary, l.As("biller", name, append([]string{"tally", "--db", l.Path(db)}, flags...)...)...)
}
