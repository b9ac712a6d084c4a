package bills

import (
	"encoding/json"
	"math/big"
	"testing"
)

const someRow = `{"id":"i","window_start":"2027-01-05T10:00:00.000000Z","window_end":"2027-01-05T11:00:00.000000Z","tenant":"é \"\u0000",` +
	`"part":1,"parts":2,"events":3,"running_us":-9007199254740991,"vcpu_milli_us":"9007199254740992","memory_mib_us":"-18446744073709551617",` +
	`"values":{"a":0,"b":"18446744073709551617"},"sizes_us":{},` +
	`"lines":[{"dimensions":{"gpu_type":"h100","region":"eu"},"running_us":1,"vcpu_milli_us":2,"memory_mib_us":3,"values":{},"sizes_us":{"gpu":8}}]}`

func TestARowKeepsItsExactAmountsThroughJSON(t *testing.T) {
	var row Row
	if err := json.Unmarshal([]byte(someRow), &row); err != nil {
		t.Fatal(err)
	}
	if sum := new(big.Int).Add(row.MemoryMiBUS, row.Values["b"]); sum.Sign() != 0 || row.Values["b"].BitLen() != 65 || row.SizesUS != nil {
		t.Errorf("read %+v", row)
	}
	if written := row.AppendJSON(nil); string(written) != someRow {
		t.Errorf("wrote %s", written)
	}
}

// Whatever is read as a row is written as JSON that reads back the same.
func FuzzRow(f *testing.F) {
	f.Add([]byte(someRow))
	f.Add([]byte(`{"running_us":1.5,"values":[],"sizes_us":{"a":{}}}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		var first, second Row
		if json.Unmarshal(text, &first) != nil || !first.Start.Valid() || !first.End.Valid() {
			return
		}
		written := first.AppendJSON(nil)
		if err := json.Unmarshal(written, &second); err != nil || string(second.AppendJSON(nil)) != string(written) {
			t.Errorf("%s reads back as %s: %v", written, second.AppendJSON(nil), err)
		}
	})
}
