// Package roster is what a client knows of its cell: which cell it is, and where its replicas are.
// Agents, readers and commands all use it. It holds no goroutine, clock or socket.
//
// An address says nothing certain about a cell, since machines move and lists are mistyped. So a
// client names its cell, or else needs a majority of its addresses. A roster then settles on that
// cell's id, for good, and takes replies and members from that cell alone.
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
	ErrMisnamed  = errors.New("no address belongs to the cell")
	ErrUnnamed   = errors.New("no cell is named, and most of the addresses have not answered for one")
)

// Answer is what a reply says of the replica that sent it.
type Answer struct {
	Cell    uint64   // zero if the replica belongs to none yet
	Name    string   // the cell's; empty if the reply does not give it
	Members []string // empty if the reply does not list them
	// Current says that the replica is in touch with its cell, so that whoever it leaves out has left.
	Current bool
}

// Roster is one client's knowledge. It is not safe for concurrent use.
type Roster struct {
	name    string            // empty if the client gave none
	cell    uint64            // zero until settled
	given   []string          // never dropped: they may be the only way through a NAT
	learned []string          // the oldest first
	members []string          // the last current list
	foreign map[string]uint64 // the other cell that each address last answered for

	// Until settled: what each given address has answered, and which have failed to since the first answer.
	votes  map[string]Answer
	missed map[string]bool
}

// New returns a roster that starts from the target's addresses. A zero cell is settled by their answers.
func New(target Target, cell uint64) *Roster {
	r := &Roster{name: target.Name, cell: cell, foreign: map[string]uint64{}, votes: map[string]Answer{}, missed: map[string]bool{}}
	for _, addr := range target.Addrs {
		if !slices.Contains(r.given, addr) {
			r.given = append(r.given, addr)
		}
	}
	return r
}

// Cell returns the cell's id, which is zero until it is settled.
func (r *Roster) Cell() uint64 { return r.cell }

// AwaitsName reports whether the client has named a cell, and has yet to learn its id.
func (r *Roster) AwaitsName() bool { return r.cell == 0 && r.name != "" }

// Addrs returns every address to try, the given ones first. A foreign one stays, as it may move back.
func (r *Roster) Addrs() []string { return slices.Concat(r.given, r.learned) }

// Beside returns the addresses of the other replicas. A replica can have both an advertised address and a given one,
// so these are of the same kind as addr.
func (r *Roster) Beside(addr string) []string {
	addrs := r.members
	if !slices.Contains(addrs, addr) {
		addrs = r.given
	}
	return slices.DeleteFunc(slices.Clone(addrs), func(other string) bool { return other == addr })
}

// Size estimates the number of replicas, each of which may have two addresses.
func (r *Roster) Size() int { return max(len(r.given), len(r.learned), len(r.members)) }

// Heard takes an answer from addr. It returns nil if the reply may be used.
func (r *Roster) Heard(addr string, answer Answer) error {
	if answer.Cell == 0 {
		r.Missed(addr)
		return nil
	}
	if r.AwaitsName() && answer.Name == "" {
		return r.Settle()
	}
	if r.cell == 0 {
		if len(r.votes) == 0 {
			clear(r.missed) // whatever kept the client from every address may be over
		}
		if earlier := r.votes[addr]; answer.Name != "" || answer.Cell != earlier.Cell { // or it only says less
			r.votes[addr] = answer
		}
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

// Missed notes that addr did not say which cell it belongs to.
func (r *Roster) Missed(addr string) {
	if r.cell == 0 {
		r.missed[addr] = true
		_ = r.Settle() // the next answer gets the error
	}
}

// Settle returns nil once the cell is known. That is the cell of most of the given addresses, unless it has the wrong
// name. Once all have been tried, one address is enough for a named cell, if no other cell answers to that name.
func (r *Roster) Settle() error {
	if r.cell != 0 {
		return nil
	}
	shares, pending, misnamed := map[uint64]int{}, false, 0
	var last Answer
	for _, addr := range r.given {
		switch vote := r.voteOf(addr); {
		case vote.Cell == 0:
			pending = pending || !r.missed[addr]
		case r.name != "" && vote.Name != r.name:
			misnamed++
		default:
			last = vote
			if shares[vote.Cell]++; 2*shares[vote.Cell] > len(r.given) {
				r.settleOn(vote.Cell)
				return nil
			}
		}
	}
	switch {
	case misnamed == len(r.given):
		return fmt.Errorf("%w %q: %s", ErrMisnamed, r.name, r.places())
	case len(shares) == 0 && misnamed > 0:
		return fmt.Errorf("cell %q has not answered, and %s: %w", r.name, r.places(), ErrUnsettled)
	case pending || len(shares) == 0:
		return ErrUnsettled
	case len(shares) > 1:
		return fmt.Errorf("%w: %s", ErrAmbiguous, r.places())
	case r.name == "":
		return fmt.Errorf("%w: %s; if you mean that cell, give --store %v", ErrUnnamed, r.places(), Target{last.Name, r.given})
	}
	r.settleOn(last.Cell)
	return nil
}

// voteOf returns the answer of addr, or else that of a member which lists it.
func (r *Roster) voteOf(addr string) Answer {
	if own, ok := r.votes[addr]; ok {
		return own
	}
	for _, other := range r.given {
		if vote := r.votes[other]; slices.Contains(vote.Members, other) && slices.Contains(vote.Members, addr) {
			return vote
		}
	}
	return Answer{}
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

// places says which cell each address is in, as far as that is known.
func (r *Roster) places() string {
	var places []string
	for _, addr := range r.given {
		if vote := r.voteOf(addr); vote.Cell != 0 {
			places = append(places, fmt.Sprintf("%s is in cell %q, with id %d", addr, vote.Name, vote.Cell))
		}
	}
	return strings.Join(places, "; ")
}

// Mistaken reports whether an error of Settle lasts until the target is corrected.
func Mistaken(err error) bool { return errors.Is(err, ErrAmbiguous) || errors.Is(err, ErrMisnamed) }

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
