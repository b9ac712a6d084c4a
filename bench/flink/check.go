package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/larchpoint/plimsoll/event"
)

// totals has each amount's sum over all lines, and a digest that also says in which lines it is.
type totals map[string]struct{ sum, digest uint64 }

func (t totals) add(line, name string, amount int64) {
	if total := t[name]; amount != 0 {
		total.sum += uint64(amount)
		total.digest += uint64(amount) * xxh3.HashString(line)
		t[name] = total
	}
}

// billed adds up the biller's lines.
func (o *options) billed(ctx context.Context, dir string, through event.Time) (totals, error) {
	cmd := exec.CommandContext(ctx, o.Plimsoll, "bills", "--db", filepath.Join(dir, "sim", "biller-0", "bills.db"), "--lines", "--json")
	cmd.Stderr = os.Stderr
	out, err := cmd.StdoutPipe()
	if err = errors.Join(err, cmd.Start()); err != nil {
		return nil, err
	}
	t := totals{}
	for lines := json.NewDecoder(out); lines.More(); {
		var l struct {
			End        event.Time `json:"window_end"`
			Tenant     string
			Dimensions map[string]string
			Running    int64 `json:"running_us"`
			VCPU       int64 `json:"vcpu_milli_us"`
			Memory     int64 `json:"memory_mib_us"`
			Values     map[string]int64
			Sizes      map[string]int64 `json:"sizes_us"`
		}
		if err := lines.Decode(&l); err != nil {
			return nil, err
		} else if l.End > through {
			continue
		}
		var set []event.Label
		for _, name := range slices.Sorted(maps.Keys(l.Dimensions)) {
			set = append(set, event.Label{Name: name, Text: l.Dimensions[name]})
		}
		line := fmt.Sprintf("%d %s %s", l.End, l.Tenant, dimensions(set))
		t.add(line, "running_us", l.Running)
		t.add(line, "vcpu_milli_us", l.VCPU)
		t.add(line, "memory_mib_us", l.Memory)
		for name, amount := range l.Values {
			t.add(line, name, amount)
		}
		for name, amount := range l.Sizes {
			t.add(line, name+"_us", amount)
		}
	}
	return t, cmd.Wait()
}

// readLines adds up Flink's lines. Each has its window's end, tenant and dimensions, and then amounts after tabs.
func readLines(dir string, names []string) (totals, error) {
	files, err := filepath.Glob(filepath.Join(dir, "*", "part-*"))
	if err != nil {
		return nil, err
	}
	t := totals{}
	for _, name := range files {
		f, err := os.Open(name)
		if err != nil {
			return nil, err
		}
		lines := bufio.NewScanner(f)
		for lines.Scan() && err == nil {
			fields := strings.Split(lines.Text(), "\t")
			for i, text := range fields[1:] {
				amount, bad := strconv.ParseInt(text, 10, 64)
				t.add(fields[0], names[i], amount)
				err = errors.Join(err, bad)
			}
		}
		if err := errors.Join(err, lines.Err(), f.Close()); err != nil {
			return nil, err
		}
	}
	return t, nil
}
