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
		return folder(config.Dir), root.Close()
	case config.Proxy != "":
		return newProxy(config.Proxy)
	}
	return madeUpSite(config.Seed, config.Name), nil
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
