package shipper

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/release"
)

const (
	retryFirst   = 20 * time.Millisecond
	retryLast    = 200 * time.Millisecond
	retryLongest = 320 * time.Millisecond // dials are nearly all that a host does while it is cut off and idle
	retryDenied  = 2 * time.Second
	// A replica that did not answer is passed over for this long, even if others name it as leader.
	shunFor     = time.Second
	maxReplicas = 32
)

// ErrDenied marks a refusal that retrying will not end.
var ErrDenied = errors.New("refused by the store")

var agentVersion = release.Version()

// route chooses the replica to try.
type route struct {
	replicas []string
	current  int
	hint     string // the leader, as a replica named it
	answered bool   // the present attempt has been refused in words
	failures int    // attempts since the last welcome
	silent   int    // attempts since the last answer
	shunned  string
	shunEnd  time.Duration
	hinted   bool          // the present attempt followed a hint at once
	pace     time.Duration // the last that a leader set; it tells how crowded the cell is
	again    time.Duration // paces deliberate reconnections
}

func (r *route) learn(replicas []string) {
	for _, addr := range replicas {
		if addr != "" && !slices.Contains(r.replicas, addr) && len(r.replicas) < maxReplicas {
			r.replicas = append(r.replicas, addr)
		}
	}
}

// Attempt is one try at a connection.
type Attempt struct {
	Addr  string
	Hello *wire.Up
}

// Connect begins an attempt.
func (s *Shipper) Connect() Attempt {
	state := s.j.State()
	hello := &wire.Hello{Version: wire.ShipVersion, CellId: state.CellID, Host: state.Host, Fence: s.opt.Adopt && s.replay == nil}
	hello.AgentVersion = agentVersion
	enrolment := &state.Enrolment
	if state.Next != nil {
		hello.SearchedLife = state.Next.Life
		enrolment, hello.SearchedEpoch, hello.BranchAhead = state.Next, uint32(state.Next.Searched), state.Next.Ahead
		hello.KeepTimes, hello.KeepFrom = state.Next.KeepTimes, int64(state.Next.KeepFrom)
	} else {
		hello.Epoch, hello.EnrolFloor = uint32(state.Epoch), int64(state.EnrolFloor)
	}
	hello.JournalId = enrolment.JournalID
	if b := enrolment.Branch; b != nil {
		hello.Branch = &wire.Branch{Epoch: uint32(b.Epoch), Seq: uint64(b.Seq), Sum: uint64(b.Sum)}
	}
	hello.Gap = gapOf(enrolment, state.Next == nil)
	return Attempt{s.replicas[s.current], &wire.Up{Hello: hello}}
}

func (s *Shipper) refused(r *wire.Refusal) error {
	s.learn(r.Replicas)
	s.learn([]string{r.Leader})
	s.answered, s.hint = true, r.Leader
	switch r.Kind {
	case wire.RefusalKind_REFUSAL_RESYNC:
		if next := s.j.State().Next; !s.welcomed && next != nil && next.Branch != nil {
			// Another copy has branched or landed more since the search.
			if err := s.j.Prepare(nil); err != nil {
				return err
			}
		}
		return fmt.Errorf("%s: %w", r.Message, ErrReconnect)
	case wire.RefusalKind_REFUSAL_RENUMBER:
		if s.replay != nil {
			return s.endReplay("was refused: " + r.Message)
		}
		return cmp.Or(s.renumber(r), fmt.Errorf("%s; going on under a new epoch: %w", r.Message, ErrReconnect))
	case wire.RefusalKind_REFUSAL_DENIED, wire.RefusalKind_REFUSAL_BAD_BATCH:
		if s.replay != nil {
			return s.endReplay("was refused: " + r.Message)
		}
		return fmt.Errorf("%w: %s", ErrDenied, r.Message)
	}
	return fmt.Errorf("%s does not take events now: %s", s.replicas[s.current], r.Message)
}

// Disconnected ends an attempt or a connection, and returns how long to wait before the next.
func (s *Shipper) Disconnected(cause error, now clock.Now) time.Duration {
	s.j.Disconnected()
	welcomed, answered, hint := s.welcomed, s.answered, s.hint
	s.session, s.answered, s.hint = session{}, false, ""
	if s.left {
		return 0
	}
	s.problem = cause.Error()
	if errors.Is(cause, ErrReconnect) {
		// A few in a row are normal. Two copies that keep displacing each other must not spin.
		s.again = max(s.again, now.Boot-4*retryLast) + retryLast
		return min(max(s.again-now.Boot, 0), retryLast)
	}
	if welcomed {
		s.failures, s.silent = 0, 0
	}
	switch {
	case !answered:
		s.silent, s.shunned, s.shunEnd = s.silent+1, s.replicas[s.current], now.Boot+shunFor
	case s.silent >= len(s.replicas): // none answered, so the fault was this host's own, and it is over
		s.silent, s.failures, s.shunned = 0, 0, ""
	default:
		s.silent = 0
	}
	s.failures++
	usable := func(i int) bool { return i >= 0 && (s.replicas[i] != s.shunned || now.Boot >= s.shunEnd) }
	if i := slices.Index(s.replicas, hint); usable(i) && i != s.current {
		if s.current = i; !s.hinted {
			s.hinted = true
			return 0
		}
	} else if s.current = (s.current + 1) % len(s.replicas); !usable(s.current) {
		s.current = (s.current + 1) % len(s.replicas)
	}
	s.hinted = false
	if errors.Is(cause, ErrDenied) {
		return retryDenied
	}
	// Slow down gently: an election is over after a dozen tries.
	wait := min(retryFirst*time.Duration(1+s.failures/2), retryLongest)
	// A connection costs several messages, and after a failover the whole cell makes one.
	return wait/2 + s.opt.Jitter(wait/2+3*s.pace)
}
