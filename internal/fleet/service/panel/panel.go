// Package panel serves the operator's web panel. That is only a few files: their scripts call
// the API with an admin's token, as a bot does. See journal/the-panel.md.
package panel

import (
	"embed"
	"io/fs"
	"net/http"
	"path"
	"strings"
)

// Path is where the panel is served.
const Path = "/panel/"

//go:embed page
var files embed.FS

// policy allows nothing from another host, no frame around the page, and no way to turn a text into markup or a script.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src data:; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

// contentTypes is not left to the system, whose table may give scripts a type that browsers refuse.
var contentTypes = map[string]string{".html": "text/html", ".css": "text/css", ".js": "text/javascript"}

// Before returns a handler that gives next whatever is not the panel's.
func Before(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch name, isOurs := strings.CutPrefix(r.URL.Path, Path); {
		case r.Method != http.MethodGet && r.Method != http.MethodHead:
			next.ServeHTTP(w, r)
		case r.URL.Path == "/" || r.URL.Path+"/" == Path:
			w.Header().Set("Location", "."+Path) // relative, since a proxy may put a folder before it
			w.WriteHeader(http.StatusFound)
		case !isOurs || !serveFile(w, name):
			next.ServeHTTP(w, r)
		}
	})
}

func serveFile(w http.ResponseWriter, name string) (found bool) {
	if name == "" {
		name = "index.html"
	}
	content, err := fs.ReadFile(files, "page/"+name)
	if err != nil {
		return false
	}
	h := w.Header()
	h.Set("Content-Type", contentTypes[path.Ext(name)]+"; charset=utf-8")
	h.Set("Content-Security-Policy", policy)
	h.Set("Cross-Origin-Opener-Policy", "same-origin")
	h.Set("Cache-Control", "no-store")
	h.Set("Referrer-Policy", "no-referrer")
	h.Set("X-Content-Type-Options", "nosniff")
	_, _ = w.Write(content) // a visitor who has gone will ask again
	return true
}
