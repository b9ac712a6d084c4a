package main

// The archive: archivers that are killed at random, a cell that comes back from it, and its files against the stream.

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"time"
)

// archivedWindow is one window's manifest and Parquet file.
type archivedWindow struct {
	Manifest manifest `json:"manifest"`
	Events   []usage  `json:"events,omitempty"`
}

// archiveReport is what `archive verify --json` says of a cell.
type archiveReport struct{ To, Checkpoint micros }

func (c *cell) archiveURL() string {
	dir, err := filepath.Abs(c.path("archive"))
	must(err)
	return "file://" + dir
}

// startArchivers runs two at once, and keeps killing and pausing them until stopArchivers, which kills both.
func (c *cell) startArchivers() {
	c.archiveIsFrozen.Store(false)
	args := []string{"archive", "--store", strings.Join(c.addrs, ","), "--tls-dir", c.path("tls/archive"), "--to", c.archiveURL(), "--every", "1s"}
	archivers := []*process{{lab: c.lab, name: "archive-a", args: args}, {lab: c.lab, name: "archive-b", args: args}}
	for _, p := range archivers {
		p.start()
	}
	rng := rand.New(rand.NewPCG(c.Seed, uint64(c.serial.Add(1))))
	c.stopArchivers = c.background(func(ctx context.Context, _ *recorder) error {
		c.guard(func() {
			for rest(ctx, time.Duration(rng.IntN(3000))*time.Millisecond) {
				killOrPause(rng, archivers)
			}
			for _, p := range archivers {
				p.kill()
			}
		})
		return nil
	})
}

// awaitArchive waits until `archive verify` passes, and its report is far enough.
func (c *cell) awaitArchive(what string, enough func(archiveReport) bool) {
	c.await("the archive to have "+what, func() bool {
		reports, err := printed[struct{ Cells []archiveReport }](c.Plimsoll, "archive", "verify", "--json", "--to", c.archiveURL())
		if err != nil {
			c.note("command", err.Error())
		}
		return err == nil && slices.ContainsFunc(reports[0].Cells, enough)
	})
}

// restore makes a survivor from the archive. The command is killed once part of the way, and run again.
func (c *cell) restore(p *process, killAfter time.Duration) {
	must(os.RemoveAll(p.dir()))
	for _, replica := range c.replicas {
		replica.forgetWitness()
	}
	args := []string{"cell", "recover", "--from", c.archiveURL(), "--dir", p.dir()}
	if c.attempt(killAfter, args...) != nil {
		c.run(args...)
	}
}

// recordArchive reads every window's files, once the archive has reached end and its archivers are dead.
func (c *cell) recordArchive(end micros) {
	c.awaitArchive("the last window", func(r archiveReport) bool { return r.To > end })
	c.stopArchivers()
	c.run("archive", "verify", "--to", c.archiveURL())
	paths, err := filepath.Glob(c.path("archive/manifests/cell=" + c.name + "/date=*/*.json"))
	must(err)
	windows := []archivedWindow{}
	for _, path := range paths {
		text, err := os.ReadFile(path)
		must(err)
		var stored struct{ Content manifest }
		must(json.Unmarshal(text, &stored))
		w := archivedWindow{Manifest: stored.Content}
		if w.Manifest.Events > 0 {
			file, err := os.Open(strings.TrimSuffix(strings.Replace(path, "/archive/manifests/", "/archive/", 1), "json") + "parquet")
			must(err)
			w.Events, err = decodeParquet(c, file)
			file.Close()
			must(err)
		}
		windows = append(windows, w)
	}
	c.rec.add(line{Cell: c.name, Sent: now(), Archive: &windows})
}

// checkArchive checks that the archive has each window once, with the stream's events in its order, and a manifest that the cell gave.
func (c *cellCheck) checkArchive() {
	for _, l := range c.lines {
		if l.Archive == nil {
			continue
		}
		archived := 0
		for i, w := range *l.Archive {
			m := w.Manifest
			c.expect("archive", i == 0 || (*l.Archive)[i-1].Manifest.End == m.Start, "%v does not follow the window before it", m.Start)
			want := c.matching(filter{Start: m.Start, End: m.End})
			c.expect("archive", reflect.DeepEqual(want, w.Events) && m.summary == summarize(m.Start, m.End, want),
				"%v has %d events under the manifest %v, and the stream has %d", m.Start, len(w.Events), m.summary, len(want))
			versions := c.sealed[m.Start]
			sameLosses := func(given *manifest) bool {
				return slices.Equal(given.Losses, m.Losses) && slices.Equal(given.Drops, m.Drops)
			}
			c.expect("archive", versions == nil || slices.ContainsFunc(versions, sameLosses), "%v has losses or drops that the cell never gave: %+v", m.Start, m.Losses)
			archived += len(w.Events)
		}
		c.expect("archive", archived == len(c.landed), "it has %d events, and the stream %d", archived, len(c.landed))
	}
}
