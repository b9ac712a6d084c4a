package inventory

import (
	"bytes"
	"compress/flate"
	"errors"
	"io"
	"iter"

	jsonv2 "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/badsector"
	"github.com/larchpoint/plimsoll/internal/agent/journal/frames"
	"github.com/larchpoint/plimsoll/internal/agent/journal/history"
	"github.com/larchpoint/plimsoll/internal/agent/journal/migrate"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
)

// The list's file is a frame of JSON. In a frame of deflatedVersion, that JSON is compressed by DEFLATE, to about a twentieth.
// So a full table fits within the least byte budget. A short list stays as it is, for a host that goes back to release 0.5.
const (
	deflatedVersion = 2
	mostUndeflated  = 4096 // sandboxes
)

// listHead is all of the file but its sandboxes.
type listHead struct {
	Through   place       `json:"through"`
	Down      moment      `json:"down,omitzero"`
	Downs     []moment    `json:"downs,omitzero"`
	LastEvent event.Time  `json:"last_event_time,omitzero"`
	Unread    history.Gap `json:"unread,omitzero"`

	// The table is Lacking if it is Incomplete and not Traced.
	Incomplete bool               `json:"incomplete,omitzero"`
	Traced     bool               `json:"traced,omitzero"`
	Crowded    bool               `json:"crowded,omitzero"`
	Lost       running.Census     `json:"lost,omitzero"`
	Nameless   []running.Nameless `json:"dropped,omitzero"`
}

// listAsRead is the content of the file.
type listAsRead struct {
	listHead
	Sandboxes []running.Stored `json:"sandboxes"`
	Stopped   []running.Stored `json:"stopped"` // lately

	// Only releases up to 0.5 wrote these.
	migrate.Crowd
	ForgottenFate running.Fate `json:"forgotten_fate"` // of the forced reaps that the list had no room for
}

// listToWrite takes its sandboxes from the table one at a time. A copy of them all would decide the agent's peak of memory.
type listToWrite struct {
	listHead
	Sandboxes storedSeq `json:"sandboxes"`
	Stopped   storedSeq `json:"stopped,omitzero"`
}

// storedSeq is written as an array.
type storedSeq iter.Seq[*running.Stored]

// MarshalJSONTo implements jsonv2.MarshalerTo.
func (all storedSeq) MarshalJSONTo(out *jsontext.Encoder) error {
	if err := out.WriteToken(jsontext.BeginArray); err != nil {
		return err
	}
	for s := range all {
		if err := jsonv2.MarshalEncode(out, s); err != nil {
			return err
		}
	}
	return out.WriteToken(jsontext.EndArray)
}

// encode returns the file of a list that has so many sandboxes.
func (l *listToWrite) encode(count int) []byte {
	file := bytes.NewBuffer(make([]byte, frames.HeadBytes))
	version := byte(frames.FirstVersion)
	var err error
	if count <= mostUndeflated {
		err = jsonv2.MarshalWrite(file, l, jsonv1.DefaultOptionsV1())
	} else {
		deflater, _ := flate.NewWriter(file, flate.BestSpeed) // only a bad level fails
		version, err = deflatedVersion, errors.Join(jsonv2.MarshalWrite(deflater, l, jsonv1.DefaultOptionsV1()), deflater.Close())
	}
	if err != nil {
		panic("journal: " + err.Error())
	}
	data := file.Bytes()
	copy(data, frames.Head(version, data[frames.HeadBytes:]))
	return append(data, make([]byte, -len(data)&(badsector.PageBytes-1))...)
}

func (l *listAsRead) decode(file []byte) error {
	content, err := frames.UnwrapUpTo(deflatedVersion, file)
	if err != nil {
		return err
	}
	var text io.Reader = bytes.NewReader(content)
	if frames.VersionOf(file) == deflatedVersion {
		text = flate.NewReader(text)
	}
	return jsonv2.UnmarshalRead(text, l, jsonv1.DefaultOptionsV1(), jsonv1.ReportErrorsWithLegacySemantics(false))
}
