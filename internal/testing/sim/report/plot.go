package report

import (
	"cmp"
	"fmt"
	"html"
	"math"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
)

// The plot's geometry, in pixels.
const (
	plotWidth, panelHeight = 900, 220
	marginLeft, marginTop  = 90, 40
	innerWidth             = plotWidth - marginLeft - 25
	innerHeight            = panelHeight - marginTop - 30
)

// maxPoints limits the points of a line.
const maxPoints = 150

// panel is one quantity over time, on a logarithmic scale that starts at 10^lowest.
type panel struct {
	title  string
	lowest int
	lines  []line
}

type line struct {
	cell   int
	points []point
}

type point struct {
	at    time.Duration
	value float64
}

// Plot draws watermark lag, landing rate and the replicas' size over time, as SVG. Each cell has
// its own colour.
func (r *Report) Plot() []byte {
	lag, rate := panel{title: r.Name + ": watermark lag, in seconds", lowest: -1}, panel{title: "Events landed a second", lowest: 2}
	disk, memory := panel{title: "Disk of each replica, in MiB"}, panel{title: "Memory of each replica, in MiB", lowest: 1}
	end := time.Second
	for _, c := range r.cells {
		var lags, rates []point
		// Samples are taken together, or a long run's rate would be all noise.
		for stride, i := 1+len(c.Samples)/maxPoints, 0; i+stride < len(c.Samples); i += stride {
			before, s := c.Samples[i], c.Samples[i+stride]
			worst := slices.MaxFunc(c.Samples[i+1:i+stride+1], func(a, b Sample) int { return cmp.Compare(a.Lag, b.Lag) })
			lags, end = append(lags, point{s.At, worst.Lag.Seconds()}), max(end, s.At)
			rates = append(rates, point{s.At, float64(s.Events-before.Events) / max(s.At-before.At, time.Millisecond).Seconds()})
		}
		lag.lines, rate.lines = append(lag.lines, line{c.Cell, lags}), append(rate.lines, line{c.Cell, rates})
	}
	for _, replica := range r.replicas {
		var disks, memories []point
		for some := range slices.Chunk(replica.Sizes, 1+len(replica.Sizes)/maxPoints) {
			s := some[0]
			disks, memories = append(disks, point{s.At, float64(s.Disk) / mib}), append(memories, point{s.At, float64(s.RSS) / mib})
			end = max(end, s.At)
		}
		disk.lines, memory.lines = append(disk.lines, line{replica.Cell, disks}), append(memory.lines, line{replica.Cell, memories})
	}
	panels := []panel{lag, rate, disk, memory}
	svg := fmt.Appendf(nil, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="12">`+
		"\n"+`<rect width="100%%" height="100%%" fill="white"/>`+"\n", plotWidth, len(panels)*panelHeight)
	for i, p := range panels {
		svg = p.draw(svg, i*panelHeight, end.Seconds(), max(len(r.cells), 1))
	}
	return append(svg, "</svg>\n"...)
}

func (p panel) draw(svg []byte, top int, seconds float64, cells int) []byte {
	height := func(v point) float64 { return max(math.Log10(max(v.value, 0))-float64(p.lowest), 0) }
	decades := 1
	for _, l := range p.lines {
		for _, v := range l.points {
			decades = max(decades, int(math.Ceil(height(v))))
		}
	}
	x := func(at float64) float64 { return marginLeft + at/seconds*innerWidth }
	y := func(h float64) float64 { return float64(top+marginTop) + (1-h/float64(decades))*innerHeight }
	svg = fmt.Appendf(svg, `<text x="%d" y="%d" font-size="14">%s</text>`+"\n", marginLeft, top+marginTop-15, html.EscapeString(p.title))
	for d := 0; d <= decades; d++ {
		svg = fmt.Appendf(svg, `<path d="M%d %.1fh%d" stroke="#ddd"/><text x="%d" y="%.1f" text-anchor="end">%s</text>`+"\n",
			marginLeft, y(float64(d)), innerWidth, marginLeft-6, y(float64(d))+4, humanize.Commaf(math.Pow10(p.lowest+d)))
	}
	step := math.Pow(10, math.Floor(math.Log10(seconds/3)))
	if seconds/step > 12 {
		step *= 5
	}
	for i := 0.0; i*step <= seconds; i++ {
		svg = fmt.Appendf(svg, `<text x="%.1f" y="%.1f" text-anchor="middle">%.6g s</text>`+"\n", x(i*step), y(0)+18, i*step)
	}
	for _, l := range p.lines {
		svg = fmt.Appendf(svg, `<polyline fill="none" stroke="hsl(%d,70%%,40%%)" points="`, (210+l.cell*360/cells)%360)
		for _, v := range l.points {
			svg = fmt.Appendf(svg, "%.1f,%.1f ", x(v.at.Seconds()), y(height(v)))
		}
		svg = append(svg, "\"/>\n"...)
	}
	return svg
}
