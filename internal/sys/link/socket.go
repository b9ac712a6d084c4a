package link

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"os/user"
	"strconv"
	"strings"
	"syscall"
)

// MaxSocketPathBytes is the kernel's limit.
const MaxSocketPathBytes = len(syscall.RawSockaddrUnix{}.Path) - 1

// socketDomain ends the name that stands for a socket in a URL.
const socketDomain = ".socket.invalid"

// IsSocket reports whether an address is a Unix socket's. That is an absolute path, so it is the same to every process.
func IsSocket(addr string) bool { return strings.HasPrefix(addr, "/") }

// IsAddr reports whether addr is one host:port, or one socket's path, and can stand in a list.
func IsAddr(addr string) bool {
	if IsSocket(addr) {
		return len(addr) <= MaxSocketPathBytes && !strings.ContainsAny(addr, ", =;")
	}
	_, port, err := net.SplitHostPort(addr)
	if err == nil {
		_, err = strconv.ParseUint(port, 10, 16)
	}
	return err == nil && !strings.ContainsAny(addr, "/, =")
}

// urlHost gives each address a host of its own, by which net/http keeps its connections apart.
func urlHost(addr string) string {
	if IsSocket(addr) {
		return hex.EncodeToString([]byte(addr)) + socketDomain + ":1"
	}
	return addr
}

// addrOfURLHost undoes urlHost.
func addrOfURLHost(host string) string {
	encoded, isSocket := strings.CutSuffix(host, socketDomain+":1")
	if path, err := hex.DecodeString(encoded); isSocket && err == nil {
		return string(path)
	}
	return host
}

func dial(ctx context.Context, addr string) (net.Conn, error) {
	network := "tcp"
	if IsSocket(addr) {
		network = "unix"
	}
	return (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, network, addr)
}

// ListenSocket opens a Unix socket that only this user, root and the members of group, if any, can use.
func ListenSocket(path, group string) (net.Listener, error) {
	if err := removeStale(path); err != nil {
		return nil, err
	}
	// Linux gives the name the socket's mode, so there is no moment when others can connect.
	closed := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) (err error) {
		controlErr := raw.Control(func(fd uintptr) { err = syscall.Fchmod(int(fd), 0o600) })
		return errors.Join(controlErr, err)
	}}
	l, err := closed.Listen(context.Background(), "unix", path)
	if err != nil || group == "" {
		return l, err
	}
	if err := share(path, group); err != nil {
		return nil, errors.Join(err, l.Close())
	}
	return l, nil
}

// removeStale removes a socket that a killed service left, and nothing else.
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
		return errors.Join(fmt.Errorf("%s is in use: another process serves it", path), conn.Close())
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
