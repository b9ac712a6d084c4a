package cli

import (
	"testing"

	"github.com/alecthomas/kong"
)

func TestEveryServiceCanBeProbed(t *testing.T) {
	all := commandsOf(kong.Must(new(commands), durationMapper, timeMapper).Model)
	for _, service := range append([]string{"certs serve"}, services...) {
		if !all.has(service, "health-listen") {
			t.Errorf("%s has no --health-listen", service)
		}
	}
}
