package workload

import (
	"strings"
	"testing"
)

func TestAWorkloadIsOneDocument(t *testing.T) {
	if _, err := Parse([]byte("hosts: 4\n---\nhosts: 5\n"), "."); err == nil || !strings.Contains(err.Error(), "second YAML document") {
		t.Errorf("two documents gave %v", err)
	}
	if w, err := Parse([]byte("---\n# a title\n---\nname: w\nhosts: 4\n---\n"), "."); err != nil || w.Hosts != 4 || w.Replicas != 3 {
		t.Errorf("one document among empty ones gave %+v and %v", w, err)
	}
}
