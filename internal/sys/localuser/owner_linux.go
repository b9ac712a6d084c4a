package localuser

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"net"
	"net/netip"
	"os"
	"slices"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// errNoOwner also covers a socket that its process has closed. The kernel gives such a socket no
// inode and the user 0, which must not pass for root.
var errNoOwner = errors.New("no process on this machine has its other end open")

// socketOwner returns the user who made the client's socket of a TCP connection within this machine.
func socketOwner(client, server netip.AddrPort) (int, error) {
	client, server = unmapped(client), unmapped(server)
	uid, err := ownerByNetlink(client, server)
	if err != nil { // a kernel may lack sock_diag, and a service's sandbox may forbid it
		return ownerByProc(client, server)
	}
	return uid, nil
}

func unmapped(addr netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(addr.Addr().Unmap(), addr.Port())
}

// The messages of sock_diag(7).
type (
	socketID struct {
		SourcePort, DestinationPort [2]byte // big-endian
		Source, Destination         [16]byte
		Interface                   uint32
		Cookie                      uint64
	}
	diagRequest struct {
		Header           unix.NlMsghdr
		Family, Protocol uint8
		_                [2]byte
		States           uint32
		ID               socketID
	}
	diagReply struct {
		Header     unix.NlMsghdr
		_          [4]byte
		ID         socketID
		_          [3]uint32
		UID, Inode uint32
	}
)

// ownerByNetlink asks the kernel for the one socket, in constant time.
func ownerByNetlink(client, server netip.AddrPort) (int, error) {
	const allStates, noCookie = ^uint32(0), ^uint64(0)
	request := diagRequest{Family: unix.AF_INET6, Protocol: unix.IPPROTO_TCP, States: allStates, ID: socketID{Cookie: noCookie}}
	request.Header = unix.NlMsghdr{Len: uint32(binary.Size(request)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	if client.Addr().Is4() {
		request.Family = unix.AF_INET
	}
	binary.BigEndian.PutUint16(request.ID.SourcePort[:], client.Port())
	binary.BigEndian.PutUint16(request.ID.DestinationPort[:], server.Port())
	copy(request.ID.Source[:], client.Addr().AsSlice())
	copy(request.ID.Destination[:], server.Addr().AsSlice())

	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return 0, err
	}
	kernel := os.NewFile(uintptr(fd), "sock_diag")
	defer kernel.Close()
	if err := binary.Write(kernel, binary.NativeEndian, &request); err != nil {
		return 0, err
	}
	var reply diagReply
	if err := binary.Read(kernel, binary.NativeEndian, &reply); err != nil { // an error's message is longer, as it quotes the request
		return 0, err
	}
	// If the connection has gone, the kernel answers with any listener on the client's port, which has no destination.
	if reply.Header.Type != unix.SOCK_DIAG_BY_FAMILY || reply.ID.DestinationPort != request.ID.DestinationPort || reply.Inode == 0 {
		return 0, errNoOwner
	}
	return int(reply.UID), nil
}

// ownerByProc reads the table of all TCP sockets.
func ownerByProc(client, server netip.AddrPort) (int, error) {
	proc, err := procfs.NewFS("/proc/self")
	if err != nil {
		return 0, err
	}
	sockets4, err := proc.NetTCP() //nolint:staticcheck // deprecated in favour of netlink, which has been tried
	if err != nil {
		return 0, err
	}
	sockets6, err := proc.NetTCP6() //nolint:staticcheck // as above
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, err
	}
	is := func(addr netip.AddrPort, ip net.IP, port uint64) bool {
		return uint64(addr.Port()) == port && ip.Equal(addr.Addr().AsSlice())
	}
	for _, socket := range slices.Concat(sockets4, sockets6) {
		if socket.Inode != 0 && is(client, socket.LocalAddr, socket.LocalPort) && is(server, socket.RemAddr, socket.RemPort) {
			return int(socket.UID), nil
		}
	}
	return 0, errNoOwner
}
