package event

import (
	"errors"
	"fmt"
	"slices"
	"unicode/utf8"
)

// NeedsLevel2 reports whether e has a type or field that release 0.3 does not know. A cell takes such
// an event only at level 2, since an older reader would bill it wrongly.
func (e *Event) NeedsLevel2() bool {
	return e.Type > Reap || e.Tracked || e.Sizes != nil || e.Dimensions != nil || e.Note != 0 || e.Change != "" || e.Boot != "" || e.Guessed || e.NeedsLevel3()
}

// NeedsLevel2 reports whether every event with this shape needs level 2. An event of the type Usage
// needs that level whatever its shape.
func (s *Shape) NeedsLevel2() bool {
	return s.Tracked || s.MoreSizes != nil || s.Dimensions != nil || s.Sandbox == "" || s.Down != Unset
}

// NeedsLevel2 reports whether any of the events needs level 2. A shape that no event uses does not count.
func (c *Columns) NeedsLevel2() bool {
	if slices.ContainsFunc(c.Moves, func(m Move) bool { return m.Guessed }) {
		return true
	}
	for i := range c.Shapes {
		if c.Shapes[i].NeedsLevel2() {
			return c.hasLevel2Type() || slices.ContainsFunc(c.Refs, func(ref uint16) bool { return c.Shapes[ref].NeedsLevel2() })
		}
	}
	return c.hasLevel2Type()
}

func (c *Columns) hasLevel2Type() bool {
	for _, kind := range c.Types {
		if kind > Reap {
			return true
		}
	}
	return false
}

// normalizeLevel2 is the part of Normalize for the types and fields that need level 2.
func (e *Event) normalizeLevel2() (err error) {
	switch {
	case e.Boot != "":
		return errors.New(`"boot" must be empty: the journal fills it in`)
	case e.Type == Note && e.ID != "":
		return errors.New(`a note has no "id"`)
	case len(e.Sizes) > MaxSizes:
		return fmt.Errorf(`event is %w: %d "sizes", the limit is %d`, ErrTooLarge, len(e.Sizes), MaxSizes)
	case len(e.Dimensions) > MaxDimensions:
		return fmt.Errorf(`event is %w: %d "dimensions", the limit is %d`, ErrTooLarge, len(e.Dimensions), MaxDimensions)
	}
	sizes, err := byName("size", e.Sizes, valueName)
	if err != nil {
		return err
	}
	dimensions, err := byName("dimension", e.Dimensions, labelName)
	if err != nil {
		return err
	}
	e.Sizes, e.Dimensions = sizes, dimensions
	for _, l := range dimensions {
		if !utf8.ValidString(l.Text) {
			return fmt.Errorf("dimension %.80q must be valid UTF-8", l.Name)
		}
	}
	s := Shape{Sandbox: e.Sandbox, MoreSizes: sizes, Dimensions: dimensions, Tracked: e.Tracked, Tracker: e.Tracker, Change: e.Change, Note: e.Note}
	// CheckType asks only whether the shape has a built-in size, or a meter.
	if i := slices.IndexFunc(e.Values, func(v Value) bool { return IsSize(v.Name) }); i >= 0 {
		s.Sizes = e.Values[i : i+1]
	} else if len(e.Values) > 0 {
		s.Meters = []string{e.Values[0].Name}
	}
	if err := s.CheckType(e.Type); err != nil {
		return err
	}
	if err := s.CheckLevel2Fields(); err != nil {
		return err
	}
	return s.CheckLevel3Fields()
}

// CheckType returns an error if an event of the given type may not have this shape.
func (s *Shape) CheckType(t Type) error {
	switch {
	case s.Sandbox == "" && t != Usage:
		return errors.New(`"sandbox" is required`)
	case s.MoreSizes != nil && t != Renew && !t.IsTake():
		return fmt.Errorf(`"sizes" is for a claim, wake, adopt or renew, and this event's type is %s`, t)
	case s.Note != 0 && t != Note:
		return fmt.Errorf(`"note" is for the type note, and this event's type is %s`, t)
	case s.Down != Unset && !t.IsLifecycle() && s.Note != Missing && s.Note != Sign:
		return fmt.Errorf(`"down" is for a take, renew, stop, sign or missing note, and this event's type is %s`, t)
	case t == Usage:
		return s.checkUsage()
	case t == Note:
		return s.checkNote()
	}
	return nil
}

func (s *Shape) checkUsage() error {
	switch {
	case len(s.Sizes) > 0:
		return fmt.Errorf(`a usage event has only meters in "values", and %q is a size`, s.Sizes[0].Name)
	case s.Tracked || s.Change != "":
		return errors.New(`a usage event has no "boot" or "change"`)
	}
	return nil
}

func (s *Shape) checkNote() error {
	switch {
	case !s.Note.Valid():
		return errors.New(`"note" is required on a note: use heard, sign or missing`)
	case !s.Tracked:
		return errors.New(`a note needs "boot", since only a tracker sends notes`)
	case len(s.Sizes)+len(s.Meters) > 0:
		return errors.New(`a note has no "values"`)
	case s.Dimensions != nil:
		return errors.New(`a note has no "dimensions"`)
	case s.Note == Heard && s.Change == "":
		return errors.New(`the note heard needs the "change" that was heard`)
	case s.Note != Heard && s.Change != "":
		return fmt.Errorf(`the note %s has no "change"`, s.Note)
	}
	return nil
}

// CheckLevel2Fields returns an error if the shape's boot, change, further sizes or dimensions are not
// as a stored event has them.
func (s *Shape) CheckLevel2Fields() error {
	switch {
	case !s.Tracked && (s.Change != "" || s.Note != 0):
		return errors.New(`"change" and "note" need "boot", since only a tracker sends them`)
	case !s.Boot.Valid():
		return fmt.Errorf(`"boot" is %.80q, and must be empty or %d printable ASCII characters`, s.Boot, BootBytes)
	case s.Change != "" && !validChange(s.Change):
		return fmt.Errorf(`"change" is %.80q, and must be %d lower-case hex digits`, s.Change, ChangeBytes)
	}
	previous := ""
	for _, v := range s.MoreSizes {
		if err := checkTermName("size", v.Name, previous); err != nil {
			return err
		}
		if IsSize(v.Name) {
			return fmt.Errorf(`size %q is built in: give it in "values", and not in "sizes"`, v.Name)
		}
		if v.Amount < 0 {
			return fmt.Errorf("size %q is %d, and must not be negative", v.Name, v.Amount)
		}
		previous = v.Name
	}
	previous = ""
	for _, l := range s.Dimensions {
		if err := checkTermName("dimension", l.Name, previous); err != nil {
			return err
		}
		if len(l.Text) > MaxTermBytes {
			return fmt.Errorf("dimension %q is %w: its text has %d bytes, the limit is %d", l.Name, ErrTooLarge, len(l.Text), MaxTermBytes)
		}
		previous = l.Name
	}
	return nil
}

// checkTermName checks the name of a size or dimension. previous is the name before it, or empty.
func checkTermName(what, name, previous string) error {
	switch {
	case name == "":
		return fmt.Errorf("a %s needs a name", what)
	case len(name) > MaxTermBytes:
		return fmt.Errorf("%s %.80q is %w: its name has %d bytes, the limit is %d", what, name, ErrTooLarge, len(name), MaxTermBytes)
	case name <= previous:
		return fmt.Errorf("%s %q is out of order", what, name)
	}
	return nil
}
