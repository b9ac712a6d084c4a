package opstest

import (
	"os"
	"syscall"
	"testing"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestAnArchiverKeepsAConfirmedLifeWhenAnEarlierOneAnswers(t *testing.T) {
	for _, earlier := range []string{"its ancestor", "a recovery that was given up"} {
		t.Run(earlier, func(t *testing.T) {
			t.Parallel()
			l := startLab(t, labOptions{replicas: 1, name: "test"})
			d, metrics := &disaster{lab: l, to: l.inDirectory()}, l.freeAddr()
			l.archiver(d.to, "--metrics-listen", metrics)
			l.awaitArchived(d.to, 0)
			swap := func(aside, back string) {
				_ = d.replicas[0].end(syscall.SIGTERM)
				testkit.Check(t, os.Rename(l.path("replica0"), l.path(aside)))
				testkit.Check(t, os.RemoveAll(l.path("replica0.witness"))) // each disk is on a machine of its own
				if back == "" {
					d.restore(0)
				} else {
					testkit.Check(t, os.Rename(l.path(back), l.path("replica0")))
				}
				d.replicas[0] = d.startReplica(0)
			}
			if earlier == "its ancestor" {
				swap("earlier", "")
			} else {
				swap("first", "")
				testkit.Check(t, os.CopyFS(l.path("copy"), os.DirFS(l.path("replica0"))))
				d.run(d.recoverArgs("--watermark", rightNow())...)
				l.awaitCheckpoint(d.to)
				swap("earlier", "copy")
			}
			d.run(d.recoverArgs("--watermark", rightNow())...)
			d.run(d.recoverArgs("--confirm")...)
			l.awaitCheckpoint(d.to)
			l.awaitCheckpoint(d.to) // by now the contents that go with the last one are written

			swap("present", "earlier")
			l.await("empty the replicas of the earlier life", func() string { return get(metrics, "/readyz") })
			swap("earlier", "present")
			l.awaitCheckpoint(d.to)
			l.awaitArchived(d.to, 0)
		})
	}
}
