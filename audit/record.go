package main

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"strings"
	"sync"
	"time"
)

const recordVersion = 1

// micros is a time in microseconds since 1970, written as RFC 3339.
type micros int64

const second micros = 1_000_000

func (m micros) String() string {
	return time.UnixMicro(int64(m)).UTC().Format("2006-01-02T15:04:05.000000Z")
}

func (m micros) MarshalText() ([]byte, error) { return []byte(m.String()), nil }

func (m *micros) UnmarshalText(text []byte) error {
	t, err := time.Parse(time.RFC3339Nano, string(text))
	*m = micros(t.UnixMicro())
	return err
}

var started = time.Now()

// now follows the monotonic clock, so one recorder's times give the true order of its calls.
func now() micros { return micros(started.UnixMicro() + time.Since(started).Microseconds()) }

// integer is a decimal integer of any size. The API writes it as a number or as a string.
type integer string

func (n *integer) UnmarshalJSON(text []byte) error {
	*n = integer(strings.Trim(string(text), `"`))
	return nil
}

// usage is an event, as sent or as read.
type usage struct {
	Host       string             `json:"host,omitempty"`
	Epoch      uint64             `json:"epoch,omitempty"`
	Seq        uint64             `json:"seq,omitempty"`
	ID         string             `json:"id,omitempty"`
	Type       string             `json:"type"`
	Tenant     string             `json:"tenant"`
	Sandbox    string             `json:"sandbox"`
	Time       micros             `json:"time,omitempty"`
	Reported   micros             `json:"reported_time,omitempty"`
	ClockFault bool               `json:"clock_fault,omitempty"`
	Hold       string             `json:"hold,omitempty"`
	Values     map[string]integer `json:"values,omitempty"`
	Labels     map[string]string  `json:"labels,omitempty"`
}

// firstTimeLabel names the label in which the journal keeps the first time of an event that had three.
const firstTimeLabel = "plimsoll.first_time"

// asGiven returns the time that a landed event first had, and the labels that its caller gave.
func (e *usage) asGiven() (micros, map[string]string) {
	var first micros
	if e.Reported == 0 || first.UnmarshalText([]byte(e.Labels[firstTimeLabel])) != nil {
		return cmp.Or(e.Reported, e.Time), e.Labels
	}
	labels := maps.Clone(e.Labels)
	delete(labels, firstTimeLabel)
	return first, labels
}

// tokenLabel names the label that tells every written event apart, whether or not it has an id.
const tokenLabel = "audit"

func (e *usage) token() string      { return e.Labels[tokenLabel] }
func (e *usage) producer() producer { return producer{e.Host, e.Epoch} }

type producer struct {
	Host  string `json:"host"`
	Epoch uint64 `json:"epoch"`
}

type receipt struct {
	Epoch     uint64 `json:"epoch"`
	Seq       uint64 `json:"seq"`
	Time      micros `json:"time"`
	Moved     bool   `json:"moved"`
	Duplicate bool   `json:"duplicate"`
}

// inFlight is the status of a try as it is recorded before it is sent, in case the recorder dies with its host.
const inFlight = -1

// appendCall is one try at saving a batch. Status is 0 if no reply came.
type appendCall struct {
	Host      string    `json:"host"`
	Events    []usage   `json:"events"`
	HoldTime  micros    `json:"hold_time,omitempty"` // of the first event's hold
	HoldLive  bool      `json:"hold_live,omitempty"` // the hold cannot have lapsed
	Status    int       `json:"status"`
	NoGrant   bool      `json:"no_grant,omitempty"`  // it was refused with that code
	TooOld    bool      `json:"too_old,omitempty"`   // it was refused because it could not be told from a retry
	Ungranted bool      `json:"ungranted,omitempty"` // it was sent with ?ungranted=save
	Saved     []receipt `json:"saved,omitempty"`
	Counts    *counts   `json:"counts,omitempty"` // in place of Saved, if the writer preferred that
}

type counts struct {
	Saved      int `json:"saved"`
	Moved      int `json:"moved"`
	Duplicates int `json:"duplicates"`
}

type notice struct {
	producer
	Kind string `json:"kind"`
	Drop drop   `json:"drop,omitzero"`
}

