// Package console serves the read-only page at the root of every node. The
// files have no data: the page gets it with the public calls, under the visitor's
// API key or whatever certificate the browser presents.
package console

import (
	"embed"
	"net/http"
)

//go:embed page
var files embed.FS

// policy is the Content-Security-Policy. It lets the page load only from its own node, and stops a
// hostile host name from running as a script.
const policy = "default-src 'self'; frame-ancestors 'none'; base-uri 'none'; form-action 'none'"

// Mount adds the page to mux.
func Mount(mux *http.ServeMux) {
	serve := func(w http.ResponseWriter, req *http.Request) {
		name := req.PathValue("file")
		if name == "" {
			name = "index.html"
		}
		w.Header().Set("Content-Security-Policy", policy)
		w.Header().Set("X-Content-Type-Options", "nosniff")
		http.ServeFileFS(w, req, files, "page/"+name)
	}
	mux.HandleFunc("GET /{$}", serve)
	mux.HandleFunc("GET /console/{file}", serve)
}
