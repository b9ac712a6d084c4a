package main

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/sim/workload"
	"github.com/larchpoint/plimsoll/reader"
)

const firstPort = 7400

// A copier writes the cells' events to files for Job.java, which describes them. A host's events share a file.
type copier struct {
	dir   string
	files int // for each cell

	mu      sync.Mutex
	names   []string // of the amounts, which the files give by their places here
	events  uint64
	through event.Time // the last window's end that every cell's watermark passed
}

// during follows every cell until run returns.
func (c *copier) during(ctx context.Context, w *workload.Workload, run func() error) error {
	if err := os.Mkdir(c.dir, 0o755); err != nil {
		return err
	}
	ctx, stop := context.WithCancel(ctx)
	c.names = []string{"running_us", event.LeaseMS}
	watermarks, errs := make([]event.Time, w.Cells), make([]error, w.Cells)
	var cells sync.WaitGroup
	for n := range w.Cells {
		o := reader.Options{Cell: fmt.Sprint("cell-", n), Replicas: []string{fmt.Sprint("127.0.0.1:", firstPort+n*w.Replicas)}, Insecure: true}
		cells.Go(func() { watermarks[n], errs[n] = c.follow(ctx, o) })
	}
	err := run()
	stop()
	cells.Wait()
	c.through = slices.Min(watermarks)
	c.through -= c.through % event.Time(w.Window.Microseconds())
	return errors.Join(append(errs, err)...)
}

func (c *copier) follow(ctx context.Context, o reader.Options) (watermark event.Time, err error) {
	client, err := reader.Open(o)
	if err != nil {
		return 0, err
	}
	defer client.Close()
	files := make([]*bufio.Writer, c.files)
	for i := range files {
		f, failed := os.Create(filepath.Join(c.dir, fmt.Sprint(o.Cell, "-", i)))
		if failed != nil {
			return 0, failed
		}
		files[i] = bufio.NewWriterSize(f, 1<<20)
		defer func() { err = errors.Join(err, files[i].Flush(), f.Close()) }()
	}
	stream := client.Stream(ctx, reader.StreamOptions{Follow: true, Bare: true})
	for {
		page, err := stream.Next(ctx)
		if ctx.Err() != nil {
			return watermark, nil
		} else if err != nil {
			return 0, err
		}
		c.mu.Lock()
		for _, batch := range page.Batches {
			f := files[xxh3.HashString(batch.Host)%uint64(len(files))]
			for _, e := range batch.All() {
				_, _ = f.Write(c.appendEvent(f.AvailableBuffer(), e)) // Flush reports a failure
			}
		}
		c.mu.Unlock()
		watermark = page.Watermark
		for _, f := range files {
			_, _ = f.Write(binary.BigEndian.AppendUint64([]byte{0}, uint64(watermark)))
		}
		page.Release()
	}
}

func (c *copier) appendEvent(b []byte, e *event.Event) []byte {
	c.events++
	b = binary.BigEndian.AppendUint64(append(b, byte(e.Type)), uint64(e.FirstTime()))
	for _, text := range []string{e.Tenant, e.Sandbox, dimensions(e.Dimensions)} {
		b = append(binary.BigEndian.AppendUint16(b, uint16(len(text))), text...)
	}
	b = append(b, byte(len(e.Values)+len(e.Sizes)))
	for i, v := range slices.Concat(e.Values, e.Sizes) {
		name, isTerm := v.Name, byte(0)
		if name == event.LeaseMS {
			isTerm = 1
		} else if i >= len(e.Values) || name == event.VCPUMilli || name == event.MemoryMiB {
			name, isTerm = name+"_us", 1
		}
		if !slices.Contains(c.names, name) {
			c.names = append(c.names, name)
		}
		b = binary.BigEndian.AppendUint64(append(b, byte(slices.Index(c.names, name))<<1|isTerm), uint64(v.Amount))
	}
	return b
}

// dimensions gives a set that is sorted by name as one text.
func dimensions(set []event.Label) (text string) {
	for _, d := range set {
		text += d.Name + "=" + d.Text + ","
	}
	return text
}
