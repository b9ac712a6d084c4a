// Package database gives a run's biller a PostgreSQL server of its own, and a way to it that can
// be slow or break.
package database

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/larchpoint/plimsoll/internal/testing/sim/fault"
)

// Server is a PostgreSQL server on loopback, with its default settings, so commits are synced.
type Server struct {
	Addr    string
	dir     string
	process *exec.Cmd
}

// URL names the server's one database, as reached at addr.
func URL(addr string) string { return "postgres://plimsoll@" + addr + "/postgres?sslmode=disable" }

// Start runs the postgres on PATH, with its data in a new temporary directory.
func Start(ctx context.Context, port int, log io.Writer) (_ *Server, err error) {
	program, err := exec.LookPath("postgres")
	if err == nil {
		program, err = filepath.EvalSymlinks(program)
	}
	if err != nil {
		return nil, err
	}
	s := &Server{Addr: net.JoinHostPort("127.0.0.1", strconv.Itoa(port))}
	if s.dir, err = os.MkdirTemp("", "plimsoll-postgres-"); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, s.Close())
		}
	}()
	attributes := &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGQUIT}
	if os.Getuid() == 0 { // PostgreSQL does not run as root
		const nobody = 65534
		attributes.Credential = &syscall.Credential{Uid: nobody, Gid: nobody}
		if err := os.Chown(s.dir, nobody, nobody); err != nil {
			return nil, err
		}
	}
	command := func(name string, args ...string) *exec.Cmd {
		cmd := exec.Command(filepath.Join(filepath.Dir(program), name), append(args, "-D", "data")...)
		cmd.Dir, cmd.SysProcAttr, cmd.Stderr = s.dir, attributes, log
		return cmd
	}
	if err := command("initdb", "--no-sync", "-A", "trust", "-U", "plimsoll", "-E", "UTF8", "--no-locale").Run(); err != nil {
		return nil, fmt.Errorf("initdb: %w", err)
	}
	process := command("postgres", "-h", "127.0.0.1", "-p", strconv.Itoa(port), "-k", "")
	if err := process.Start(); err != nil {
		return nil, err
	}
	s.process = process
	return s, s.await(ctx)
}

func (s *Server) await(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for {
		conn, err := pgx.Connect(ctx, URL(s.Addr))
		if err == nil {
			return conn.Close(ctx)
		}
		if fault.Sleep(ctx, 20*time.Millisecond) != nil {
			return err
		}
	}
}

// Close stops the server and removes its data.
func (s *Server) Close() error {
	if s.process != nil {
		_ = s.process.Process.Signal(syscall.SIGQUIT) // fails only if it has stopped
		_ = s.process.Wait()                          // how it ends does not matter
	}
	return os.RemoveAll(s.dir)
}
