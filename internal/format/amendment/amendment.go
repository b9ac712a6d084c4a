// Package amendment has the rules for a bills.Amendment, which the command and the cell both apply, and its stored form.
// A cell's ledger and a billing database both keep it as JSON.
package amendment

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/go-json-experiment/json"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
)

// Level is the level from which a cell takes amendments.
const Level = cell.ThirdLevel

// The limits of one amendment.
const (
	MaxBytes       = 512 << 10 // as it is stored
	MaxLines       = 100_000   // over all its windows
	MaxReasonBytes = 1024
	maxAmountBits  = 128
)

// Encode returns the stored form of an amendment that has passed Check.
func Encode(a *bills.Amendment) []byte {
	data, _ := json.Marshal(a) // it fails only on text that is not UTF-8
	return data
}

// Decode reads what Encode wrote.
func Decode(data []byte) (*bills.Amendment, error) {
	a := new(bills.Amendment)
	if err := json.Unmarshal(data, a); err != nil {
		return nil, fmt.Errorf("a stored amendment is malformed: %w", err)
	}
	return a, CheckRequest(a)
}

// CheckRequest checks all that an operator gives of an amendment.
func CheckRequest(a *bills.Amendment) error {
	switch v := a.Void; {
	case event.CheckHost(a.ID) != nil:
		return fmt.Errorf("the id %.80q must be 1 to %d letters, digits, '.', '-' or '_', starting with a letter or digit", a.ID, event.MaxHostBytes)
	case a.Tenant == "" || !utf8.ValidString(a.Tenant):
		return errors.New("the tenant must be UTF-8, and not empty")
	case strings.TrimSpace(a.Reason) == "" || len(a.Reason) > MaxReasonBytes || !utf8.ValidString(a.Reason):
		return fmt.Errorf("the reason must be 1 to %d bytes of UTF-8", MaxReasonBytes)
	case v != nil && a.Undoes != "":
		return errors.New("an amendment cannot be both a void and an undo")
	case v != nil && (v.Sandbox == "" || !utf8.ValidString(v.Sandbox)):
		return errors.New("a void's sandbox must be UTF-8, and not empty")
	case v != nil && (!v.From.Valid() || !v.To.Valid() || v.From >= v.To):
		return fmt.Errorf("a void must end after it begins, and this one is from %v to %v", v.From, v.To)
	}
	for _, c := range a.Changes {
		for i := range c.Lines {
			if err := checkLine(&c.Lines[i]); err != nil {
				return err
			}
		}
	}
	return nil
}

func checkLine(l *bills.Line) error {
	var terms event.Shape
	for _, name := range slices.Sorted(maps.Keys(l.SizesUS)) {
		terms.MoreSizes = append(terms.MoreSizes, event.Value{Name: name})
	}
	terms.Dimensions = Labels(l.Dimensions)
	if len(terms.Dimensions) > event.MaxDimensions {
		return fmt.Errorf("a line has %d dimensions, and the limit is %d", len(terms.Dimensions), event.MaxDimensions)
	}
	for _, d := range terms.Dimensions {
		if !utf8.ValidString(d.Name) || !utf8.ValidString(d.Text) {
			return fmt.Errorf("the dimension %.80q is not UTF-8", d.Name)
		}
	}
	if l.RunningUS == nil || l.VCPUMilliUS == nil || l.MemoryMiBUS == nil {
		return errors.New("a line needs running_us, vcpu_milli_us and memory_mib_us, even if they are 0")
	}
	for name, amount := range All(&l.Amounts) {
		meter, isMeter := strings.CutPrefix(name, meterPrefix)
		switch {
		case !utf8.ValidString(name) || isMeter && meter == "":
			return fmt.Errorf("%.80q is no name for an amount", name)
		case isMeter && meter == event.LeaseMS:
			return errors.New("lease_ms is not billed: the time that it covers is running_us")
		case isMeter && event.IsSize(meter):
			return fmt.Errorf("%s is a size and not a meter: its amount is %[1]s_us", meter)
		case amount.BitLen() > maxAmountBits:
			return fmt.Errorf("the amount of %.80s is over the limit of 2^%d", name, maxAmountBits)
		}
	}
	return terms.CheckLevel2Fields()
}

// Labels returns a line's dimensions as an event has them.
func Labels(dimensions map[string]string) (labels []event.Label) {
	for _, name := range slices.Sorted(maps.Keys(dimensions)) {
		labels = append(labels, event.Label{Name: name, Text: dimensions[name]})
	}
	return labels
}

