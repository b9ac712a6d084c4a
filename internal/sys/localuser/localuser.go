// Package localuser decides which users of this machine may use a loopback port that has no TLS.
// The kernel says which user owns the client's socket, so a client such as curl sends no secret.
package localuser

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/user"
	"slices"
	"strconv"
	"time"

	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// ServiceGroup is the group of the packaged services. Its members are always admitted.
// It is a variable so that a test can stand in for a machine with the package.
var ServiceGroup = "plimsoll"

// Policy admits root, the user of this process, and the members of some groups.
type Policy struct {
	groupIDs []string
	packaged bool // the machine has ServiceGroup
}

// NewPolicy admits the members of ServiceGroup, if the machine has that group, and those of the named group, if any.
func NewPolicy(group string) (Policy, error) {
	var policy Policy
	if services, err := user.LookupGroup(ServiceGroup); err == nil {
		policy.groupIDs, policy.packaged = []string{services.Gid}, true
	}
	if group == "" {
		return policy, nil
	}
	named, err := user.LookupGroup(group)
	if err != nil {
		return policy, err
	}
	policy.groupIDs = append(policy.groupIDs, named.Gid)
	return policy, nil
}

// Admit refuses the TCP connection from client to server, unless the policy admits the owner of the client's socket.
func (p Policy) Admit(client, server netip.AddrPort) error {
	uid, err := socketOwner(client, server)
	if err != nil {
		return fmt.Errorf("the user of this connection cannot be found: %w", err)
	}
	if p.admits(uid) {
		return nil
	}
	return fmt.Errorf("it is closed to user %d", uid)
}

// ErrNotAService says that a port belongs to a user who does not run the packaged services.
var ErrNotAService = errors.New("it is served by a user who may be posing as the service")

// Trust refuses the TCP connection from client to server, unless the policy admits the owner of the server's socket. It waits
// until the server has accepted the connection. A machine with no ServiceGroup gives no way to tell who should be serving.
func (p Policy) Trust(ctx context.Context, client, server netip.AddrPort) error {
	if !p.packaged {
		return nil
	}
	uid, err := socketOwner(server, client)
	for pause := time.Millisecond; errors.Is(err, errNoOwner) && clock.Sleep(ctx, pause); pause *= 2 {
		uid, err = socketOwner(server, client)
	}
	if err == nil && !p.admits(uid) {
		err = fmt.Errorf("%w (%d)", ErrNotAService, uid)
	}
	return err
}

func (p Policy) admits(uid int) bool { return uid == 0 || uid == os.Geteuid() || p.inGroup(uid) }

// inGroup reads the user's groups each time, so that a new member needs no restart of the server.
func (p Policy) inGroup(uid int) bool {
	account, err := user.LookupId(strconv.Itoa(uid))
	if err != nil {
		return false
	}
	groupIDs, err := account.GroupIds()
	return err == nil && slices.ContainsFunc(groupIDs, func(id string) bool { return slices.Contains(p.groupIDs, id) })
}
