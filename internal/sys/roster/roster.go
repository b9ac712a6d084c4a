// Package roster is what a client knows of its cell: which cell it is, and where its replicas are.
// Agents, readers and commands all use it. It holds no goroutine, clock or socket.
//
// An address says nothing certain about a cell, since machines move and lists are mistyped. So a
// roster settles on one cell's id, for good, and takes replies and members from that cell alone.
package roster

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// maxLearned bounds the addresses that replicas have named. The oldest go first.
const maxLearned = 32

// The reasons for which an answer must not be used.
var (
	ErrForeign   = errors.New("belongs to another cell")
	ErrUnsettled = errors.New("the other addresses have yet to say which cell they belong to")
	ErrAmbiguous = errors.New("the addresses given for one cell belong to several")
	// ErrOutnumbered says that the only cell in reach may have been given by mistake.
	ErrOutnumbered = errors.New("most of the given addresses do not answer, and are unknown to the only cell that does")
)

// Answer is what a reply says of the replica that sent it.
type Answer struct {
	Cell    uint64   // zero if the replica belongs to none yet
	Members []string // empty if the reply does not list them
	Removed []string // the cell's former members, as far as the reply lists them
	// Empty says that a replica did answer, and waits to be added to a cell.
	Empty bool
	// Current says that the replica is in touch with its cell, so that whoever it leaves out has left.
	Current bool
}

// AnswerOf is the Answer of a status or a refusal.
func AnswerOf(cell uint64, members, removed []string) Answer {
	return Answer{Cell: cell, Members: members, Removed: removed, Empty: cell == 0 && len(members) == 0}
}

// Roster is one client's knowledge. It is not safe for concurrent use.
type Roster struct {
	cell    uint64            // zero until settled
	given   []string          // never dropped: they may be the only way through a NAT
	learned []string          // the oldest first
	members []string          // the last current list
	foreign map[string]uint64 // the other cell that each address last answered for

	// Until settled: what each given address has answered, and which have failed to since the first answer.
	votes  map[string]Answer
	missed map[string]bool

	growing  bool     // a given address is an empty replica, so the list may be ahead of the cell
	expected []uint64 // the cells that the client has used before
}

// New returns a roster that starts from the given addresses. A zero cell is settled by their answers.
func New(given []string, cell uint64) *Roster {
	r := &Roster{cell: cell, foreign: map[string]uint64{}, votes: map[string]Answer{}, missed: map[string]bool{}}
	for _, addr := range given {
		if !slices.Contains(r.given, addr) {
			r.given = append(r.given, addr)
		}
	}
	return r
}

// Cell returns the cell's id, which is zero until it is settled.
func (r *Roster) Cell() uint64 { return r.cell }

// Addrs returns every address to try, the given ones first. A foreign one stays, as it may move back.
func (r *Roster) Addrs() []string { return slices.Concat(r.given, r.learned) }

// Size estimates the number of replicas, each of which may have two addresses.
func (r *Roster) Size() int { return max(len(r.given), len(r.learned), len(r.members)) }

// Heard takes an answer from addr. It returns nil if the reply may be used.
func (r *Roster) Heard(addr string, answer Answer) error {
	if answer.Cell == 0 {
		r.growing = r.growing || answer.Empty
		r.Missed(addr)
		return nil
	}
	if r.cell == 0 {
		if len(r.votes) == 0 {
			clear(r.missed) // whatever kept the client from every address may be over
		}
		r.votes[addr] = answer
		if err := r.Settle(); err != nil {
			return err
		}
	}
	if answer.Cell != r.cell {
		r.foreign[addr] = answer.Cell
		return r.foreignError(addr)
	}
	delete(r.foreign, addr)
	r.learn(answer)
	return nil
}

// Joined takes the word of a cell's leader that has welcomed the client, which needs no vote.
func (r *Roster) Joined(cell uint64, members []string) {
	r.cell = cell
	r.learn(Answer{Members: members, Current: true})
}

// Expect names cells that the client has used before. If only one of those answers, it is no stray.
func (r *Roster) Expect(cells []uint64) { r.expected = cells }

// Missed notes that addr did not say which cell it belongs to.
func (r *Roster) Missed(addr string) {
	if r.cell == 0 {
		r.missed[addr] = true
		_ = r.Settle() // the next answer gets the error
	}
}

