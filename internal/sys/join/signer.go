package join

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/httpapi"
	"github.com/larchpoint/plimsoll/internal/sys/link"
)

const (
	// reloadEvery is how long a signer goes by one reading of its directory.
	reloadEvery = time.Second
	// exchangeTimeout limits one request, with its handshake, at both ends.
	exchangeTimeout = 10 * time.Second
)

// Signer signs hosts' requests. It keeps no record of hosts, so any number of signers can serve copies of one directory.
type Signer struct {
	dir      string
	keeper   *link.RevocationKeeper
	valid    time.Duration
	log      *slog.Logger
	requests *prometheus.CounterVec
	warnings *rate.Limiter // anyone can connect, and must not be able to flood the log with refusals

	mu     sync.Mutex
	issuer *issuer // the last reading that succeeded
	fault  error   // of the last reading
	readAt time.Time
}

// NewSigner reads a directory that certs.IssueSigner has filled. Each certificate will last for valid.
// The signer keeps a copy of the revocations in stateDir, unless that is empty.
func NewSigner(dir, stateDir string, valid time.Duration, log *slog.Logger) (*Signer, error) {
	s := &Signer{dir: dir, keeper: link.NewRevocationKeeper(stateDir), valid: valid, log: log, issuer: &issuer{}, warnings: rate.NewLimiter(1, 100)}
	s.requests = prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "plimsoll_signer_requests_total", Help: "Requests for a certificate, by what became of them.",
	}, []string{"outcome"})
	for _, o := range outcomes {
		s.requests.WithLabelValues(string(o))
	}
	if err := s.Ready(); err != nil || stateDir == "" {
		return s, err
	}
	if err := checkWritable(stateDir); err != nil {
		return nil, fmt.Errorf("the signer cannot keep its revocations, so an old %s would undo them: give a --state-dir that it can write: %w", link.RevokedFile, err)
	}
	return s, nil
}

func checkWritable(dir string) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return os.NewSyscallError("access "+dir, unix.Access(dir, unix.W_OK))
}

// Register adds the signer's metrics.
func (s *Signer) Register(metrics prometheus.Registerer) {
	ready := prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "plimsoll_signer_ready", Help: "1 while the signer can sign."}, func() float64 {
		if s.Ready() != nil {
			return 0
		}
		return 1
	})
	expiry := prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "plimsoll_signer_ca_expiry_timestamp_seconds", Help: "When the joining CA expires."}, func() float64 {
		i, _ := s.current() // plimsoll_signer_ready shows a fault
		return float64(i.ca.Certificate().NotAfter.Unix())
	})
	metrics.MustRegister(s.requests, ready, expiry)
}

// Ready returns why the signer cannot sign, if it cannot.
func (s *Signer) Ready() error {
	_, err := s.current()
	return err
}

// current follows the directory. With an error it returns the last good reading, which is good only for a handshake:
// a revocation list that cannot be read may name the next caller.
func (s *Signer) current() (*issuer, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.readAt) >= reloadEvery {
		s.readAt = time.Now()
		s.fault = s.reload()
	}
	return s.issuer, s.fault
}

// follow reads the directory until ctx ends, so that the signer keeps a new revocation although no host is asking.
func (s *Signer) follow(ctx context.Context) {
	for clock.Sleep(ctx, reloadEvery) {
		_, _ = s.current() // Ready and each reply give a fault
	}
}

func (s *Signer) reload() error {
	next, err := loadIssuer(s.dir, s.keeper)
	if err != nil {
		return fmt.Errorf("the signer's directory %s: %w", s.dir, err)
	}
	s.issuer = next
	if end := next.ca.Certificate().NotAfter; time.Now().After(end) {
		return fmt.Errorf("the joining CA expired at %s", end.Format(time.RFC3339))
	}
	return nil
}

// Serve answers on a TCP listener until ctx ends. It uses TLS, and asks callers for no certificate.
func (s *Signer) Serve(ctx context.Context, listener net.Listener) error {
	var following sync.WaitGroup
	defer following.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	following.Go(func() { s.follow(ctx) })
	mux := http.NewServeMux()
	mux.HandleFunc("POST "+signPath, func(w http.ResponseWriter, r *http.Request) {
		granted, outcome, err := s.answer(w, r)
		s.requests.WithLabelValues(string(outcome)).Inc()
		if err == nil {
			httpapi.Reply(w, granted)
			return
		}
		if s.warnings.Allow() {
			s.log.Warn("refusing a certificate", "from", r.RemoteAddr, "outcome", string(outcome), "error", err)
		}
		httpapi.Fail(w, err)
	})
	server := &http.Server{
		Handler: mux, ReadTimeout: exchangeTimeout, WriteTimeout: exchangeTimeout, MaxHeaderBytes: 4 << 10,
		ErrorLog: slog.NewLogLogger(s.log.Handler(), slog.LevelDebug),
	}
	server.SetKeepAlivesEnabled(false)
	defer context.AfterFunc(ctx, func() { _ = server.Close() })() // a host that is cut off asks again
	err := server.Serve(tls.NewListener(listener, &tls.Config{
		MinVersion: tls.VersionTLS13, SessionTicketsDisabled: true,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			i, _ := s.current() // the reply will give the fault
			return i.serving, nil
		},
	}))
	if errors.Is(err, http.ErrServerClosed) {
		return nil
	}
	return err
}

func (s *Signer) answer(w http.ResponseWriter, r *http.Request) (grant, outcome, error) {
	var req request
	if err := httpapi.Decode(w, r, &req); err != nil { // whose text could quote a token
		return grant{}, malformed, cell.Errorf(cell.CodeOf(err), "the body is not a request for a certificate, in JSON of at most %d bytes", httpapi.MaxControlBytes)
	}
	i, err := s.current()
	if err != nil {
		return grant{}, failed, cell.Errorf(cell.Unavailable, "%v", err)
	}
	v := i.decide(req, time.Now())
	if v.refusal != nil {
		return grant{}, v.outcome, cell.Errorf(cell.Forbidden, "%v", v.refusal)
	}
	granted, name := i.trust, v.asked.Subject.CommonName
	if granted.Certificate, err = i.ca.SignHost(name, v.asked.PublicKey, s.valid); err != nil {
		return grant{}, failed, err
	}
	if v.outcome == joined {
		s.log.Info("a host has joined", "host", name, "token_id", v.tokenID, "from", r.RemoteAddr)
	}
	return granted, v.outcome, nil
}