type page struct {
	Events    []usage  `json:"events,omitempty"`
	Notices   []notice `json:"notices,omitempty"`
	Cursor    string   `json:"cursor"`
	Watermark micros   `json:"watermark"`
	Level     int      `json:"level,omitempty"` // at which the page's events landed
	Done      bool     `json:"done,omitempty"`
	Early     *early   `json:"early,omitempty"`

	// The rest is the recorder's.
	Promised   micros      `json:"promised,omitempty"`    // the watermark that a query gave with this page's end
	PromisedTo *tenantMark `json:"promised_to,omitempty"` // or a query for one tenant
	Final      bool        `json:"final,omitempty"`       // ends a reading of the whole cell, made after the load
	Refused    string      `json:"refused,omitempty"`     // the code with which the cursor was refused
	Sample     bool        `json:"sample,omitempty"`      // stands alone, and is no part of a pass
	From       string      `json:"from,omitempty"`        // the cursor that a sample was asked for
}

// selection is what `plimsoll read --window` gave.
type selection struct {
	filter
	Events   []usage `json:"events,omitempty"`
	Refused  string  `json:"refused,omitempty"`
	Resealed bool    `json:"resealed,omitempty"` // it was asked for with --resealed
}

type hostState struct {
	producer
	State     string `json:"state,omitempty"`
	LandedSeq uint64 `json:"landed_seq,omitempty"`
	Bound     micros `json:"bound"`
	Reason    string `json:"reason,omitempty"`
}

type watermarkReply struct {
	Watermark micros      `json:"watermark"`
	Cursor    string      `json:"cursor"`
	HeldBy    []hostState `json:"held_by"`
}

// holders is one answer to who holds a recovered cell back, between two replies of GET /v1/hosts.
type holders struct {
	Goal   micros      `json:"goal"`             // the --watermark of the recovery
	Absent []string    `json:"absent,omitempty"` // hosts whose agents have been down since before it
	Before []hostState `json:"before"`
	Named  []hostState `json:"named"`
	More   int         `json:"more,omitempty"` // how many the table of `status` says that it leaves out
	After  []hostState `json:"after"`
}

// departure is the result of `host retire` or `host adopt`, and the host's epochs just after it.
type departure struct {
	Exit   int         `json:"exit"`
	Output string      `json:"output,omitempty"`
	Epochs []hostState `json:"epochs"`
}

type loss struct {
	producer
	LandedSeq uint64 `json:"landed_seq"`
	From      micros `json:"from"`
	To        micros `json:"to"`
	By        string `json:"by"`
	Reason    string `json:"reason"`
}

// summary is what a manifest, a closed window and a recount all say about a window.
type summary struct {
	Events int    `json:"events"`
	Moved  int    `json:"moved"`
	Digest string `json:"digest"`
}

type manifest struct {
	summary
	Start      micros `json:"start"`
	End        micros `json:"end"`
	Sealed     bool   `json:"sealed"`
	Resealed   bool   `json:"resealed,omitempty"`
	Losses     []loss `json:"losses"`
	Drops      []drop `json:"drops,omitempty"`
	FromCursor string `json:"from_cursor"`
	ToCursor   string `json:"to_cursor"`

	InRange *summary `json:"in_range,omitempty"` // the recorder's count between the two cursors
	Refused bool     `json:"refused,omitempty"`  // it came only when the recorder asked again, with ?resealed=true
}

type billRow struct {
	Start  micros `json:"window_start"`
	End    micros `json:"window_end"`
	Tenant string `json:"tenant"`
	Events int    `json:"events"`
	amounts
}

// adjustment is a line of `bills --adjustments`.
type adjustment struct {
	Start  micros `json:"window_start"`
	For    micros `json:"for_window_start"`
	Tenant string `json:"tenant"`
	amounts
}

// unresolved is a line of `bills --unresolved`.
type unresolved struct {
	Start   micros `json:"window_start"`
	For     micros `json:"for_window_start"`
	Reason  string `json:"reason"`
	Tenant  string `json:"tenant"`
	Sandbox string `json:"sandbox"`
	Detail  string `json:"detail"`
}

// explanation is the output of `bills --explain`.
type explanation struct {
	Tenant string    `json:"tenant"`
	From   micros    `json:"from"`
	To     micros    `json:"to"`
	Stays  []amounts `json:"stays"`
}

type closedWindow struct {
	summary
	Start    micros `json:"window_start"`
	End      micros `json:"window_end"`
	Losses   []loss `json:"losses"`
	Drops    []drop `json:"drops,omitempty"`
	ClosedAt micros `json:"closed_at"`
}

// billing is the output of `bills --windows`, and of `bills` just after it.
type billing struct {
	Windows []closedWindow `json:"windows"`
	Rows    []billRow      `json:"rows"`
}

