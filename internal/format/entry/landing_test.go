package entry

import (
	"bytes"
	"reflect"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestALandingIsWrittenAndReadAsTheLibraryWould(t *testing.T) {
	full := Landing{Host: []byte("h"), Epoch: 2, FirstSeq: 300, Count: 4, Sum: 5, Block: []byte("block"), Bound: 7, Repeated: []byte("preface")}
	const unencoded = 1 // Table
	if fields := full.Wire().ProtoReflect().Descriptor().Fields().Len(); fields != reflect.TypeFor[Landing]().NumField()-unencoded {
		t.Fatalf("wire.Landing has %d fields", fields)
	}
	for _, l := range []Landing{full, {Host: []byte("h"), Epoch: 1, Bound: 7}, {Count: 9}} {
		data := l.Append(nil)
		if want := testkit.Must(proto.Marshal(l.Wire())); !bytes.Equal(data, want) {
			t.Errorf("%+v is written as %x, want %x", l, data, want)
		}
		var read Landing
		testkit.Check(t, read.parse(data))
		if !reflect.DeepEqual(read, l) {
			t.Errorf("%+v is read as %+v", l, read)
		}
	}
}
