package host

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"sync"
	"time"

	"github.com/larchpoint/plimsoll/internal/sys/join"
	"github.com/larchpoint/plimsoll/internal/sys/logqueue"
)

// JoinedTLSDir is the subdirectory of Options.Dir in which Join keeps the host's key, unless Options.TLSDir is set.
const JoinedTLSDir = "tls"

// Membership keeps a joined host's certificate renewed, until Close.
type Membership struct {
	member   *join.Member
	stop     context.CancelFunc
	renewing sync.WaitGroup
}

// Join gets the host a name and a certificate from the signer at a URL, with the token in a file. It sets o.Host, and
// o.TLSDir if that is empty. Call it before each Open.
//
// Only the first call for a directory needs the token and waits for the signer, until ctx ends. A refusal is a
// *cell.Error with the code Forbidden. The name belongs to the key in o.TLSDir, so keep that directory for as
// long as the journal.
func Join(ctx context.Context, o *Options, signerURL, tokenFile string) (*Membership, error) {
	if o.Dir == "" {
		return nil, errors.New("joining needs Options.Dir")
	}
	log := logqueue.New(cmp.Or(o.Log, slog.New(slog.DiscardHandler)))
	defer log.Flush()
	dir := cmp.Or(o.TLSDir, filepath.Join(o.Dir, JoinedTLSDir))
	member, err := join.Join(ctx, join.Config{Signer: signerURL, TokenFile: tokenFile, Dir: dir, Log: log.Logger()})
	if err != nil {
		return nil, err
	}
	o.Host, o.TLSDir = member.Name(), dir
	ctx, stop := context.WithCancel(context.WithoutCancel(ctx))
	m := &Membership{member: member, stop: stop}
	m.renewing.Go(func() { member.Renew(ctx) })
	return m, nil
}

// FailingFor returns how long renewal has been failing, or zero. Options.Log is told the cause.
func (m *Membership) FailingFor() time.Duration { return m.member.FailingFor() }

// Close stops the renewals. Call it after the journal's Retire or Close.
func (m *Membership) Close() {
	m.stop()
	m.renewing.Wait()
}
