package decode

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/tracker"
)

// TrackerForm lists the fields that one kind of request to an agent's tracker may have.
type TrackerForm []string

// The forms of a tracker's requests.
var (
	StartForm   = TrackerForm{"history", "running", "lease_ms", "part", "more", "renew", "resume", "seq", "alive"} // a client of 0.5.0 sends "alive"
	ChangesForm = TrackerForm{"seq", "changes"}
	AliveForm   = TrackerForm{"seq", "time", "uptime", "alive", "missing"}
)

var (
	nameFields   = []string{"tenant", "sandbox"}
	changeFields = []string{"tenant", "sandbox", "step", "at", "id", "vcpu_milli", "memory_mib", "sizes", "dimensions", "meters", "labels", "uptime", "uptime_deduced", "waited_ms"}
	uptimeFields = []string{"boot_id", "elapsed_ns"}
)

// TrackerRequest is a request without its lists. A field that was left out, or null, is nil or zero.
type TrackerRequest struct {
	Seq, LeaseMS, Part   *int64
	More, Renew, Resume  *bool
	Time                 time.Time
	Uptime               event.Uptime // read together with Time
	HasRunning, HasAlive bool         // that list was given, even if empty
}

// TrackerLists takes the items of a request's lists one at a time, so that a long list needs no memory.
// Any function may be nil. An error from one ends the decoding, and is returned as it is.
type TrackerLists struct {
	Change  func(tracker.Change) error // of "history" or "changes"
	Alive   func(tracker.Name) error   // of "alive" or "running"
	Missing func(tracker.Name) error
}

// listFailure carries an error of a TrackerLists function past the wrapping that bad input gets.
type listFailure struct{ error }

// Tracker reads one request to an agent's tracker. Every change that it passes on has passed its Check, or CheckKept in a history.
// Bad input gives a *cell.Error that names the field, and the change if it is in one.
func Tracker(r io.Reader, form TrackerForm, lists TrackerLists) (TrackerRequest, error) {
	d := trackerDecoder{lists: lists}
	d.Reset(r, Native)
	d.in.limit = MaxEventTextBytes
	err := d.knownFields("body", form, d.requestField)
	if err == nil {
		err = d.end()
	}
	return d.request, d.explainRequest(err)
}

type trackerDecoder struct {
	Decoder
	lists   TrackerLists
	request TrackerRequest
	list    string // the list that is being read, or empty
	item    int    // of that list, from 1
}

func (d *trackerDecoder) end() error {
	_, err := d.json.ReadToken()
	if errors.Is(err, io.EOF) {
		return nil
	}
	return errors.New("there is more after the body's object")
}

func (d *trackerDecoder) explainRequest(err error) error {
	if failure, ok := errors.AsType[listFailure](err); ok {
		return failure.error
	}
	if err == nil || d.in.failure != nil {
		return d.in.failure
	}
	refusal := &cell.Error{Code: cmp.Or(cell.CodeOf(err), cell.Invalid)}
	if errors.Is(err, event.ErrTooLarge) {
		refusal.Code = cell.TooLarge
	}
	if errors.Is(err, errTextTooLarge) {
		err = fmt.Errorf("its JSON is over %d bytes", MaxEventTextBytes)
	} else if syntax, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		err = d.describeSyntax(syntax)
	} else if errors.Is(err, io.EOF) {
		err = errors.New("the body is empty, and must be a JSON object")
	}
	switch {
	case d.item == 0:
		refusal.Message = err.Error()
	case d.list != "history" && d.list != "changes":
		refusal.Message = fmt.Sprintf("name %d of %q: %v", d.item, d.list, err)
	default:
		refusal.Message, refusal.Changes = fmt.Sprintf("change %d of %q: %v", d.item, d.list, err), []int{d.item}
	}
	return refusal
}

// knownFields reads an object whose members must each be known, and given once. It passes over a null member.
func (d *Decoder) knownFields(what string, known []string, field func(name string) error) error {
	var seen members
	return d.object(what, func(name string) error {
		number := slices.Index(known, name)
		if number < 0 {
			return fmt.Errorf("unknown field %.80q: use %s", name, strings.Join(known, ", "))
		}
		if err := seen.add(number, name); err != nil {
			return err
		}
		if d.json.PeekKind() == 'n' {
			return d.json.SkipValue()
		}
		return field(name)
	})
}

func (d *trackerDecoder) requestField(name string) (err error) {
	r := &d.request
	switch name {
	case "history", "changes":
		return d.eachItem(name, d.change)
	case "alive", "running":
		r.HasRunning, r.HasAlive = r.HasRunning || name == "running", r.HasAlive || name == "alive"
		return d.eachItem(name, func() error { return d.name(d.lists.Alive) })
	case "missing":
		return d.eachItem(name, func() error { return d.name(d.lists.Missing) })
	case "seq":
		r.Seq, err = pointerTo(d.wholeNumber(name))
	case "lease_ms":
		r.LeaseMS, err = pointerTo(d.wholeNumber(name))
	case "part":
		r.Part, err = pointerTo(d.wholeNumber(name))
	case "more":
		r.More, err = pointerTo(d.boolean(name))
	case "renew":
		r.Renew, err = pointerTo(d.boolean(name))
	case "resume":
		r.Resume, err = pointerTo(d.boolean(name))
	case "time":
		r.Time, err = d.time(name)
	case "uptime":
		err = d.uptime(&r.Uptime)
	}
	return err
}

func pointerTo[T any](v T, err error) (*T, error) { return &v, err }