// What a fault line can tell the checker. Other kinds only help whoever reads the record.
const (
	faultDestroyed = "destroyed" // a disk of the host lost saved events; if Epoch is set, only that epoch's, sent before Got
	faultIntact    = "intact"    // the event with this token could still be read from a damaged disk
	faultForked    = "forked"    // a copy of its journal, or one that was given up, came back
	faultTogether  = "together"  // but no copy of it was ever cut off, or declared lost
	faultOutlived  = "outlived"  // the copy that starts next returns after the log that had its original's ids is gone
	faultDeclared  = "declared"  // an operator declared an epoch of the host lost
	faultRecovered = "recovered" // `cell recover` was run; the target is the cell
	faultResumed   = "resumed"   // with Sent as its --watermark
	faultConfirmed = "confirmed" // and that recovery was confirmed
	faultKept      = "kept"      // the survivor knew that the watermark had reached Sent
	faultMissed    = "missed"    // and nothing of what followed Got
	faultForgotten = "forgotten" // the recovery lost landed events of this host, which could not send them again
	faultFound     = "found"     // the recovered cell had all the events of that epoch before its loss could be declared again
	faultGrants    = "grants"    // the agents run with --grants
	faultSteady    = "steady"    // but this host stayed connected to a healthy cell
	faultLocalIDs  = "local-ids" // some agents run with --local-ids
	faultAway      = "away"      // the host's agent was gone from Sent to Got
	faultCrashed   = "crashed"   // an agent of the host was killed
	faultUpgraded  = "upgraded"  // the windows that end by Sent were closed by the previous release
	faultSilenced  = "silenced"  // a host with --ack landed was cut off or destroyed, so it may be dropped
	faultBroken    = "broken"    // a command did not do what the docs say

	faultDisposable = "disposable" // the host runs with --ack landed
)

type fault struct {
	Kind   string `json:"kind"`
	Target string `json:"target"`
	Epoch  uint64 `json:"epoch,omitempty"`
}

// line is one call and its reply. One of the fields from Append on is set.
type line struct {
	Version  int    `json:"v"`
	Recorder string `json:"-"` // the file; times compare only within one
	Client   string `json:"client,omitempty"`
	Cell     string `json:"cell,omitempty"`
	Replica  string `json:"replica,omitempty"`
	Sent     micros `json:"sent"`
	Got      micros `json:"got"`

	Append    *appendCall     `json:"append,omitempty"`
	Page      *page           `json:"page,omitempty"`
	Selection *selection      `json:"selection,omitempty"`
	Watermark *watermarkReply `json:"watermark,omitempty"`
	Hosts     []hostState     `json:"hosts,omitempty"`
	Holders   *holders        `json:"holders,omitempty"`
	Departure *departure      `json:"departure,omitempty"`
	Window    *manifest       `json:"window,omitempty"`
	Billing   *billing        `json:"billing,omitempty"`
	Fault     *fault          `json:"fault,omitempty"`
	Story     *story          `json:"story,omitempty"`
	Running   *runningList    `json:"running,omitempty"`

	Search     *search           `json:"search,omitempty"`
	WindowList *[]manifest       `json:"window_list,omitempty"`
	Archive    *[]archivedWindow `json:"archive,omitempty"`
	Access     *access           `json:"access,omitempty"`

	TenantMark  *tenantMark   `json:"tenant_mark,omitempty"`
	Adjustments *[]adjustment `json:"adjustments,omitempty"`
	Lines       *[]billLine   `json:"lines,omitempty"`
	Unresolved  []unresolved  `json:"unresolved,omitempty"`
	Explanation *explanation  `json:"explanation,omitempty"`
}

// recorder writes each line at once, so that it can be killed.
type recorder struct {
	mu   sync.Mutex
	file *os.File
	err  error
}

func newRecorder(path string) (*recorder, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	return &recorder{file: file}, err
}

func (r *recorder) add(l line) {
	l.Version, l.Got = recordVersion, now()
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.err == nil {
		r.err = json.NewEncoder(r.file).Encode(l)
	}
}

func (r *recorder) close() error { return errors.Join(r.err, r.file.Sync(), r.file.Close()) }

func decodeLines[T any](r io.Reader) ([]T, error) {
	var all []T
	for decoder := json.NewDecoder(bufio.NewReader(r)); ; {
		var one T
		if err := decoder.Decode(&one); errors.Is(err, io.EOF) {
			return all, nil
		} else if err != nil {
			return nil, fmt.Errorf("line %d: %w", len(all)+1, err)
		}
		all = append(all, one)
	}
}

func load(paths ...string) ([]line, error) {
	var all []line
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		lines, err := decodeLines[line](file)
		file.Close()
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		for _, l := range lines {
			if l.Version != recordVersion {
				return nil, fmt.Errorf("%s: unknown record version %d", path, l.Version)
			}
			l.Recorder = path
			all = append(all, l)
		}
	}
	return all, nil
}
