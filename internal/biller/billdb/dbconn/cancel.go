package dbconn

import (
	"context"
	"errors"
	"net"
	"sync/atomic"

	"github.com/jackc/pgx/v5"
)

// When a request is given up, the driver makes another connection to have the server cancel it. Each of a writer's
// connections has an *atomic.Bool that says whether it may. If not, the connection only closes.
const mayCancelKey = "plimsoll may cancel"

// mayCancel is the key of that in the context of an attempt to connect.
type mayCancel struct{}

var errUncancelled = errors.New("this request is not cancelled")

// guardCancelling prepares the settings of one connection.
func guardCancelling(ctx context.Context, config *pgx.ConnConfig) {
	may, dial := ctx.Value(mayCancel{}).(*atomic.Bool), config.DialFunc
	var socket net.Conn
	config.DialFunc = func(ctx context.Context, network, address string) (conn net.Conn, err error) {
		switch connecting := ctx.Value(mayCancel{}) != nil; {
		case connecting:
			socket, err = dial(ctx, network, address)
			return socket, err
		case may.Load():
			return dial(ctx, network, address)
		}
		return nil, errors.Join(errUncancelled, socket.Close())
	}
}

// Uncancelled makes a request of a writer that the server is never asked to cancel. A commit needs this:
// one that is cancelled stops waiting for synchronous standbys, and is shown to readers all the same.
func Uncancelled(conn *pgx.Conn, request func() error) error {
	if may, ok := conn.PgConn().CustomData()[mayCancelKey].(*atomic.Bool); ok {
		may.Store(false)
		defer func() { may.Store(!conn.IsClosed()) }() // the driver cancels in the background
	}
	return request()
}
