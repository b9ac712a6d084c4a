package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"os/user"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/sys/link"
)

// SocketName is the agent's socket in its journal's directory.
const SocketName = "agent.sock"

const maxSocketPathBytes = len(syscall.RawSockaddrUnix{}.Path) - 1

// IsPath tells a socket's path from a host:port.
func IsPath(addr string) bool { return strings.Contains(addr, "/") || !strings.Contains(addr, ":") }

// CheckSocket refuses a Config's Listen, Dir and SocketGroup if no such socket could be made.
func CheckSocket(addr, dir, group string) (err error) {
	switch addr = cmp.Or(addr, filepath.Join(dir, SocketName)); {
	case !IsPath(addr):
	case len(addr) > maxSocketPathBytes:
		err = fmt.Errorf("the socket's path %s is over %d bytes: give a shorter one with --listen", addr, maxSocketPathBytes)
	case group != "":
		_, err = user.LookupGroup(group)
	}
	return err
}

// listen opens a port, or a socket that may be in the journal's directory.
func listen(network *link.Net, addr, dir, group string) (net.Listener, error) {
	switch err := CheckSocket(addr, dir, group); {
	case err != nil:
		return nil, err
	case !IsPath(addr):
		return network.Listen(addr)
	case strings.HasPrefix(addr, "@"):
		addr = "./" + addr // an abstract socket would be open to everyone
	}
	if err := (disk.OS{}).MkdirAll(dir); err != nil {
		return nil, err
	}
	if err := removeStale(addr); err != nil {
		return nil, err
	}
	// Linux gives the name the socket's mode, so there is no moment when others can connect.
	closed := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) (err error) {
		controlErr := raw.Control(func(fd uintptr) { err = syscall.Fchmod(int(fd), 0o600) })
		return errors.Join(controlErr, err)
	}}
	var l net.Listener
	err := disk.WithSpareInode(disk.OS{}, dir, func() (err error) {
		l, err = closed.Listen(context.Background(), "unix", addr)
		return err
	})
	if err != nil || group == "" {
		return l, err
	}
	if err := share(addr, group); err != nil {
		return nil, errors.Join(err, l.Close())
	}
	return l, nil
}

// removeStale removes a socket that a killed agent left, and nothing else.
func removeStale(path string) error {
	info, err := os.Lstat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	} else if info.Mode().Type() != fs.ModeSocket {
		return fmt.Errorf("%s exists and is not a socket", path)
	}
	conn, err := net.Dial("unix", path)
	if err == nil {
		return errors.Join(fmt.Errorf("%s is in use: another agent is running", path), conn.Close())
	} else if !errors.Is(err, syscall.ECONNREFUSED) {
		return err
	}
	return os.Remove(path)
}

func share(path, group string) error {
	g, err := user.LookupGroup(group)
	if err != nil {
		return err
	}
	gid, err := strconv.Atoi(g.Gid)
	if err != nil {
		return err
	}
	if err := os.Chown(path, -1, gid); err != nil {
		return err
	}
	return os.Chmod(path, 0o660)
}
