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
	"strconv"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/proc"
	"github.com/larchpoint/plimsoll/internal/testing/truth"
)

// billRow is what `plimsoll bills` prints for a row, for a window with --windows, for a line with --lines, or for an adjustment.
type billRow struct {
	Start       event.Time `json:"window_start"`
	End         event.Time `json:"window_end"`
	Tenant      string
	Events      uint64
	RunningUS   wrapped `json:"running_us"`
	VCPUMilliUS wrapped `json:"vcpu_milli_us"`
	MemoryMiBUS wrapped `json:"memory_mib_us"`
	Values      map[string]wrapped
	SizesUS     map[string]wrapped `json:"sizes_us"`
	Dimensions  map[string]string  // of a line
	Drops       []cell.Drop        // of a window
	// These are of a window too.
	CompleteThrough event.Time `json:"complete_through"`
	Passed          []cell.Passed
	PassedOmitted   int `json:"passed_omitted"`

	For event.Time `json:"for_window_start"` // of an adjustment
}

// wrapped is the low 64 bits of a sum, which is a number or a decimal string.
type wrapped int64

func (w *wrapped) UnmarshalJSON(text []byte) error {
	if small, err := strconv.ParseInt(string(text), 10, 64); err == nil {
		*w = wrapped(small)
		return nil
	}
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
	for name, amount := range r.SizesUS {
		u.AddSize(name, int64(amount))
	}
	return u
}

func (r *billRow) line() (line truth.Line) {
	for name, value := range r.Dimensions {
		line = line.With(name, value)
	}
	return line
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
