package cli

import (
	"crypto/x509"
	"fmt"
	"math/big"
	"path/filepath"
	"time"

	"github.com/larchpoint/plimsoll/internal/sys/certs"
	"github.com/larchpoint/plimsoll/internal/sys/link"
)

type certsCACmd struct {
	CADir string        `name:"ca-dir" required:"" help:"Where to put the CA. Keep it off the fleet." placeholder:"DIR"`
	Valid time.Duration `default:"87600h" help:"How long it is valid."`
}

func (cmd *certsCACmd) checkFlags() error { return checkPositive("--valid", cmd.Valid) }

func (cmd *certsCACmd) Run(c *console) error {
	if err := certs.NewCA(cmd.CADir, cmd.Valid); err != nil {
		return err
	}
	if _, err := certs.AddJoiningCA(cmd.CADir); err != nil {
		return err
	}
	fmt.Fprintf(c.Out, "Made a CA in %s.\n", cmd.CADir)
	return nil
}

// certificateFlags say whom a certificate is for.
type certificateFlags struct {
	Role link.Role `arg:"" enum:"replica,host,reader,biller,operator" help:"replica, host, reader, biller or operator."`
	Name string    `arg:"" help:"A replica's DNS name or IP address, a host's --host, or who the reader, biller or operator is."`
	Out  string    `required:"" help:"The directory to fill." placeholder:"DIR"`
	Addr []string  `help:"Other DNS names and IP addresses that it is reached by."`
	Cell string    `help:"For a replica, the name of its cell. Other cells, and their clients, then refuse it." placeholder:"NAME"`
}

func (f *certificateFlags) request() certs.Request {
	return certs.Request{Role: f.Role, Name: f.Name, Cell: f.Cell, Addrs: f.Addr}
}

func (f *certificateFlags) checkFlags() error {
	if f.Role == link.Replica && f.Cell == "" {
		return usagef("a replica's certificate needs the name of its cell: give --cell NAME; `plimsoll status` shows that of a running cell")
	}
	return usage(f.request().Check())
}

type certsRequestCmd struct{ certificateFlags }

func (cmd *certsRequestCmd) Run(c *console) error {
	if err := certs.WriteRequest(cmd.Out, cmd.request()); err != nil {
		return err
	}
	fmt.Fprintf(c.Out, "Send %s to be signed. The key stays here.\n", filepath.Join(cmd.Out, certs.RequestFile))
	return nil
}

type certsIssueCmd struct {
	certificateFlags
	CADir   string        `name:"ca-dir" required:"" help:"The CA's directory." placeholder:"DIR"`
	Request string        `help:"Sign this request, and make no key." placeholder:"FILE"`
	Valid   time.Duration `default:"8760h" help:"How long it is valid."`
}

func (cmd *certsIssueCmd) checkFlags() error {
	if err := cmd.certificateFlags.checkFlags(); err != nil {
		return err
	}
	return checkPositive("--valid", cmd.Valid)
}

func (cmd *certsIssueCmd) Run(c *console) error {
	req, peer := cmd.request(), link.PeerAs(cmd.Role, cmd.Name)
	req.Valid = cmd.Valid
	if cmd.Request != "" {
		if err := certs.Sign(cmd.CADir, cmd.Out, cmd.Request, req); err != nil {
			return err
		}
		fmt.Fprintf(c.Out, "Signed a certificate for %s. Put the files in %s beside its key.\n", peer, cmd.Out)
		return nil
	}
	if err := certs.Issue(cmd.CADir, cmd.Out, req); err != nil {
		return err
	}
	fmt.Fprintf(c.Out, "Made a certificate for %s. Use it with --tls-dir %s.\n", peer, cmd.Out)
	return nil
}

type certsRevokeCmd struct {
	Role  link.Role `arg:"" enum:"replica,host,reader,biller,operator" help:"replica, host, reader, biller or operator."`
	Name  string    `arg:"" help:"The name that it was issued to."`
	CADir string    `name:"ca-dir" required:"" help:"The CA's directory." placeholder:"DIR"`
	Cert  string    `help:"Revoke only the certificate in this file." placeholder:"FILE"`
}

func (cmd *certsRevokeCmd) Run(c *console) error {
	peer := link.PeerAs(cmd.Role, cmd.Name)
	revoked, err := cmd.certificates(peer)
	if err != nil {
		return err
	}
	if len(revoked) > 0 { // a joined host has none on record
		if err := certs.Revoke(cmd.CADir, revoked); err != nil {
			return err
		}
	}
	if serial := cmd.joinedSerial(); serial != nil {
		if err := certs.RevokeJoined(cmd.CADir, cmd.Name, serial); err != nil {
			return err
		}
		fmt.Fprintf(c.Out, "Revoked every certificate that a signer has given to %s. The signers need the list too.\n", peer)
	}
	for _, cert := range revoked {
		fmt.Fprintf(c.Out, "Revoked the certificate %X of %s, which was valid until %s.\n", cert.SerialNumber, link.PeerOfCertificate(cert), cert.NotAfter.UTC().Format(time.DateOnly))
	}
	fmt.Fprintf(c.Out, "A process refuses that once %s is in its --tls-dir. Copy it now to everything that listens on a port.\n", filepath.Join(cmd.CADir, link.RevokedFile))
	return nil
}

// joinedSerial returns nil unless the command revokes a joined host by name.
func (cmd *certsRevokeCmd) joinedSerial() *big.Int {
	if cmd.Role != link.Host || cmd.Cert != "" {
		return nil
	}
	if joining, err := link.ReadJoiningCAs(cmd.CADir); err == nil && len(joining) == 0 { // the name only looks like a joined host's
		return nil
	}
	return certs.JoinedSerial(cmd.Name)
}

func (cmd *certsRevokeCmd) certificates(peer link.Peer) ([]*x509.Certificate, error) {
	if cmd.Cert == "" {
		issued, err := certs.IssuedTo(cmd.CADir, peer)
		if err == nil && len(issued) == 0 && cmd.joinedSerial() == nil {
			err = fmt.Errorf("%s has no record of a certificate for %s; for one that release 0.1 issued, give a copy with --cert", cmd.CADir, peer)
		}
		return issued, err
	}
	cert, err := certs.Read(cmd.Cert)
	if err == nil && !link.PeerOfCertificate(cert).SameHolder(peer) {
		err = fmt.Errorf("%s is for %s, and not %s", cmd.Cert, link.PeerOfCertificate(cert), peer)
	}
	return []*x509.Certificate{cert}, err
}
