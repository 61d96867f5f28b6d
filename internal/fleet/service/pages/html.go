package pages

import (
	"bytes"
	_ "embed"
	"fmt"
	"html"
	"strings"
)

//go:embed page.css
var style string

// markup writes HTML. Package html/template would make the linker keep every method
// of the program, which a client's memory pays for.
type markup struct{ bytes.Buffer }

// line writes a constant format, and escapes the texts that go into it.
func (m *markup) line(format string, texts ...string) {
	escaped := make([]any, len(texts))
	for i, text := range texts {
		escaped[i] = html.EscapeString(text)
	}
	fmt.Fprintf(m, format+"\n", escaped...)
}

// render returns the page. The operator's URLs have passed authority.Pages.Validate, so none is a script.
func (v view) render() []byte {
	var m markup
	v.writeHead(&m)
	m.line(`<body>`)
	m.line(`<nav aria-label="%s">`, v.Text("language"))
	for _, l := range v.Languages {
		m.line(`<a href="?lang=%[1]s" lang="%[1]s">%s</a>`, l.Tag, l.Text("language_name"))
	}
	m.line(`</nav>`)
	v.writeState(&m)
	if len(v.Downloads) > 0 {
		m.line(`<h2>%s</h2>`, v.Text("account_downloads"))
	}
	for _, d := range v.Downloads {
		m.line(`<a class="button" href="%s" rel="noreferrer" dir="auto">%s</a>`, d.URL, d.Label)
	}
	if v.Link != "" {
		v.writeLink(&m)
	} else if !v.Refused {
		m.line(`<p>%s</p>`, v.Text("account_no_link"))
	}
	if v.Support != "" {
		m.line(`<h2>%s</h2>`, v.Text("account_support"))
		m.line(`<p><a href="%s" rel="noreferrer" dir="ltr">%s</a></p>`, v.Support, strings.TrimPrefix(v.Support, "mailto:"))
	}
	if v.Tag != "en" {
		m.line(`<p class="small">%s</p>`, v.Text("translated_by_model"))
	}
	m.line("</body>\n</html>")
	return m.Bytes()
}

func (v view) writeHead(m *markup) {
	direction := "ltr"
	if v.RTL {
		direction = "rtl"
	}
	m.line(`<!doctype html>
<html lang="%s" dir="%s">
<head>
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<meta name="referrer" content="no-referrer">
<link rel="icon" href="data:,">
<title>%s</title>`, v.Tag, direction, v.Text("account_title"))
	m.WriteString("<style>\n" + style + "</style>\n</head>\n")
}

func (v view) writeState(m *markup) {
	button := "button"
	if v.Refused {
		button = "button main"
		m.line(`<h1 class="refused">%s</h1>`, v.Text(v.State))
	} else {
		m.line(`<h1>%s</h1>`, v.Text(v.State))
	}
	if v.AtLimit {
		m.line(`<p class="refused">%s</p>`, v.Text("account_at_limit"))
	}
	for _, left := range v.Left {
		m.line(`<p>%s</p>`, left)
	}
	if v.Closed {
		return
	}
	if v.Renew != "" {
		m.line(`<a class="%s" href="%s" rel="noreferrer">%s</a>`, button, v.Renew, v.Text("account_renew"))
	} else if v.Refused {
		m.line(`<p>%s</p>`, v.Text("account_ask"))
	}
}

func (v view) writeLink(m *markup) {
	m.line(`<h2>%s</h2>`, v.Text("account_connect"))
	m.line(`<a class="button main" href="%s">%s</a>`, v.Link, v.Text("account_open"))
	m.line(`<p>%s</p>`, v.Text("account_paste"))
	m.line(`<code dir="ltr">%s</code>`, v.Address)
	m.line(`<img src="%s" alt="%s">`, v.QR, v.Text("account_qr"))
	m.line(`<details><summary>%s</summary><code dir="ltr">%s</code></details>`, v.Text("account_link"), v.Link)
	m.line(`<p class="small">%s</p>`, v.Text("account_secret"))
}
