package intake

import (
	"testing"
	"time"
)

func TestACopyWhoseEpochHasLeftIsNotTakenForItsHostsOnlyMember(t *testing.T) {
	r := newRig(t)
	lost := r.enrol("h")
	r.leader.Close(lost.session)
	r.run(10 * time.Second)
	r.check(r.declareLost(lost))
	r.connect(newHello("h", "another"))
	hello := lost.again()
	hello.MayInherit = true
	back := r.connect(hello)
	if r.settle(); back.welcome == nil || back.refusal != nil {
		t.Fatalf("it is welcomed as %v, and refused with %v", back.welcome, back.refusal)
	}
}
