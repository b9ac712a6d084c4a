package bucket

import (
	"testing"

	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

func TestABucketOverItsQuotaIsFull(t *testing.T) {
	for r, full := range map[refusal]bool{
		{status: 403, Code: "QuotaExceeded"}:                                         true,
		{status: 403, Code: "AccessDenied", Message: "Bucket size quota is reached"}: true,
		{status: 507}:                       true,
		{status: 403, Code: "AccessDenied"}: false,
	} {
		if disk.IsFull(&r) != full {
			t.Errorf("%v: full is %v", &r, !full)
		}
	}
}