func (d *trackerDecoder) eachItem(list string, read func() error) error {
	token, err := d.json.ReadToken()
	if err != nil {
		return err
	}
	if token.Kind() != '[' {
		return fmt.Errorf("%q must be an array, not %s", list, describe(token.Kind()))
	}
	for d.list, d.item = list, 1; d.json.PeekKind() != ']'; d.item++ {
		d.kept, d.in.limit = 0, d.Offset()+MaxEventTextBytes
		if err := read(); err != nil {
			return err
		}
	}
	d.list, d.item = "", 0
	_, err = d.json.ReadToken()
	return err
}

func (d *trackerDecoder) name(use func(tracker.Name) error) error {
	var name tracker.Name
	if err := d.knownFields("name", nameFields, func(field string) error { return d.nameField(&name, field) }); err != nil {
		return err
	}
	if err := checkName(name); err != nil {
		return err
	}
	return pass(use, name)
}

func checkName(name tracker.Name) error {
	e := event.Event{Type: event.Renew, Tenant: name.Tenant, Sandbox: name.Sandbox}
	return e.Normalize()
}

func pass[T any](use func(T) error, item T) error {
	if use == nil {
		return nil
	}
	if err := use(item); err != nil {
		return listFailure{err}
	}
	return nil
}

func (d *trackerDecoder) nameField(name *tracker.Name, field string) (err error) {
	if field == "tenant" {
		name.Tenant, err = d.ownText(field)
	} else {
		name.Sandbox, err = d.ownText(field)
	}
	return err
}

func (d *trackerDecoder) change() error {
	var c tracker.Change
	if err := d.knownFields("change", changeFields, func(field string) error { return d.changeField(&c, field) }); err != nil {
		return err
	}
	check := c.Check
	if d.list == "history" {
		check = c.CheckKept
	}
	if err := check(); err != nil {
		return err
	}
	return pass(d.lists.Change, c)
}

func (d *trackerDecoder) changeField(c *tracker.Change, field string) (err error) {
	switch field {
	case "step":
		var step string
		step, err = d.ownText(field)
		c.Step = tracker.Step(step)
	case "at":
		c.At, err = d.time(field)
	case "id":
		c.ID, err = d.ownText(field)
	case "vcpu_milli":
		c.VCPUMilli, err = d.wholeNumber(field)
	case "memory_mib":
		c.MemoryMiB, err = d.wholeNumber(field)
	case "sizes":
		c.Sizes, err = readMap(d, field, d.wholeNumber)
	case "meters":
		c.Meters, err = readMap(d, field, d.wholeNumber)
	case "dimensions":
		c.Dimensions, err = readMap(d, field, d.ownText)
	case "labels":
		c.Labels, err = readMap(d, field, d.ownText)
	case "uptime":
		err = d.uptime(&c.Uptime)
	case "waited_ms":
		c.WaitedMS, err = d.wholeNumber(field)
	case "uptime_deduced":
		c.UptimeDeduced, err = d.boolean(field)
	default:
		err = d.nameField(&c.Name, field)
	}
	return err
}

func (d *Decoder) uptime(u *event.Uptime) error {
	if err := d.knownFields("uptime", uptimeFields, func(field string) error { return d.uptimeField(u, field) }); err != nil {
		return fmt.Errorf(`in "uptime", %w`, err)
	}
	return nil
}

func (d *Decoder) uptimeField(u *event.Uptime, field string) (err error) {
	if field == "boot_id" {
		u.BootID, err = d.ownText(field)
		return err
	}
	elapsed, err := d.wholeNumber(field)
	u.Elapsed = time.Duration(elapsed)
	return err
}

// readMap returns a map that is not nil, even for an empty object. A null member is left out.
func readMap[T any](d *trackerDecoder, field string, read func(name string) (T, error)) (map[string]T, error) {
	found := map[string]T{}
	err := d.object(field, func(name string) (err error) {
		if _, twice := found[name]; twice {
			return fmt.Errorf("%q has %.80q twice", field, name)
		}
		if len(found) == event.MaxValues {
			return fmt.Errorf("%q is %w: it has over %d names", field, event.ErrTooLarge, event.MaxValues)
		}
		if d.json.PeekKind() == 'n' {
			return d.json.SkipValue()
		}
		if found[strings.Clone(name)], err = read(name); err != nil {
			return fmt.Errorf("in %q, %w", field, err)
		}
		return nil
	})
	return found, err
}

// ownText reads a string that shares no memory with others, since a tracker keeps it for long.
func (d *Decoder) ownText(field string) (string, error) {
	text, _, err := d.optionalText(field)
	return strings.Clone(text), err
}

func (d *Decoder) wholeNumber(field string) (int64, error) {
	v, err := d.json.ReadValue()
	if err != nil {
		return 0, err
	}
	n, ok := d.integer(v)
	if !ok {
		return 0, fmt.Errorf("%.80q must be a whole number that fits in 64 bits, not %.40s", field, v)
	}
	return n, nil
}

func (d *trackerDecoder) boolean(field string) (bool, error) {
	token, err := d.json.ReadToken()
	if err != nil {
		return false, err
	}
	if token.Kind() != 't' && token.Kind() != 'f' {
		return false, fmt.Errorf("%q must be true or false, not %s", field, describe(token.Kind()))
	}
	return token.Bool(), nil
}

func (d *trackerDecoder) time(field string) (time.Time, error) {
	text, _, err := d.optionalText(field)
	if err != nil {
		return time.Time{}, err
	}
	t, err := event.ParseTime(text)
	if err != nil {
		return time.Time{}, fmt.Errorf("%q: %w", field, err)
	}
	if exact, err := time.Parse(time.RFC3339Nano, text); err == nil { // release 0.5.0 told meters apart by the nanoseconds
		return exact.UTC(), nil
	}
	return t.Std(), nil
}
