package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/larchpoint/plimsoll/internal/agent"
	"github.com/larchpoint/plimsoll/internal/sys/cellclient"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/sys/roster"
	"github.com/larchpoint/plimsoll/reader"
)

// netFlags say how connections are secured.
type netFlags struct {
	TLSDir string `name:"tls-dir" help:"A directory with ca.pem, cert.pem and key.pem, or with ca.crt, tls.crt and tls.key, for mutual TLS." placeholder:"DIR"`
	// Insecure saves issuing certificates, and the cost of TLS, which journal/182-the-figures-of-the-first-release.md
	// measures. It is off because anyone on the path could then read or forge usage, and act as an operator. Turn it
	// on only where the network itself is private and authenticated.
	Insecure bool `help:"Allow TCP without TLS. PLIMSOLL_INSECURE_LOOPBACK=true allows that on loopback alone."`
}

func (f *netFlags) net() (*link.Net, error) {
	return link.New(link.Options{TLSDir: f.TLSDir, Insecure: f.Insecure})
}

// allow checks the certificates, and refuses addresses that would need some.
func (f *netFlags) allow(addrs ...string) error {
	network, err := f.net()
	if err == nil {
		err = network.CheckCertificate(link.Use{})
	}
	for i := 0; err == nil && i < len(addrs); i++ {
		err = network.Allow(addrs[i])
	}
	return err
}

// certifiedName is the only name under which a cell lets a reader register. It is empty without TLS.
func (f *netFlags) certifiedName() (string, error) {
	if f.TLSDir == "" {
		return "", nil
	}
	pair, err := link.LoadPair(f.TLSDir)
	if err != nil {
		return "", err
	}
	return pair.Leaf.Subject.CommonName, nil
}

// checkConfig is what --check-config does after checkFlags. A command with addresses overrides it.
func (f *netFlags) checkConfig() error { return f.allow() }

// storeFlags name one cell.
type storeFlags struct {
	Store cellTarget `required:"" help:"The cell's name and replicas, as NAME=host:port,host:port. A new journal needs the name. With none, a command takes the cell of most of the addresses." placeholder:"NAME=ADDRS"`
	netFlags

	cell *cellclient.Client // made by the first call
}

func (f *storeFlags) checkConfig() error { return f.allow(f.Store.Addrs...) }

func (f *storeFlags) net() (*link.Net, error) {
	return link.New(link.Options{TLSDir: f.TLSDir, Cell: f.Store.Name, Insecure: f.Insecure})
}

// call asks any replica of the cell.
func (f *storeFlags) call(ctx context.Context, c *console, method, path string, in, out any) error {
	if f.cell == nil {
		network, err := f.net()
		if err != nil {
			return err
		}
		f.cell = cellclient.New(network, f.Store.Target)
	}
	ctx, done := c.patiently(ctx, patience, f.Store.Addrs...)
	defer done()
	return f.cell.Call(ctx, method, path, in, out)
}

// localUserFlags go with a service whose port, on loopback with no TLS, is closed to the machine's other users.
type localUserFlags struct {
	AllowGroup string `help:"A group to admit to a Unix socket, or to a loopback port with no TLS, beside root and this user. Such a port also admits the group plimsoll." placeholder:"GROUP"`
}

// reportFlags go with commands that report.
type reportFlags struct {
	JSON bool `name:"json" help:"Print JSON."`
}

// cellTarget is one cell.
type cellTarget struct{ roster.Target }

// UnmarshalText reads an optional NAME=, and a comma-separated list of host:port.
func (t *cellTarget) UnmarshalText(text []byte) error {
	if len(t.Addrs) > 0 {
		return errors.New("it is given twice, and this command takes one cell, with commas between its replicas")
	}
	name, addrs := roster.CutName(string(text))
	if t.Name = name; name == "" && addrs != string(text) {
		return fmt.Errorf("%q has no name before its =", text)
	}
	for _, addr := range strings.Fields(strings.ReplaceAll(addrs, ",", " ")) {
		if !link.IsAddr(addr) {
			return fmt.Errorf("%q is not host:port, or the absolute path of a Unix socket", addr)
		}
		if !slices.Contains(t.Addrs, addr) {
			t.Addrs = append(t.Addrs, addr)
		}
	}
	if len(t.Addrs) == 0 {
		return fmt.Errorf("%q names no replica: give host:port", text)
	}
	return nil
}

// openReader returns a client of a cell.
func (f *netFlags) openReader(target roster.Target) (*reader.Client, error) {
	return reader.Open(reader.Options{Cell: target.Name, Replicas: target.Addrs, TLSDir: f.TLSDir, Insecure: f.Insecure})
}

// checkHostPort passes a flag that was not given.
func checkHostPort(flag, addr string) error {
	if addr == "" || link.IsAddr(addr) {
		return nil
	}
	return usagef("%s: %q is not one host:port, or the absolute path of a Unix socket", flag, addr)
}

// checkAgentAddr takes a host:port or a path, but not half of the first for the second.
func checkAgentAddr(flag, addr string) error {
	switch {
	case !agent.IsPath(addr):
		return checkHostPort(flag, addr)
	case addr != "" && strings.Trim(addr, "0123456789") == "":
		return usagef("%s %s is ambiguous: give 127.0.0.1:%[2]s for a port, or ./%[2]s for a socket", flag, addr)
	case addr == "localhost" || net.ParseIP(addr) != nil:
		return usagef("%s %s is ambiguous: give %[2]s:PORT for a port, or ./%[2]s for a socket", flag, addr)
	}
	return nil
}

func checkPositive(flag string, d time.Duration) error {
	if d <= 0 {
		return usagef("%s must be more than zero", flag)
	}
	return nil
}

// byteSize is a number of bytes.
type byteSize int64

// UnmarshalText reads a number with an optional unit, such as 500MB or 10GiB.
func (s *byteSize) UnmarshalText(text []byte) error {
	n, err := humanize.ParseBytes(string(text))
	switch {
	case bytes.ContainsRune(text, ','): // ParseBytes drops it, though it may be a decimal comma
		return fmt.Errorf("%q has a comma: write a size as 1.5GiB or 1500MB", text)
	case err != nil || n > math.MaxInt64 || n == 0 && bytes.ContainsAny(text, "123456789"):
		return fmt.Errorf("%q is not a size, such as 500MB or 10GiB", text)
	}
	*s = byteSize(n)
	return nil
}
