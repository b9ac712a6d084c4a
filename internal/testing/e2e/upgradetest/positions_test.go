package upgradetest

import (
	"fmt"
	"net/http"
	"os"
	"slices"
	"testing"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestP1RetentionWaitsForEachDatabaseAndArchiveThatShareACertificate(t *testing.T) {
	r := Build(t)
	l := Found(t, r, r.New)
	l.StartHost(r.New, "h").save(plainEvent)
	client := l.reader()
	awaitPositions := func(count int) (readers []cell.Reader) {
		testkit.Retry(t, func() error {
			if readers = testkit.Must(client.Readers(l.Ctx)); len(readers) != count {
				return fmt.Errorf("the positions are %+v, want %d", readers, count)
			}
			return nil
		})
		return readers
	}
	first := l.StartBiller(r.New, "billing", "first.db")
	l.awaitClose(first)
	testkit.Eventually(t, "the biller to tell the cell of a close", func() bool { // only then does `status` know it for a biller
		var list struct{ Readers []cell.ReaderStatus }
		testkit.Check(t, l.Net.Call(l.Ctx, l.Addrs[0], http.MethodGet, "/v1/readers", nil, &list))
		return len(list.Readers) == 1 && list.Readers[0].ClosedThrough > 0
	})
	first.Stop()
	stopped := awaitPositions(1)[0]

	testkit.Check(t, os.WriteFile(l.Path("copy.db"), testkit.Must(os.ReadFile(l.Path("first.db"))), 0o600))
	others := []*Service{l.StartBiller(r.New, "billing", "copy.db"), l.StartBiller(r.New, "billing", "second.db", "--second-db")}
	l.Start(r.New, l.As("biller", "billing", "archive", "--to", "file://"+l.Path("archive"))...)
	for _, other := range others {
		l.awaitClose(other)
	}
	if readers := awaitPositions(4); stopped.Name != "billing" || !slices.Contains(readers, stopped) {
		t.Errorf("the stopped biller was at %+v, and the positions are now %+v", stopped, readers)
	}

	l.awaitStatus("remove the old position with `DELETE /v1/readers/billing`")

	first.Start(r.New)
	l.awaitClose(first)
	others[0].Stop()
	others[1].Stop()
	for _, reader := range awaitPositions(4) { // an operator removes a position by the name that is listed
		if reader.Name != "billing" && reader.Owner != "archive" {
			testkit.Check(t, l.Net.Call(l.Ctx, l.Addrs[0], http.MethodDelete, "/v1/readers/"+reader.Name, nil, nil))
		}
	}
	awaitPositions(2)
}
