package link

import (
	"bufio"
	"bytes"
	"net"
	"strings"
	"testing"
)

// tape is a socket that records what is sent.
type tape struct {
	net.Conn
	sent bytes.Buffer
}

func (t *tape) Write(p []byte) (int, error) { return t.sent.Write(p) }
func (t *tape) RemoteAddr() net.Addr        { return &net.TCPAddr{} }

func frameOf(parts ...[]byte) []byte {
	var t tape
	if err := (&Conn{socket: &t}).SendBytes(parts...); err != nil {
		panic(err)
	}
	return t.sent.Bytes()
}

func receive(data []byte) ([]byte, error) {
	return (&Conn{socket: &tape{}, in: bufio.NewReader(bytes.NewReader(data))}).RecvBytes(nil)
}

func TestDamagedAndOversizeFramesAreRefused(t *testing.T) {
	frame := frameOf([]byte("some bytes"))
	for bit := range 8 * len(frame) {
		flipped := bytes.Clone(frame)
		flipped[bit/8] ^= 1 << (bit % 8)
		if _, err := receive(flipped); err == nil {
			t.Errorf("bit %d went unnoticed", bit)
		}
	}
	if _, err := receive([]byte{2, 0, 0, 1, 0, 0, 0, 0}); err == nil || !strings.Contains(err.Error(), "over the limit") {
		t.Error(err)
	}
}

func TestPartsOfAnySizeMakeOneFrame(t *testing.T) {
	small, large := []byte("ab"), bytes.Repeat([]byte("c"), gatherBytes)
	parts := [][]byte{small, large, large, small, nil, small, large}
	if got, err := receive(frameOf(parts...)); err != nil || !bytes.Equal(got, bytes.Join(parts, nil)) {
		t.Fatal(len(got), err)
	}
}

func FuzzFrame(f *testing.F) {
	f.Add(frameOf([]byte("some bytes")))
	f.Fuzz(func(t *testing.T, data []byte) {
		if body, err := receive(data); err == nil && !bytes.HasPrefix(data, frameOf(body)) {
			t.Fatalf("accepted %q", body)
		}
	})
}

func TestTheFrameFormatIsFrozen(t *testing.T) {
	const frame = "\x00\x00\x00\x09\xe3\x06\x92\x83123456789" // CRC-32C's published check value
	if body, err := receive([]byte(frame)); err != nil || string(body) != "123456789" || string(frameOf(body)) != frame {
		t.Fatalf("read %q and %v, and wrote %q", body, err, frameOf(body))
	}
}

// FuzzParkedFrames checks that a parked stream takes the messages that a receive would, and leaves the rest.
func FuzzParkedFrames(f *testing.F) {
	f.Add(append(frameOf([]byte("one")), frameOf(nil)...))
	f.Add(append(frameOf([]byte("one")), frameOf([]byte("cut"))[:9]...))
	f.Fuzz(func(t *testing.T, data []byte) {
		left := data
		rest, _ := takeFrames(data, func(got []byte) bool {
			if want, err := receive(left); err != nil || !bytes.Equal(got, want) {
				t.Fatalf("took %q, where a receive gives %q, %v", got, want, err)
			}
			left = left[headerBytes+len(got):]
			return true
		})
		if next, err := receive(rest); !bytes.Equal(rest, left) || err == nil && len(next) <= ParkedBytes {
			t.Fatalf("left %q of %q", rest, data)
		}
	})
}