// Check checks a whole amendment, which has its Due and its Changes.
func Check(a *bills.Amendment, window time.Duration) error {
	if err := CheckRequest(a); err != nil {
		return err
	}
	lines, free, due := 0, event.Unset+1, a.Due.Window(window)
	for _, c := range a.Changes {
		switch {
		case c.For < free || c.For != c.For.Window(window) || c.Windows < 1 || len(c.Lines) == 0:
			return fmt.Errorf("the change for %v must have lines, and whole windows that follow those of the change before", c.For)
		case c.Windows > (MaxLines-lines)/len(c.Lines):
			return fmt.Errorf("the amendment has over %d lines in all its windows: divide its time among several", MaxLines)
		case c.For >= due || int64(c.Windows) > int64(due-c.For)/window.Microseconds():
			return fmt.Errorf("the change for %v reaches the window at %v, which is still open", c.For, due)
		}
		lines, free = lines+c.Windows*len(c.Lines), c.For.Add(time.Duration(c.Windows)*window)
	}
	data, err := json.Marshal(a)
	switch size := len(data); {
	case lines == 0:
		return errors.New("the amendment changes nothing")
	case err != nil || !a.Due.Valid():
		return errors.New("the amendment has a bad time, or text that is not UTF-8")
	case size > MaxBytes:
		return fmt.Errorf("the amendment takes %d bytes, and the limit is %d: divide its time among several", size, MaxBytes)
	}
	return nil
}

// Retried returns the earlier amendment that has a request's id, or nil. It fails if that was asked for in other words.
func Retried(request *bills.Amendment, earlier []*bills.Amendment) (*bills.Amendment, error) {
	found := Find(earlier, request.ID)
	if found != nil && string(Encode(asked(found))) != string(Encode(asked(request))) {
		return nil, fmt.Errorf("the id %q is taken by another amendment, which %q made at %v for tenant %q: %q", found.ID, found.By, found.Due, found.Tenant, found.Reason)
	}
	return found, nil
}

// asked leaves out what was worked out for an amendment, and who made it when.
func asked(a *bills.Amendment) *bills.Amendment {
	request := *a
	request.By, request.Due = "", event.Unset
	if a.Void != nil {
		request.Void = new(*a.Void)
		request.Void.Seen = event.Unset
	}
	if a.Void != nil || a.Undoes != "" {
		request.Changes = nil
	}
	return &request
}

// Admit checks a new amendment against the earlier ones, and gives an undo its Changes. Of the earlier ones it needs only
// the voids of the same sandbox, the one that it undoes, and the undos of those.
func Admit(a *bills.Amendment, earlier []*bills.Amendment) error {
	if a.Void != nil {
		for _, other := range VoidsInForce(earlier) {
			if v := other.Void; other.Tenant == a.Tenant && v.Sandbox == a.Void.Sandbox && v.From < a.Void.To && a.Void.From < v.To {
				return fmt.Errorf("the void %q already covers that sandbox from %v to %v: undo it, or leave that time out", other.ID, v.From, v.To)
			}
		}
	}
	if a.Undoes == "" {
		return nil
	}
	undone, again := Find(earlier, a.Undoes), UndoOf(earlier, a.Undoes)
	switch {
	case undone == nil:
		return fmt.Errorf("there is no amendment %.300q to undo", a.Undoes)
	case undone.Tenant != a.Tenant:
		return fmt.Errorf("%q is for tenant %q, and not for %q", undone.ID, undone.Tenant, a.Tenant)
	case undone.Undoes != "":
		return fmt.Errorf("%q is itself an undo: make the amendment %q again, under a new id", undone.ID, undone.Undoes)
	case again != nil:
		return fmt.Errorf("%q has already been undone, by %q", undone.ID, again.ID)
	}
	a.Changes = Negated(undone.Changes)
	return nil
}

// Find returns the amendment with an id, or nil.
func Find(all []*bills.Amendment, id string) *bills.Amendment {
	if at := slices.IndexFunc(all, func(a *bills.Amendment) bool { return a.ID == id }); at >= 0 {
		return all[at]
	}
	return nil
}

// UndoOf returns the amendment that undoes the one with an id, or nil.
func UndoOf(all []*bills.Amendment, id string) *bills.Amendment {
	if at := slices.IndexFunc(all, func(a *bills.Amendment) bool { return a.Undoes == id }); at >= 0 {
		return all[at]
	}
	return nil
}

// VoidsInForce returns the voids among some amendments that none of those undoes.
func VoidsInForce(all []*bills.Amendment) []*bills.Amendment {
	undone := map[string]bool{}
	for _, a := range all {
		undone[a.Undoes] = true
	}
	return slices.DeleteFunc(slices.Clone(all), func(a *bills.Amendment) bool { return a.Void == nil || undone[a.ID] })
}

// Lacking returns those of some amendments whose ids a list lacks, in order.
func Lacking(list, some []*bills.Amendment) []*bills.Amendment {
	has := make(map[string]bool, len(list))
	for _, a := range list {
		has[a.ID] = true
	}
	return slices.DeleteFunc(slices.Clone(some), func(a *bills.Amendment) bool { return has[a.ID] })
}
