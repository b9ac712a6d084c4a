// Package statuspage serves the pages that show a cell, and a biller's fleet, at a glance. They share
// their scripts and style. A cell's reads the public API, and the fleet's reads /v1/fleet.
package statuspage

import (
	"embed"
	"net/http"
	"strings"

	"github.com/larchpoint/plimsoll/internal/sys/link"
)

//go:embed *.html status.css *.js
var files embed.FS

// Mount adds a cell's page and its files.
func Mount(mux *http.ServeMux) { mount(mux, "index.html") }

// MountFleet adds the fleet's page and its files.
func MountFleet(mux *http.ServeMux) { mount(mux, "fleet.html") }

func mount(mux *http.ServeMux, page string) {
	serve := func(pattern, name string) {
		mux.HandleFunc(pattern, link.Require(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'")
			http.ServeFileFS(w, r, files, name)
		}, link.Reader, link.Operator))
	}
	serve("GET /{$}", page)
	serve("GET /index.html", page) // which is sent on to /
	parts, _ := files.ReadDir(".") // they are embedded
	for _, part := range parts {
		if name := part.Name(); !strings.HasSuffix(name, ".html") {
			serve("GET /"+name, name)
		}
	}
}
