package stripefake

import (
	"bytes"
	"encoding/json"
	"net/url"
	"time"
)

// logged is one line of a Fake's Log: an accepted event.
type logged struct {
	Form     url.Values
	Received time.Time
	Fault    Fault
}

func (f *Fake) record(c call, fault Fault) {
	if f.Log == nil {
		return
	}
	if err := json.NewEncoder(f.Log).Encode(logged{c.form, c.Received, fault}); err != nil {
		panic(err)
	}
}

// Replay accepts again the events that another Fake wrote to its Log. Add the meters and customers first.
func (f *Fake) Replay(log []byte) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	for line := range bytes.Lines(log) {
		var entry logged
		if err := json.Unmarshal(line, &entry); err != nil {
			return err
		}
		c := f.parseCall(entry.Form)
		c.Received = entry.Received
		f.count(c, entry.Fault)
	}
	return nil
}
