package main

// What the lab reads once the load has ended: each format and filter of `plimsoll read`.

import (
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"strconv"
	"strings"

	"github.com/parquet-go/parquet-go"
)

const selections = 12

var formats = map[string]func(c *cell, file *os.File) ([]usage, error){
	"jsonl": func(_ *cell, file *os.File) ([]usage, error) { return decodeLines[usage](file) },
	"csv":   decodeCSV, "cloudevents": decodeCloudEvents, "parquet": decodeParquet,
}

// read runs `plimsoll read`, and decodes what it wrote.
func (c *cell) read(format string, args ...string) ([]usage, error) {
	path := c.path("export." + format)
	if err := c.attempt(patience, c.asOperator(append([]string{"read", "--format", format, "--output", path}, args...)...)...); err != nil {
		return nil, err
	}
	file, err := os.Open(path)
	must(err)
	defer file.Close()
	events, err := formats[format](c, file)
	must(err)
	return events, nil
}

// export records each format as one more pass, and then some windows through filters.
func (c *cell) export(rng *rand.Rand) {
	var goal watermarkReply
	c.await("a watermark", func() bool { return c.ask("/v1/watermark", &goal) })
	var events []usage
	var err error
	for _, format := range shuffled(rng, formats) {
		l := line{Client: "read " + format, Cell: c.name, Sent: now()}
		events, err = c.read(format, "--until", goal.Cursor)
		must(err)
		l.Page = &page{Events: events, Cursor: goal.Cursor, Watermark: goal.Watermark}
		c.rec.add(l)
	}
	c.recordWindowList()
	for i := 0; i < selections && len(events) > 0; i++ {
		e := pick(rng, events...)
		s := &selection{filter: filter{Start: e.Time - e.Time%window, Host: pick(rng, "", "", e.Host), Tenant: e.Tenant, Sandbox: e.Sandbox}}
		s.End = s.Start + window
		if i%4 < 2 {
			s.Sandbox = ""
		}
		if i%2 == 0 || strings.Contains(s.Tenant, "\x00") { // no argument can hold a NUL
			s.Tenant = ""
		}
		if c.recordSelection(shuffled(rng, formats)[0], s); s.Refused != "" {
			s.Refused, s.Resealed = "", true
			c.recordSelection(shuffled(rng, formats)[0], s)
		}
		c.recordRange(shuffled(rng, formats)[0], filterAround(rng, pick(rng, events...)), goal.Watermark)
	}
}

// recordRange records `read --from --to` as a search with one page. The cell had reached that watermark before.
func (c *cell) recordRange(format string, f filter, watermark micros) {
	if strings.Contains(f.Tenant, "\x00") {
		f.Tenant = ""
	}
	var args []string
	for name, value := range f.parameters() {
		args = append(args, "--"+name, value[0])
	}
	l := line{Client: "read " + format, Cell: c.name, Sent: now(), Search: &search{filter: f}}
	events, err := c.read(format, args...)
	if err != nil && strings.Contains(err.Error(), "read it with --resealed") {
		l.Search.Resealed = true
		events, err = c.read(format, append(args, "--resealed")...)
	}
	if l.Search.Pages = []page{{Events: events, Promised: watermark}}; err != nil {
		l.Search.Refused = err.Error()
	}
	c.rec.add(l)
}

func (c *cell) recordSelection(format string, s *selection) {
	l := line{Cell: c.name, Sent: now(), Selection: s}
	var err error
	args := []string{"--window", s.Start.String(), fmt.Sprint("--resealed=", s.Resealed)}
	for flag, value := range map[string]string{"--host": s.Host, "--tenant": s.Tenant, "--sandbox": s.Sandbox} {
		if value != "" {
			args = append(args, flag, value)
		}
	}
	if s.Events, err = c.read(format, args...); err != nil {
		s.Refused = err.Error()
	}
	c.rec.add(l)
}

const csvColumns = "host epoch seq id type tenant sandbox time reported_time clock_fault values labels sizes dimensions tracked boot change note guessed"

