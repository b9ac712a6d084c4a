// Package wire holds the messages that pass between hosts, replicas and readers, and the
// payload of a log entry.
package wire

//go:generate sh -c "protoc --plugin=protoc-gen-go=$(go tool -n protoc-gen-go) --go_out=. --go_opt=paths=source_relative *.proto"

// Each version changes by itself, and an unknown value of it is refused. The protocols grow only by
// fields that a peer may ignore, and whatever a peer must not ignore waits for the cell's level.
const (
	// EntryVersion is that of a stored Entry. Raising it needs a way to read the logs of earlier releases.
	EntryVersion = 1
	// RaisingEntryVersion is that of an Entry which raises the cell's level. A replica that knows no levels stops at it.
	RaisingEntryVersion = 2
	// DropEntryVersion is that of an Entry which tells of a drop. A reader that knows no levels would take the drop for a loss, and stops.
	DropEntryVersion = RaisingEntryVersion
	// ShipVersion is that of the ship service, which hosts and replicas of releases 0.3 and later speak.
	ShipVersion = 3
	// ReadVersion is that of the read service, which released readers also speak.
	ReadVersion = 1
)

// MaxClocks is how many of a host's wrong clocks its cell keeps.
const MaxClocks = 16

// The services of a replica's port.
const (
	ShipService = "ship"
	ReadService = "read"
)
