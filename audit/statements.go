package main

// What the lab reads of the bills once the load has ended: the tables, the adjustments, and explanations.

import (
	"database/sql"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"os/exec"
	"strings"

	_ "github.com/jackc/pgx/v5/stdlib"
	_ "modernc.org/sqlite"
)

const explanations = 16

// unescape reads a name as the tables spell it.
var unescape = strings.NewReplacer(`\\`, `\`, `\0`, "\x00").Replace

func (l *lab) recordStatements(rng *rand.Rand) {
	adjustments, err := printed[adjustment](l.Plimsoll, "bills", "--json", "--db", l.DB, "--adjustments")
	listing := l.recordTables(err == nil)
	if err != nil {
		l.broken("%v", err)
		return
	}
	owed, err := printed[unresolved](l.Plimsoll, "bills", "--json", "--db", l.DB, "--unresolved")
	must(err)
	l.rec.add(line{Client: "bills", Sent: now(), Adjustments: new(append([]adjustment{}, adjustments...)), Unresolved: owed})
	lines, err := printed[billLine](l.Plimsoll, "bills", "--json", "--db", l.DB, "--lines")
	must(err)
	l.rec.add(line{Client: "bills", Sent: now(), Lines: &lines})
	for range explanations {
		l.recordExplanation(rng, listing)
	}
	end := listing.Windows[len(listing.Windows)-1].End
	for _, to := range []micros{end + 100*window, end - window/2} {
		err := l.attempt(patience, "bills", "--db", l.DB, "--to", to.String())
		if exit, ok := errors.AsType[*exec.ExitError](err); !ok || exit.ExitCode() != 1 {
			l.broken("bills --to %v was not refused, with windows closed up to %v: %v", to, end, err)
		}
	}
}

// recordExplanation asks about some windows around one of the rows.
func (l *lab) recordExplanation(rng *rand.Rand, listing *billing) {
	row := pick(rng, listing.Rows...)
	if row.Start < l.upgraded || strings.Contains(row.Tenant, "\x00") { // no argument can hold a NUL
		return
	}
	e := &explanation{Tenant: row.Tenant}
	e.From = max(row.Start-micros(rng.IntN(5))*window, listing.Windows[0].Start, l.upgraded)
	e.To = min(row.End+micros(rng.IntN(5))*window, listing.Windows[len(listing.Windows)-1].End)
	var err error
	e.Stays, err = printed[amounts](l.Plimsoll, "bills", "--json", "--db", l.DB, "--explain", "--tenant", e.Tenant, "--from", e.From.String(), "--to", e.To.String())
	if err != nil {
		l.broken("%v", err)
		return
	}
	l.rec.add(line{Sent: now(), Explanation: e})
}

// recordTables records `windows` and `bills`, read with SQL, as one more listing of the bills, and then `adjustments`.
func (l *lab) recordTables(hasAdjustments bool) *billing {
	driver, source := "sqlite", "file:"+l.DB+"?mode=ro&_pragma=busy_timeout(10000)"
	if strings.HasPrefix(l.DB, "postgres") {
		driver, source = "pgx", l.DB
	}
	db, err := sql.Open(driver, source)
	must(err)
	defer db.Close()
	each := func(query string, visit func(), fields ...any) {
		rows, err := db.QueryContext(l.ctx, query+" ORDER BY window_start")
		must(err)
		defer rows.Close()
		for rows.Next() {
			must(rows.Scan(fields...))
			visit()
		}
		must(rows.Err())
	}
	listing := line{Client: "sql", Sent: now(), Billing: &billing{}}
	var w closedWindow
	var row billRow
	var text, drops, sizes, dimensions []byte
	each("SELECT window_start, window_end, events, moved, digest, losses, closed_at, drops FROM windows", func() {
		w.Losses, w.Drops = nil, nil
		must(json.Unmarshal(drops, &w.Drops))
		must(json.Unmarshal(text, &w.Losses))
		listing.Billing.Windows = append(listing.Billing.Windows, w)
	}, &w.Start, &w.End, &w.Events, &w.Moved, &w.Digest, &text, &w.ClosedAt, &drops)
	each("SELECT window_start, window_end, tenant, events, running_us, vcpu_milli_us, memory_mib_us, meters, sizes_us FROM bills", func() {
		row.Tenant, row.Values, row.Sizes = unescape(row.Tenant), nil, nil
		must(json.Unmarshal(sizes, &row.Sizes))
		must(json.Unmarshal(text, &row.Values))
		listing.Billing.Rows = append(listing.Billing.Rows, row)
	}, &row.Start, &row.End, &row.Tenant, &row.Events, &row.Running, &row.VCPU, &row.Memory, &text, &sizes)
	l.rec.add(listing)
	var part billLine
	parts := []billLine{}
	each("SELECT window_start, tenant, dimensions, running_us, vcpu_milli_us, memory_mib_us, meters, sizes_us FROM bill_lines", func() {
		part.Tenant, part.Dimensions, part.Values, part.Sizes = unescape(part.Tenant), nil, nil, nil
		must(errors.Join(json.Unmarshal(dimensions, &part.Dimensions), json.Unmarshal(text, &part.Values), json.Unmarshal(sizes, &part.Sizes)))
		parts = append(parts, part)
	}, &part.Start, &part.Tenant, &dimensions, &part.Running, &part.VCPU, &part.Memory, &text, &sizes)
	l.rec.add(line{Client: "sql", Sent: now(), Lines: &parts})
	if hasAdjustments {
		var a adjustment
		all := []adjustment{}
		each("SELECT window_start, for_window_start, tenant, running_us, vcpu_milli_us, memory_mib_us, meters, sizes_us FROM adjustments", func() {
			a.Tenant, a.Values, a.Sizes = unescape(a.Tenant), nil, nil
			must(json.Unmarshal(sizes, &a.Sizes))
			must(json.Unmarshal(text, &a.Values))
			all = append(all, a)
		}, &a.Start, &a.For, &a.Tenant, &a.Running, &a.VCPU, &a.Memory, &text, &sizes)
		l.rec.add(line{Client: "sql", Sent: now(), Adjustments: &all})
	}
	return listing.Billing
}