// Settle returns nil once the cell is known. That is the cell of most of the given addresses or,
// when they have all been tried, the only one that answered, unless that looks like a stray.
func (r *Roster) Settle() error {
	if r.cell != 0 {
		return nil
	}
	shares, pending := map[uint64]int{}, false
	var last uint64
	for _, addr := range r.given {
		id := r.cellAt(addr)
		if id == 0 {
			pending = pending || !r.missed[addr]
			continue
		}
		shares[id]++
		last = id
		if 2*shares[id] > len(r.given) {
			r.settleOn(id)
			return nil
		}
	}
	switch {
	case pending || len(shares) == 0:
		return ErrUnsettled
	case len(shares) > 1:
		return r.ambiguity()
	}
	if err := r.checkOutnumbered(); err != nil && !r.growing && !slices.Contains(r.expected, last) {
		return err
	}
	r.settleOn(last)
	return nil
}

// checkOutnumbered tells a stray whose fellows in the list are down from a survivor whose fellows have been replaced.
// It cannot if the client knows the cell by other addresses than the cell's own.
func (r *Roster) checkOutnumbered() error {
	unknown := slices.DeleteFunc(slices.Clone(r.given), func(addr string) bool { return r.cellAt(addr) != 0 })
	var members []string
	for _, addr := range r.given {
		vote := r.votes[addr]
		unknown = slices.DeleteFunc(unknown, func(other string) bool { return slices.Contains(vote.Removed, other) })
		if slices.Contains(vote.Members, addr) {
			members = vote.Members
		}
	}
	if members == nil || 2*len(unknown) <= len(r.given) {
		return nil
	}
	return fmt.Errorf("%w: start %s, or if you mean that cell, give %s", ErrOutnumbered, strings.Join(unknown, " and "), strings.Join(members, ","))
}

// cellAt returns the cell that addr has answered for, or else that of a member which lists it.
func (r *Roster) cellAt(addr string) uint64 {
	if own, ok := r.votes[addr]; ok {
		return own.Cell
	}
	for _, other := range r.given {
		if vote := r.votes[other]; slices.Contains(vote.Members, other) && slices.Contains(vote.Members, addr) {
			return vote.Cell
		}
	}
	return 0
}

func (r *Roster) settleOn(cell uint64) {
	r.cell = cell
	for _, addr := range r.given {
		if vote, ok := r.votes[addr]; ok {
			_ = r.Heard(addr, vote) // which learns its members, or marks it as foreign
		}
	}
	r.votes, r.missed = nil, nil
}

func (r *Roster) ambiguity() error {
	var places []string
	for _, addr := range r.given {
		if id := r.cellAt(addr); id != 0 {
			places = append(places, fmt.Sprintf("%s is in the cell with id %d", addr, id))
		}
	}
	return fmt.Errorf("%w: %s", ErrAmbiguous, strings.Join(places, ", "))
}

func (r *Roster) learn(answer Answer) {
	if answer.Current && len(answer.Members) > 0 {
		r.members = slices.Clone(answer.Members)
		r.learned = slices.DeleteFunc(r.learned, func(addr string) bool { return !slices.Contains(r.members, addr) })
	}
	for _, addr := range answer.Members {
		if addr != "" && !slices.Contains(r.given, addr) && !slices.Contains(r.learned, addr) {
			r.learned = append(r.learned, addr)
		}
	}
	r.learned = r.learned[max(len(r.learned)-maxLearned, 0):]
}

func (r *Roster) foreignError(addr string) error {
	return fmt.Errorf("%s %w: its id is %d, and the one wanted has id %d", addr, ErrForeign, r.foreign[addr], r.cell)
}

// Stray returns an ErrForeign if a given address belongs to another cell.
func (r *Roster) Stray() error {
	for _, addr := range r.given {
		if r.foreign[addr] != 0 {
			return r.foreignError(addr)
		}
	}
	return nil
}

// AllForeign reports whether every known address belongs to another cell.
func (r *Roster) AllForeign() bool {
	return !slices.ContainsFunc(r.Addrs(), func(addr string) bool { return r.foreign[addr] == 0 })
}
