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
	command func() *exec.Cmd // makes a process that serves the data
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
	s.command = func() *exec.Cmd { return command("postgres", "-h", "127.0.0.1", "-p", strconv.Itoa(port), "-k", "") }
	return s, s.Serve(ctx)
}

// Serve starts a server that has been killed, and returns once it takes connections.
func (s *Server) Serve(ctx context.Context) error {
	process := s.command()
	if err := process.Start(); err != nil {
		return err
	}
	s.process = process
	return s.await(ctx)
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

// DataDir has the server's data. It may be copied or replaced between Kill and Serve.
func (s *Server) DataDir() string { return filepath.Join(s.dir, "data") }

// Kill ends all the server's processes at once, with no checkpoint, so that the next start recovers as from a crash.
func (s *Server) Kill() {
	if s.process != nil {
		_ = s.process.Process.Signal(syscall.SIGQUIT) // fails only if it has stopped
		_ = s.process.Wait()                          // how it ends does not matter
		s.process = nil
	}
}

// Close stops the server and removes its data.
func (s *Server) Close() error {
	s.Kill()
	return os.RemoveAll(s.dir)
}
