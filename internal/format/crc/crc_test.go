package crc

import "testing"

func TestTheEnvelopeHasTheStandardCheckValue(t *testing.T) {
	sealed := Seal([]byte("123456789"))
	if string(sealed) != "123456789\xe3\x06\x92\x83" {
		t.Fatalf("it is sealed as %q", sealed)
	}
	if body, intact := Open(sealed); !intact || string(body) != "123456789" {
		t.Fatalf("it opens as %q, %t", body, intact)
	}
	for size := range sealed {
		if _, intact := Open(sealed[:size]); intact {
			t.Fatalf("its first %d bytes pass", size)
		}
	}
}
