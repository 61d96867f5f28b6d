package cover

import (
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"path"
	"strings"
	"time"
)

func openContent(config Config) (http.Handler, error) {
	switch {
	case config.Dir != "":
		root, err := os.OpenRoot(config.Dir)
		if err != nil {
			return nil, fmt.Errorf("the site's folder: %w", err)
		}
		return folder{http.FileServerFS(publicFiles{root.FS()}), root}, nil
	case config.Proxy != "":
		return newProxy(config.Proxy)
	}
	return madeUpSite(config.Seed, config.Name), nil
}

// A folder serves files, and follows no link out of its root.
type folder struct {
	http.Handler
	root *os.Root
}

func (f folder) Close() error { return f.root.Close() }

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

// A proxy passes requests to one other site, without the visitor's address.
type proxy struct {
	*httputil.ReverseProxy
	transport *http.Transport
}

func newProxy(site string) (http.Handler, error) {
	target, err := url.Parse(site)
	if err != nil || target.Host == "" || target.Scheme != "http" && target.Scheme != "https" {
		return nil, fmt.Errorf("the site to proxy, %q, is not an http:// or https:// URL", site)
	}
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.Proxy = nil
	transport.ResponseHeaderTimeout = time.Minute
	return proxy{&httputil.ReverseProxy{
		Rewrite:   func(r *httputil.ProxyRequest) { r.SetURL(target) },
		Transport: transport,
		ErrorLog:  quiet,
		ModifyResponse: func(r *http.Response) error {
			r.Header.Del("Alt-Svc") // it describes the other server's ports
			// A redirect within the other site must keep the visitor on this one.
			if to, err := r.Location(); err == nil && to.Host == target.Host {
				to.Scheme, to.Host, to.User = "", "", nil
				to.Path = "/" + strings.TrimLeft(strings.TrimPrefix(to.Path, target.Path), "/")
				r.Header.Set("Location", to.String())
			}
			return nil
		},
	}, transport}, nil
}

func (p proxy) Close() error {
	p.transport.CloseIdleConnections()
	return nil
}
