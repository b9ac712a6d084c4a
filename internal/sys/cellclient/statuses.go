package cellclient

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/sys/link"
)

// Statuses asks each replica of the cell with that id about itself, all at once. One that does not
// answer in time, or belongs to another cell, has the role cell.NoAnswer.
func Statuses(ctx context.Context, network *link.Net, id uint64, addrs []string) []cell.Status {
	const patience = 2 * time.Second // for a new connection to a distant replica
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	answers := make([]cell.Status, len(addrs))
	var asking sync.WaitGroup
	for i, addr := range addrs {
		asking.Go(func() {
			err := network.Call(ctx, addr, http.MethodGet, "/v1/status", nil, &answers[i])
			if other := answers[i]; err == nil && other.CellID != id && other.CellID != 0 {
				err = fmt.Errorf("it belongs to another cell, %q", other.Cell)
			}
			if err != nil {
				answers[i] = cell.Status{Replica: addr, Role: cell.NoAnswer, Replicas: []string{}, Detail: strings.TrimPrefix(err.Error(), addr+": ")}
			}
		})
	}
	asking.Wait()
	return answers
}
