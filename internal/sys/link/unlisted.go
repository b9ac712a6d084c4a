package link

import (
	"net/http"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/cell"
)

// A RevokedFile that does not load may name anybody. So a process that has one serves nobody, and says why.

// pathsThatSayWhy are served all the same. They have no events or bills, and change nothing.
var pathsThatSayWhy = []string{"/healthz", "/readyz", "/metrics", "/v1/status"}

// noteLists takes the result of a reading of RevokedFile. A fault counts once it has outlasted the copying of a file.
func (k *keyring) noteLists(err error) {
	switch {
	case err == nil:
		k.listsFailedAt = time.Time{}
		k.listsFault.Store(nil)
	case k.listsFailedAt.IsZero():
		k.listsFailedAt = k.readAt
	case k.readAt.Sub(k.listsFailedAt) >= reloadEvery/2:
		k.listsFault.Store(&err)
	}
}

// unsure returns an error while nothing says who is revoked. Its code sends a caller to another replica.
func (k *keyring) unsure() error {
	if fault := k.listsFault.Load(); fault != nil {
		return cell.Errorf(cell.Unavailable, "nobody is served until the revocation list in %s loads: %v", k.dir, *fault)
	}
	return nil
}

func (n *Net) refuseWhileUnsure(r *http.Request) error {
	if r.TLS == nil || slices.Contains(pathsThatSayWhy, r.URL.Path) {
		return nil
	}
	return n.keys.unsure()
}

// unsureAsReplica keeps such a replica from its peers too, or it could go on leading a cell that it does not serve.
func (k *keyring) unsureAsReplica() error {
	err := k.unsure()
	if err == nil {
		return nil
	}
	if config, _ := k.current(); !PeerOfCertificate(config.Certificates[0].Leaf).Is(Replica) { // it has loaded before
		return nil
	}
	return err
}
