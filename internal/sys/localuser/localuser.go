// Package localuser decides which users of this machine may use a loopback port that has no TLS.
// The kernel says which user owns the client's socket, so a client such as curl sends no secret.
package localuser

import (
	"fmt"
	"net/netip"
	"os"
	"os/user"
	"slices"
	"strconv"
)

// ServiceGroup is the group of the packaged services. Its members are always admitted.
const ServiceGroup = "plimsoll"

// Policy admits root, the user of this process, and the members of some groups.
type Policy struct {
	groupIDs []string
}

// NewPolicy admits the members of ServiceGroup, if the machine has that group, and those of the named group, if any.
func NewPolicy(group string) (Policy, error) {
	var policy Policy
	if services, err := user.LookupGroup(ServiceGroup); err == nil {
		policy.groupIDs = []string{services.Gid}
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
