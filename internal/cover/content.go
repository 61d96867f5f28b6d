package cover

import (
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path"
	"strings"
)

func openContent(config Config) (http.Handler, error) {
	switch {
	case config.Dir != "":
		root, err := os.OpenRoot(config.Dir)
		if err != nil {
			return nil, fmt.Errorf("the site's folder: %w", err)
		}
		return asFileServer(folder(config.Dir)), root.Close()
	case config.Proxy != "":
		return newProxy(config.Proxy)
	}
	return http.HandlerFunc(emptySite), nil
}

// emptySite answers as Caddy does for a site that has no routes. Any page of our making could be searched for.
func emptySite(http.ResponseWriter, *http.Request) {}

// asFileServer has files answer as Caddy's file server does. It allows only
// reading, and an error has no page, where Go's own would give the program away.
func asFileServer(files http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		files.ServeHTTP(&fileAnswer{ResponseWriter: w, reads: r.Method == http.MethodGet || r.Method == http.MethodHead}, r)
	})
}

type fileAnswer struct {
	http.ResponseWriter
	reads, failed bool
}

func (a *fileAnswer) WriteHeader(status int) {
	h := a.Header()
	if !a.reads && status < http.StatusMultipleChoices {
		status = http.StatusMethodNotAllowed
		h.Set("Allow", "GET, HEAD")
	}
	a.failed = status >= http.StatusBadRequest
	if a.failed {
		for _, name := range []string{"Content-Type", "Content-Length", "X-Content-Type-Options", "Accept-Ranges", "Last-Modified", "ETag"} {
			h.Del(name)
		}
	} else {
		h.Set("Vary", "Accept-Encoding")
	}
	a.ResponseWriter.WriteHeader(status)
}

func (a *fileAnswer) Write(b []byte) (int, error) {
	if a.failed {
		return 0, http.ErrBodyNotAllowed
	}
	return a.ResponseWriter.Write(b)
}

// A folder serves the files that its path leads to at each request, since a site is
// often rebuilt or switched as a whole. It follows no link out of that root.
type folder string

func (f folder) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	root, err := os.OpenRoot(string(f))
	if err != nil {
		http.NotFound(w, r)
		return
	}
	defer root.Close()
	http.FileServerFS(publicFiles{root.FS()}).ServeHTTP(w, r)
}

// publicFiles hides what an operator would not expect to publish: names that
// start with a dot, and the listing of a folder that has no index.html.
type publicFiles struct{ fs.FS }

func (p publicFiles) Open(name string) (fs.File, error) {
	for part := range strings.SplitSeq(name, "/") {
		if strings.HasPrefix(part, ".") && part != "." && part != ".well-known" {
			return nil, fs.ErrNotExist
		}
	}
	info, err := fs.Stat(p.FS, name)
	if err == nil && info.IsDir() {
		info, err = fs.Stat(p.FS, path.Join(name, "index.html"))
	}
	if err != nil || !info.Mode().IsRegular() {
		return nil, fs.ErrNotExist
	}
	return p.FS.Open(name)
}
