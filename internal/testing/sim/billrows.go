package sim

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"math/big"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/proc"
	"github.com/larchpoint/plimsoll/internal/testing/sim/check"
	"github.com/larchpoint/plimsoll/internal/testing/truth"
)

// billRow is a line of `plimsoll bills`, or of `plimsoll bills --windows`.
type billRow struct {
	Start       event.Time `json:"window_start"`
	End         event.Time `json:"window_end"`
	Tenant      string
	Events      uint64
	RunningUS   wrapped `json:"running_us"`
	VCPUMilliUS wrapped `json:"vcpu_milli_us"`
	MemoryMiBUS wrapped `json:"memory_mib_us"`
	Values      map[string]wrapped
}

// wrapped is the low 64 bits of a sum, which is a number or a decimal string.
type wrapped int64

func (w *wrapped) UnmarshalJSON(text []byte) error {
	n, ok := new(big.Int).SetString(string(bytes.Trim(text, `"`)), 10)
	if !ok {
		return fmt.Errorf("%s is not a whole number", text)
	}
	*w = wrapped(n.And(n, new(big.Int).SetUint64(math.MaxUint64)).Uint64())
	return nil
}

func (r *billRow) usage() truth.Usage {
	u := truth.Usage{RunningUS: int64(r.RunningUS), VCPUMilliUS: int64(r.VCPUMilliUS), MemoryMiBUS: int64(r.MemoryMiBUS)}
	for name, amount := range r.Values {
		u.AddValue(name, int64(amount))
	}
	return u
}

// eachRow reads the bills as a user does, with the biller's own `bills` command.
func (b *bills) eachRow(ctx context.Context, visit func(*billRow), flags ...string) error {
	return b.eachRowOf(ctx, b.directDB, visit, flags...)
}

func (b *bills) eachRowOf(ctx context.Context, db string, visit func(*billRow), flags ...string) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	args := append([]string{"bills", "--format", "jsonl", "--db", db}, flags...)
	cmd := proc.Command(ctx, cmp.Or(b.BillerBinary, b.Binary), args...)
	var complaint bytes.Buffer
	cmd.Stderr = &complaint
	out, err := cmd.StdoutPipe()
	if err != nil {
		return err
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	for lines := json.NewDecoder(out); err == nil; {
		var row billRow
		if err = lines.Decode(&row); err == nil {
			visit(&row)
		}
	}
	if errors.Is(err, io.EOF) {
		err = nil
	} else {
		stop()
	}
	if err = errors.Join(err, cmd.Wait()); err != nil {
		return fmt.Errorf("reading the bills: %w: %s", err, &complaint)
	}
	return nil
}

func (b *bills) readDatabase(ctx context.Context) error {
	var last event.Time
	origin := b.timeline.Load().Origin
	first, accounted := origin.Add(-b.Workload.Backlog.Span), b.Workload.AccountedUntil(origin)
	err := b.eachRow(ctx, func(w *billRow) {
		if w.Start < last {
			b.violations.Addf("P7", "the biller's database has window %s twice", w.Start)
		}
		if last = w.End; w.Start < b.BilledUntil && (w.End > first || w.Events > 0) {
			b.Windows++
		}
	}, "--windows")
	if err != nil {
		return err
	}
	b.Charged = new(truth.Account)
	var timer *rowTimer
	if b.closesByTenant() {
		timer = b.newRowTimer()
	}
	return b.eachRow(ctx, func(row *billRow) {
		if timer != nil {
			timer.add(row)
		}
		if row.Start < accounted {
			b.Charged.Charge(row.Tenant, row.usage())
		}
		if row.Start >= b.BilledUntil {
			return
		}
		if n := len(b.Billed); n == 0 || b.Billed[n-1].Start != row.Start {
			b.Billed = append(b.Billed, check.Window{Start: row.Start})
		}
		w := &b.Billed[len(b.Billed)-1]
		w.Events, w.Tenants = w.Events+row.Events, w.Tenants+row.Events*check.TenantHash(row.Tenant)
	})
}
