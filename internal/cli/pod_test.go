package cli

import (
	"encoding/pem"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/larchpoint/plimsoll/internal/store/consensus"
	"github.com/larchpoint/plimsoll/internal/sys/kube"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// The faults of a flakyAPI.
const (
	apiWorks = iota
	apiFailsReads
	apiFailsBeforeWriting
	apiFailsAfterWriting
	apiFaults
)

// flakyAPI is a Kubernetes API server with room for one ConfigMap.
type flakyAPI struct {
	stored atomic.Pointer[[]byte]
	fault  atomic.Int32
}

func (a *flakyAPI) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, stored, fault := testkit.Must(io.ReadAll(r.Body)), a.stored.Load(), a.fault.Load()
	switch reads := r.Method == http.MethodGet; {
	case reads && fault == apiFailsReads, !reads && fault == apiFailsBeforeWriting:
		w.WriteHeader(http.StatusInternalServerError)
	case reads && stored == nil:
		w.WriteHeader(http.StatusNotFound)
	case reads:
		testkit.Must(w.Write(*stored))
	case !a.stored.CompareAndSwap(nil, &body):
		w.WriteHeader(http.StatusConflict)
	case fault == apiFailsAfterWriting:
		w.WriteHeader(http.StatusGatewayTimeout)
	default:
		testkit.Must(w.Write(body))
	}
}

func (a *flakyAPI) client(t *testing.T) *kube.Client {
	server, account := httptest.NewTLSServer(a), t.TempDir()
	t.Cleanup(server.Close)
	ca := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	testkit.ProjectFiles(account, map[string][]byte{"ca.crt": ca, "namespace": []byte("usage"), "token": []byte("test")}, 0o400, -1)
	return testkit.Must(kube.New(server.Listener.Addr().String(), account))
}

func TestTheChartsJobMakesOneCellThroughCrashesAndLostVolumes(t *testing.T) {
	var api flakyAPI
	client, cmd := api.client(t), podInitCellCmd{ConfigMap: "cell"}
	for seed := range testkit.Seeds(uint64(200)) {
		random := rand.New(rand.NewPCG(seed, 0))
		api.stored.Store(nil)
		replicas := make([]consensus.Member, 3)
		inCell := map[int]bool{}
		loseVolume := func(i int) {
			replicas[i] = consensus.Member{ID: random.Uint64(), Addr: fmt.Sprint("store-", i)}
			delete(inCell, i)
		}
		for i := range replicas {
			loseVolume(i)
		}
		cells := 0
		runJob := func(fault int32, crashes bool) {
			api.fault.Store(fault)
			empty := len(inCell) == 0
			if cmd.recordOnce(t.Context(), client, replicas, empty) == nil && empty && !crashes {
				cells++
				inCell = map[int]bool{0: true, 1: true, 2: true}
			}
		}
		losesVolumes := seed%2 == 0
		for range 12 {
			runJob(random.Int32N(apiFaults), random.IntN(2) == 0)
			if losesVolumes {
				loseVolume(random.IntN(len(replicas)))
			}
		}
		runJob(apiWorks, false)
		if cells > 1 || cells == 0 && !losesVolumes {
			t.Fatalf("seed %d makes %d cells", seed, cells)
		}
	}
}
