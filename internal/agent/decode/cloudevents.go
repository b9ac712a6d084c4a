package decode

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
)

// attributes are the CloudEvents attributes and extensions that mean something here.
type attributes [len(attributeNames)]string

// The attributes, those that are required first.
const (
	specVersion = iota
	eventID
	eventSource
	eventType
	subject
	eventTime
	contentType
	sandbox
	hold
)

var attributeNames = [...]string{"specversion", "id", "source", "type", "subject", "time", "datacontenttype", "sandbox", "hold"}

// fill gives e the fields that the CloudEvent's data did not.
func (a *attributes) fill(e *event.Event) (err error) {
	if missing := slices.Index(a[:eventType+1], ""); missing >= 0 {
		return fmt.Errorf("the CloudEvents attribute %q is required", attributeNames[missing])
	}
	if a[specVersion] != "1.0" {
		return fmt.Errorf(`"specversion" must be "1.0", not %.20q`, a[specVersion])
	}
	if media := mediaType(a[contentType]); media != "" && !strings.HasSuffix(media, "/json") && !strings.HasSuffix(media, "+json") {
		return fmt.Errorf(`"datacontenttype" must be JSON, not %.80q`, media)
	}
	// A CloudEvent is identified by its source and id together. An id in its data may be a sandbox's,
	// so it has no say. A source is a URI, where a space is written %20.
	e.ID = strings.ReplaceAll(a[eventSource], " ", "%20") + " " + a[eventID]
	e.Tenant, e.Sandbox, e.Hold = cmp.Or(e.Tenant, a[subject]), cmp.Or(e.Sandbox, a[sandbox]), cmp.Or(e.Hold, a[hold])
	if e.Time == event.Unset && a[eventTime] != "" {
		if e.Time, err = event.ParseTime(a[eventTime]); err != nil {
			return err
		}
	}
	if name := a[eventType]; !e.Type.Valid() {
		e.Type, err = event.ParseType(name[strings.LastIndexByte(name, '.')+1:])
	}
	if e.Type == event.Note {
		e.ID = "" // every CloudEvent has an id, but a note has none: saving a note twice changes no bill
	}
	return err
}

func mediaType(header string) string {
	media, _, _ := strings.Cut(header, ";")
	return strings.ToLower(strings.TrimSpace(media))
}

// cloudEvent reads an object in the CloudEvents JSON format. Other extensions, such as those for
// tracing, are ignored.
func (d *Decoder) cloudEvent(e *event.Event) error {
	var a attributes
	var seen members
	hasData := false
	err := d.object("event", func(name string) (err error) {
		switch number := slices.Index(attributeNames[:], name); {
		case number >= 0:
			if a[number], _, err = d.optionalText(name); err != nil {
				return err
			}
			return seen.add(number, name)
		case name != "data" && name != "data_base64" || d.json.PeekKind() == 'n':
			return d.json.SkipValue()
		case hasData:
			return errors.New(`give "data" or "data_base64", not both`)
		}
		if hasData = true; name == "data" {
			return d.fields(e)
		}
		return d.base64Data(e)
	})
	if err != nil {
		return err
	}
	return a.fill(e)
}

func (d *Decoder) base64Data(e *event.Event) error {
	text, _, err := d.optionalText("data_base64")
	if err != nil {
		return err
	}
	data, err := base64.StdEncoding.DecodeString(text)
	if err == nil {
		var inner Decoder
		inner.Reset(bytes.NewReader(data), Native)
		err = inner.data(e)
	}
	if err != nil {
		return fmt.Errorf(`"data_base64" must hold a JSON object: %s`, err.Error()) // its offsets are not ours
	}
	return nil
}

// data reads an input that is a CloudEvent's data: one object, or nothing.
func (d *Decoder) data(e *event.Event) error {
	d.count, d.in.limit = 1, MaxEventTextBytes
	if err := d.fields(e); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	if _, err := d.json.ReadToken(); !errors.Is(err, io.EOF) {
		return cmp.Or(err, errors.New("the data must be a single JSON object"))
	}
	return nil
}

// Request adds the events of an HTTP request to dst. The headers tell CloudEvents in any of their
// three modes from the native form. With a splitter, it uses several cores.
func (d *Decoder) Request(dst *event.Packed, header http.Header, body io.Reader, splitter *Splitter) error {
	var e event.Event
	media, form := mediaType(header.Get("Content-Type")), Native
	switch {
	case media == "application/cloudevents+json", media == "application/cloudevents-batch+json":
		form = CloudEvents
	case strings.HasPrefix(media, "application/cloudevents"):
		return cell.Errorf(cell.Invalid, "only the JSON format of CloudEvents is read, not %.80q", media)
	case header.Get("Ce-Specversion") != "":
		d.Reset(body, Native)
		if err := d.binaryCloudEvent(&e, header); err != nil {
			return d.explain(err)
		}
		return d.explain(dst.Add(&e))
	}
	join := func(more *event.Packed, _ int) error { dst.Join(more); return nil }
	if splitter == nil {
		d.Reset(body, form)
	} else if err := Split(splitter, d, body, form, join); err != nil {
		return err
	}
	for {
		switch err := d.next(&e); {
		case err == nil:
		case !errors.Is(err, io.EOF):
			return err
		case d.Offset() == 0 && dst.Len() == 0:
			return cell.Errorf(cell.Invalid, "the body is empty: send an event, an array of them, or JSON Lines")
		default:
			return nil
		}
		if err := dst.Add(&e); err != nil {
			return d.explain(err)
		}
	}
}

// binaryCloudEvent does not look at the content type, since curl sends a form's by default.
func (d *Decoder) binaryCloudEvent(e *event.Event, header http.Header) error {
	var a attributes
	for i, name := range attributeNames {
		a[i] = headerText(header.Get("Ce-" + name))
	}
	if err := d.data(e); err != nil {
		return err
	}
	return a.fill(e)
}

// headerText undoes HTTP's quoting and then percent-encoding, as the binding requires. Some clients
// use neither, so text that is not well formed stands as it is.
func headerText(text string) string {
	if strings.HasPrefix(text, `"`) && quotedString.MatchString(text) {
		text = quotedPair.ReplaceAllString(text[1:len(text)-1], "$1")
	}
	if plain, err := url.PathUnescape(text); err == nil {
		return plain
	}
	return text
}

var quotedString, quotedPair = regexp.MustCompile(`^"([^"\\]|\\.)*"$`), regexp.MustCompile(`\\(.)`)