func decodeCSV(_ *cell, file *os.File) (events []usage, err error) {
	rows, err := csv.NewReader(file).ReadAll()
	if err != nil || len(rows) == 0 || strings.Join(rows[0], " ") != csvColumns {
		return nil, errors.Join(err, errors.New("not the documented CSV"))
	}
	text := func(cell string) string {
		if strings.IndexAny(cell, "=+-@\t\r") == 0 {
			err = fmt.Errorf("a spreadsheet would run %q", cell)
		}
		return strings.TrimPrefix(cell, "'")
	}
	for _, row := range rows[1:] {
		e := usage{Host: text(row[0]), ID: text(row[3]), Type: row[4], Tenant: text(row[5]), Sandbox: text(row[6])}
		row[7], row[8] = strconv.Quote(row[7]), strconv.Quote(row[8])
		for column, field := range map[int]any{1: &e.Epoch, 2: &e.Seq, 7: &e.Time, 8: &e.Reported, 9: &e.ClockFault, 10: &e.Values, 11: &e.Labels} {
			if cell := row[column]; cell != "" && cell != `""` {
				err = errors.Join(err, json.Unmarshal([]byte(cell), field))
			}
		}
		events = append(events, e)
	}
	return events, err
}

const cloudEventType = "plimsoll.usage."

// fingerprint ends the id of an event that landed at level 2, as every event of a new cell does.
var fingerprint = regexp.MustCompile(`-[0-9a-f]{16}$`)

func decodeCloudEvents(c *cell, file *os.File) (events []usage, err error) {
	all, err := decodeLines[struct {
		Source, ID, Type, Host, Sequence string
		Epoch                            uint64
		Time, ReportedTime               micros
		ClockFault                       bool
		Data                             usage
	}](file)
	for _, ce := range all {
		e := ce.Data
		e.Host, e.Epoch, e.Time, e.Reported, e.ClockFault = ce.Host, ce.Epoch, ce.Time, ce.ReportedTime, ce.ClockFault
		e.Type = strings.TrimPrefix(ce.Type, cloudEventType)
		seq := fingerprint.ReplaceAllString(ce.ID, "")
		if e.Seq, err = strconv.ParseUint(seq, 10, 64); err != nil || seq == ce.ID && !c.upgrades() || ce.Type == e.Type ||
			ce.Source != fmt.Sprintf("/plimsoll/%s/%s/%d", c.name, e.Host, e.Epoch) || ce.Sequence != fmt.Sprintf("%020d", e.Seq) {
			return nil, fmt.Errorf("not the documented attributes: %+v", ce)
		}
		events = append(events, e)
	}
	return events, err
}

func decodeParquet(_ *cell, file *os.File) (events []usage, err error) {
	rows, err := parquet.ReadFile[struct {
		Host       string            `parquet:"host"`
		Epoch      uint64            `parquet:"epoch"`
		Seq        uint64            `parquet:"seq"`
		ID         string            `parquet:"id,optional"`
		Type       string            `parquet:"type"`
		Tenant     string            `parquet:"tenant"`
		Sandbox    string            `parquet:"sandbox"`
		Time       int64             `parquet:"time,timestamp(microsecond)"`
		Reported   int64             `parquet:"reported_time,optional,timestamp(microsecond)"`
		ClockFault bool              `parquet:"clock_fault"`
		Values     map[string]int64  `parquet:"values"`
		Labels     map[string]string `parquet:"labels"`
	}](file.Name())
	for _, row := range rows {
		e := usage{row.Host, row.Epoch, row.Seq, row.ID, row.Type, row.Tenant, row.Sandbox, micros(row.Time), micros(row.Reported), row.ClockFault, "", map[string]integer{}, row.Labels}
		for name, amount := range row.Values {
			e.Values[name] = integer(strconv.FormatInt(amount, 10))
		}
		events = append(events, e)
	}
	return events, err
}
