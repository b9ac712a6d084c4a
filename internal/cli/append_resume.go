package cli

import (
	"bytes"
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/larchpoint/plimsoll/internal/agent"
	"github.com/larchpoint/plimsoll/internal/cli/attempt"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// A run of append first holds its input back in a temporary file: all of it, or with --stream as much
// as is needed to tell whether it repeats an interrupted run. It then chooses its attempt, and sends.

// resumption is the part of a run that recognises an interrupted one.
type resumption struct {
	attempt     *attempt.Attempt   // nil until the first event has been read
	interrupted []*attempt.Attempt // earlier runs whose first event was the same
	ahead       []*attempt.Attempt // those that have sent more events than this input has had, with none known to differ
	repeated    []*attempt.Attempt // those whose sent events this input has repeated in full
	held, sent  runningPrefix
	heldFile    *os.File
	heldParts   *gob.Encoder
	heldCount   int    // of parts
	first       string // the input's attempt.First
	agentHash   uint64 // of this run's agentIdentity
	timed       bool   // whether the first event has an id or a time, which a running program would not repeat
	request     []byte // reused for each request's body
}

// runningPrefix is the events that have passed so far.
type runningPrefix struct {
	events int64
	hasher xxh3.Hasher
}

func (p *runningPrefix) add(line []byte) {
	p.events++
	_, _ = p.hasher.Write(line) // it cannot fail
}

func (p *runningPrefix) prefix() attempt.Prefix {
	return attempt.Prefix{Events: p.events, Hash: p.hasher.Sum128()}
}

// begin finds the interrupted runs that an input with this first part may repeat.
func (l *appendLoad) begin(ctx context.Context, first appendPart) (err error) {
	dir := l.cmd.ResumeDir
	if dir != "" {
		err = disk.OS{}.MkdirAll(dir)
	} else if dir = cmp.Or(disk.LastingDir(), disk.MemoryDir()); dir == "" {
		err = errors.New("no directory can be written for the record of this run: give one with --resume-dir")
	}
	if err != nil {
		return err
	}
	line, _, _ := bytes.Cut(first.Body, []byte("\n"))
	address := agentIdentity(l.cmd.Agent)
	key := attempt.Key(socketOrPort(address), line)
	l.attempt, l.timed, l.agentHash = attempt.New(dir, key), first.Timed, xxh3.HashString(address)
	l.first = attempt.First(line)
	if err := l.makeHeldFile(dir); err != nil {
		return err
	}
	if l.cmd.Resume != nil && !*l.cmd.Resume {
		return nil
	}
	if l.interrupted, err = attempt.Interrupted(dir, key); err != nil {
		return err
	}
	foreign, err := l.findForeign(ctx, dir, key)
	l.interrupted = append(l.interrupted, foreign...)
	l.ahead = slices.Clone(l.interrupted)
	if err != nil || l.cmd.ResumeDir != "" || len(l.interrupted) > 0 {
		return err
	}
	return checkOtherUsers(dir, key)
}

// agentIdentity is the same for the usual ways of writing one agent's address.
func agentIdentity(addr string) string {
	if !agent.IsPath(addr) {
		addr = strings.ToLower(addr)
		if port, isLocal := strings.CutPrefix(addr, "localhost:"); isLocal {
			return "127.0.0.1:" + port
		}
		return addr
	}
	if target, err := filepath.EvalSymlinks(addr); err == nil {
		addr = target
	}
	if info, err := os.Stat(addr); err == nil && info.IsDir() {
		addr = filepath.Join(addr, agent.SocketName)
	}
	dir, _ := filepath.Abs(filepath.Dir(addr)) // if these fail, no agent will be reached
	dir, _ = filepath.EvalSymlinks(dir)
	return filepath.Join(dir, filepath.Base(addr))
}

// socketOrPort leaves out an address's host, since one agent can have several DNS names.
func socketOrPort(addr string) string {
	if _, port, err := net.SplitHostPort(addr); err == nil && !agent.IsPath(addr) {
		return port
	}
	return addr
}

// hold keeps a part back, and compares it with what the interrupted runs sent.
func (l *appendLoad) hold(ctx context.Context, part appendPart) error {
	if l.attempt == nil {
		if err := l.begin(ctx, part); err != nil {
			return err
		}
	}
	for line := range bytes.Lines(part.Body) {
		l.held.add(line)
		l.ahead = slices.DeleteFunc(l.ahead, func(earlier *attempt.Attempt) bool {
			if earlier.Sent.Events == l.held.events && earlier.Sent == l.held.prefix() {
				l.repeated = append(l.repeated, earlier)
			}
			return earlier.Sent.Events <= l.held.events || earlier.Differs(l.held.events, line)
		})
	}
	l.heldCount++
	return l.heldParts.Encode(&part)
}

// makeHeldFile puts a stream's file beside the record, so that a stream needs no temporary directory.
func (l *appendLoad) makeHeldFile(recordDir string) (err error) {
	dir := os.TempDir()
	if l.cmd.Stream {
		dir = recordDir
	}
	if l.heldFile, err = os.CreateTemp(dir, "plimsoll-append-"); err != nil {
		return err
	}
	l.heldParts = gob.NewEncoder(l.heldFile)
	return os.Remove(l.heldFile.Name())
}

// holdPossibleRepeat holds a stream's parts until it has repeated each interrupted run, or differs from it.
// A running program may well begin with the same event each time, and its events must not wait long.
// So a stream whose first event has no time counts as a repeat only while it comes as fast as a file would.
// A slower one can be either, and needs a choice.
// At a timeout, next returns an empty part.
func (l *appendLoad) holdPossibleRepeat(ctx context.Context, next func(timeout <-chan time.Time) (appendPart, bool)) (ended bool, err error) {
	const patience, patienceForEachEvent = 2 * time.Second, 100 * time.Microsecond
	part, ok := next(nil)
	var waited time.Duration // for the input alone: a stall of this machine's disk says nothing about the stream
	for len(part.Body) > 0 {
		if err := l.hold(ctx, part); err != nil {
			return false, err
		}
		if len(l.ahead) == 0 {
			return false, nil
		}
		var timeout <-chan time.Time
		if !l.timed && l.cmd.Resume == nil {
			timeout = time.After(patience + time.Duration(l.held.events)*patienceForEachEvent - waited)
		}
		began := time.Now()
		part, ok = next(timeout)
		waited += time.Since(began)
	}
	if ok {
		return false, errSlowRepeat
	}
	return true, nil
}

var errSlowRepeat = errors.New("this stream begins as an interrupted append did, and comes too slowly to tell a replay from a running program; " +
	"give --resume if it is the same usage, or --no-resume if it is new; nothing was saved")

// checkNotCutShort refuses an input that has ended among the events that an interrupted run sent, as
// it does when the program that writes it fails.
func (l *appendLoad) checkNotCutShort() error {
	if len(l.ahead) == 0 || len(l.repeated) > 0 {
		return nil
	}
	return fmt.Errorf("an interrupted append sent %d events that begin the same, and this input ends after %d; "+
		"give the whole input to go on, or --no-resume to save these events again; nothing was saved", l.ahead[0].Sent.Events, l.held.events)
}

// sendHeld chooses the attempt, and sends the parts that were held, which may be the whole input.
func (l *appendLoad) sendHeld(ctx context.Context, whole bool) error {
	if l.attempt == nil { // the input has no event
		return nil
	}
	if err := l.chooseAttempt(ctx, whole); err != nil {
		return err
	}
	if whole && l.heldCount > 1 {
		if err := l.checkWithAgent(ctx); err != nil {
			return fmt.Errorf("%w; nothing was saved", err)
		}
	}
	if err := l.eachHeld(func(part appendPart) error { return l.post(ctx, part) }); err != nil {
		return err
	}
	return l.heldFile.Truncate(0) // a stream may go on for days
}

// eachHeld visits the parts that were held. Each lasts until the next.
func (l *appendLoad) eachHeld(visit func(appendPart) error) error {
	if _, err := l.heldFile.Seek(0, io.SeekStart); err != nil {
		return err
	}
	var part appendPart
	for parts := gob.NewDecoder(l.heldFile); ; {
		clear(part.Events) // gob leaves a field alone if its value was zero
		if err := parts.Decode(&part); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := visit(part); err != nil {
			return err
		}
	}
}

// chooseAttempt takes over the interrupted run that this one repeats, if there is one, and releases the others.
func (l *appendLoad) chooseAttempt(ctx context.Context, whole bool) error {
	var input attempt.Prefix
	if whole {
		input = l.held.prefix()
	}
	earlier, err := l.runToResume(ctx, input)
	if err != nil {
		return err
	}
	if earlier != nil {
		if err := l.checkIDsRemembered(ctx, earlier); err != nil {
			return err
		}
		l.attempt = earlier
	} else if len(l.interrupted) > 0 {
		fmt.Fprintln(l.notes, "An interrupted append began with the same event. This input has not repeated it, so it is saved as new events.")
	}
	l.attempt.Input, l.attempt.Agent = input, l.agentHash
	for _, other := range l.interrupted {
		if other != earlier {
			other.Close()
		}
	}
	return nil
}

// runToResume prefers a run to the same address, then a run of the same input, and then the run that
// got furthest. A stream's input is zero.
func (l *appendLoad) runToResume(ctx context.Context, input attempt.Prefix) (*attempt.Attempt, error) {
	if len(l.repeated) == 0 {
		return nil, nil
	}
	candidates := slices.DeleteFunc(slices.Clone(l.repeated), func(earlier *attempt.Attempt) bool { return earlier.Foreign || earlier.Agent != l.agentHash })
	if len(candidates) == 0 {
		if l.cmd.Resume == nil && l.repeated[0].Foreign {
			return nil, cmp.Or(l.checkIDsRemembered(ctx, l.repeated[0]), errForeignRun)
		}
		if l.cmd.Resume == nil {
			return nil, errors.New("an interrupted append sent the same events to this port under another address; " +
				"give --resume if it is the same agent, or --no-resume to save them here anew; nothing was saved")
		}
		candidates = l.repeated
	}
	for _, earlier := range slices.Backward(candidates) {
		if earlier.Input == input {
			return earlier, nil
		}
	}
	furthest := candidates[len(candidates)-1]
	if eitherIsStream := input.Events == 0 || furthest.Input.Events == 0; eitherIsStream || l.cmd.Resume != nil {
		return furthest, nil
	}
	return nil, fmt.Errorf("an interrupted append sent the same first %d events, of an input that differs further on; "+
		"give --resume if they are the same usage, or --no-resume to save them again; nothing was saved", furthest.Sent.Events)
}

func (l *appendLoad) closeAttempts() {
	for _, a := range l.interrupted {
		a.Close()
	}
	if l.attempt != nil {
		l.attempt.Close()
	}
	if l.heldFile != nil {
		_ = l.heldFile.Close() // it has no name, so nothing is kept
	}
}
