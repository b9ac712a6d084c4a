// Package statuspage serves the page that shows a cell at a glance. The page reads the public API.
package statuspage

import (
	"embed"
	"net/http"

	"github.com/larchpoint/plimsoll/internal/sys/link"
)

//go:embed index.html status.css *.js
var files embed.FS

// Mount adds the page and its files.
func Mount(mux *http.ServeMux) {
	server := http.FileServerFS(files)
	serve := link.Require(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'")
		server.ServeHTTP(w, r)
	}, link.Reader, link.Operator)
	mux.HandleFunc("GET /{$}", serve)
	parts, _ := files.ReadDir(".") // they are embedded
	for _, part := range parts {
		mux.HandleFunc("GET /"+part.Name(), serve)
	}
}
