package main

// P9 for each line. An event with setsLabel gives a dimension whenever it gives vcpu_milli, and a further
// size whenever it gives memory_mib. The rules treat all four as terms, so the naive biller's sizes also tell its lines.

import (
	"encoding/json"
	"strconv"
)

const setsLabel, classDimension, diskSize = "sets", "class", "disk"

// MarshalJSON adds the event's sizes and dimensions.
func (e usage) MarshalJSON() ([]byte, error) {
	type fields usage
	full := struct {
		fields
		Sizes      map[string]integer `json:"sizes,omitzero"`
		Dimensions map[string]string  `json:"dimensions,omitzero"`
	}{fields: fields(e)}
	if memory, given := e.Values["memory_mib"]; given && e.hasSets() && e.Type != "hibernate" && e.Type != "reap" {
		full.Sizes = map[string]integer{diskSize: memory}
	}
	if vcpu, given := e.Values["vcpu_milli"]; given && e.hasSets() {
		full.Dimensions = map[string]string{}
		if class := e.classOf(vcpu.int().Int64()); class != "" {
			full.Dimensions[classDimension] = class
		}
	}
	return json.Marshal(full)
}

func (e *usage) hasSets() bool { return e.Labels[setsLabel] != "" }

// classOf gives the dimension that goes with a size of the event's sandbox. A size of 0 clears it.
func (e *usage) classOf(vcpu int64) string {
	if vcpu == 0 || !e.hasSets() {
		return ""
	}
	return "v" + strconv.FormatInt(vcpu, 10)
}

// onLine gives a's amounts, all on the line of one class.
func (a amounts) onLine(class string) amounts {
	a.lines = map[string]*amounts{class: new(a)}
	return a
}

type billLine struct {
	Start      micros            `json:"window_start"`
	Tenant     string            `json:"tenant"`
	Dimensions map[string]string `json:"dimensions"`
	amounts
}

func (r *recount) checkLines(source string, listed []billLine) {
	got := map[rowKey]*amounts{}
	for _, l := range listed {
		row, class := entry(got, rowKey{l.Start, l.Tenant}), l.Dimensions[classDimension]
		r.expect("P9 lines", row.lines[class] == nil, "%s has %+v twice", source, l)
		row.add(l.onLine(class), 1)
	}
	for key, want := range r.want.rows {
		difference := entry(got, key)
		r.expect("P9 lines", difference.equals(r.rows[key].amounts), "in %s, the lines of %+v come to %+v", source, r.rows[key], difference)
		if !r.timeIsKnown(key) {
			continue
		}
		difference.add(want.amounts, -1)
		for class, excess := range difference.lines {
			r.expect("P9 lines", excess.isZero(), "in %s, line %q of %q at %v has %+v more than the rules give", source, class, key.tenant, key.start, excess)
		}
	}
}
