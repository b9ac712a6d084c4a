// Package report defines the record that each machine of a run writes, and merges the records
// into a checked report and a plot.
//
// A record file is gzip, which carries its checksum, around one JSON object with a "version".
package report

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/sim/check"
	"github.com/larchpoint/plimsoll/internal/testing/sim/workload"
	"github.com/larchpoint/plimsoll/internal/testing/truth"
)

const (
	recordVersion  = 3
	maxRecordBytes = 256 << 20
)

// Record is what one machine saw. Its durations count from the start of live load.
type Record struct {
	Version  int `json:"version"`
	Workload workload.Workload
	Machine  int
	Machines int
	Origin   event.Time // the run's true time at the start of live load
	HostDir  string
	TLS      bool

	Violations []check.Violation
	Aborted    bool          // the machine did not finish its part, so its counts prove nothing
	FaultsDone []int         // indexes into Workload.Faults
	Ready      time.Duration // how long the machine took to start its processes and enrol its hosts
	Swapped    time.Duration // the longest time from a replica's destruction to its swap
	Counters   []Counters

	// Of the machine's hosts.
	Trails                             map[string]check.Trail // what must have landed; of an exposed host, only the count that its audit matched
	Owed                               *truth.Account         // by those that are not Watched
	Offered, Saved, Destroyed, Backlog uint64
	Append, Landed                     *Histogram
	HealthyOffered, HealthyUnsaved     uint64 // of the live load of the hosts that are Healthy
	Granted, Acked                     *Histogram
	HostsCPU                           time.Duration
	HostsRSS                           int64 // the sum of the processes' peaks
	WorstHostLanded                    time.Duration
	Crossings                          map[string][]Crossing // for each of TimedEnds

	Replicas []Replica
	Cells    []Cell
	Billers  []Biller
}

// Replica is what one replica used from the start of live load.
type Replica struct {
	Cell   int
	Bytes  int64
	CPU    time.Duration
	MaxRSS int64
	Sizes  []Size
}

// Size is what a replica took at one moment.
type Size struct {
	At        time.Duration
	Disk, RSS int64
}

// Cell is what a cell's checker saw.
type Cell struct {
	Cell           int
	Hosts          map[string]check.Landed
	Windows        []check.Window
	Owed           *truth.Account // by the hosts that are Watched
	Shared         []truth.Landed // every event, if sandboxes move between hosts
	Dues           *CellDues      // if the biller closed at the cutoff
	Samples        []Sample
	Sealed         []Rise // of the checker's watermark
	Named          []Naming
	BacklogRead    time.Duration // when the reader had decoded the whole backlog
	Elections      uint64
	FaultElections map[int]uint64 // by index into Workload.Faults
	Final          event.Time     // the watermark that ended the run; hosts are stopped after it
	Unanswered     time.Duration  // the longest that no replica answered a query
}

// Sample is a cell's progress at one moment.
type Sample struct {
	At     time.Duration
	Lag    time.Duration // of the watermark behind true time
	Events uint64
}

// Naming is a time when held_by began to give a reason for a host that is under a fault.
type Naming struct {
	At     time.Duration
	Host   string
	Reason cell.Reason
}

// Biller is what one biller did.
type Biller struct {
	Biller      int
	Closes      []Close        // of the windows that end after the backlog, or live load, starts
	Read        []Rise         // of its watermark
	Billed      []check.Window // from its database, if they have events
	BilledUntil event.Time
	Charged     *truth.Account  // in the windows before Workload.AccountedUntil
	Early       *EarlyRows      // if it closed by tenant
	Dues        *BillerDues     // if it closed at the cutoff
	Unproven    bool            // the last of its windows passed hosts, and the next was too far off to wait for
	Listings    []check.Listing // the drops in each window's bill
	CPU         time.Duration   // of the busier process, if there is a standby
	Windows     int
	Stall       time.Duration
	BacklogRead time.Duration // when its watermark passed the backlog
	MaxRSS      int64
}

// Close says that the window ending at End was committed at At.
type Close struct{ End, At time.Duration }

// Encode returns the record's file.
func (r *Record) Encode() ([]byte, error) {
	var file bytes.Buffer
	zip := gzip.NewWriter(&file)
	r.Version = recordVersion
	err := errors.Join(json.NewEncoder(zip).Encode(r), zip.Close())
	return file.Bytes(), err
}

// DecodeRecord reads what Encode wrote.
func DecodeRecord(file []byte) (*Record, error) {
	zip, err := gzip.NewReader(bytes.NewReader(file))
	var text []byte
	if err == nil {
		text, err = io.ReadAll(io.LimitReader(zip, maxRecordBytes))
	}
	var head struct{ Version int }
	if err == nil {
		err = json.Unmarshal(text, &head)
	}
	if err != nil {
		return nil, fmt.Errorf("not a whole record: %w", err)
	}
	if head.Version != recordVersion {
		return nil, fmt.Errorf("the record has format version %d, and this release reads version %d", head.Version, recordVersion)
	}
	r := new(Record)
	if err := json.Unmarshal(text, r); err != nil {
		return nil, err
	}
	return r, r.Workload.Check()
}
