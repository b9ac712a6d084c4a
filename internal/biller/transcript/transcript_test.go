package transcript

import (
	"reflect"
	"testing"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/reader"
)

func encoded(highest event.Time) billing.Batch {
	return billing.Batch{
		Cell: 1, Producer: event.Producer{Host: "h", Epoch: 2}, FirstSeq: 3, Level: 3, Highest: highest,
		Encoded: reader.Encoded{Block: make([]byte, 100), Events: 4},
	}
}

func TestARecorderThatOverflowsBeginsAgainAfterAllThatItHasSeen(t *testing.T) {
	r, newFile := NewRecorder(1, 10, 250), func() int64 { return 7 }
	r.Add([]billing.Batch{encoded(30), encoded(20), encoded(20)})
	r.Add([]billing.Batch{encoded(40)})
	if _, whole := r.Flush(30, newFile); whole {
		t.Error("it claims an event that it has dropped")
	}
	if cut, whole := r.Flush(31, newFile); !whole || !reflect.DeepEqual(cut.Stretch.Files, []File{{7, 1, 40}}) {
		t.Error(cut.Stretch, whole)
	}
}

func FuzzReadBatches(f *testing.F) {
	f.Add(AppendBatch(nil, new(encoded(0))))
	f.Fuzz(func(t *testing.T, content []byte) {
		batches, err := ReadBatches(content, 2)
		if err != nil {
			return
		}
		var written []byte
		for i := range batches {
			written = AppendBatch(written, &batches[i])
		}
		if again, err := ReadBatches(written, 2); err != nil || !reflect.DeepEqual(again, batches) {
			t.Errorf("%+v came back as %+v: %v", batches, again, err)
		}
	})
}
