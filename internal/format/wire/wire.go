// Package wire holds the messages that pass between hosts, replicas and readers, and the
// payload of a log entry.
package wire

import "math"

//go:generate sh -c "protoc --plugin=protoc-gen-go=$(go tool -n protoc-gen-go) --go_out=. --go_opt=paths=source_relative *.proto"

// Each version changes by itself, and any other value of it is refused.
const (
	// EntryVersion is that of a stored Entry. Raising it needs a way to read the logs of earlier releases.
	EntryVersion = 1
	// ShipVersion is that of the ship service, which hosts and replicas of one release speak.
	ShipVersion = 1
	// ReadVersion is that of the read service, which released readers also speak.
	ReadVersion = 1
)

// NotSearched is the Hello.SearchedEpoch of a branch that was planned with no search. No epoch is
// higher, so the store admits it, but marks it doubtful.
const NotSearched = math.MaxUint32

// AnswerCommand is how an operator answers a host that reports TROUBLE_ASKS.
const AnswerCommand = "plimsoll journal landed"

// The services of a replica's port.
const (
	ShipService = "ship"
	ReadService = "read"
)
