package login

import (
	"bytes"
	"crypto/rand"
	"encoding/base64"
	mathrand "math/rand/v2"
	"net/http"
	"time"

	"larchway.example/larchway/internal/carrier"
)

// Anyone on the path sees how long a login and its answer are, and a CDN reads them.
// So both have the headers that real ones have. A lean dial does without them.

// userAgents are those of the browsers whose hellos the carriers send.
var userAgents = map[carrier.Fingerprint]string{
	carrier.Chrome:  "Mozilla/5.0 (X11; Linux x86_64) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/156.0.0.0 Safari/537.36",
	carrier.Firefox: "Mozilla/5.0 (X11; Linux x86_64; rv:153.0) Gecko/20100101 Firefox/153.0",
}

func setCommonHeaders(h http.Header, browser carrier.Fingerprint) {
	h.Set("User-Agent", userAgents[browser.Current()])
	h.Set("Accept-Language", "en-US,en;q=0.9")
	h.Set("Accept-Encoding", "gzip, deflate, br, zstd")
}

func setFetchHeaders(h http.Header, mode string) {
	h.Set("Accept", "*/*")
	h.Set("Sec-Fetch-Dest", "empty")
	h.Set("Sec-Fetch-Mode", mode)
	h.Set("Sec-Fetch-Site", "same-origin")
}

// PriorityHeader is in a browser's requests over HTTP/2 and 3. It shows a relay that a carrier of ordinary requests poses as a page.
const PriorityHeader = "Priority"

// AsFetch adds the headers with which a page of t's site would fetch a file in Chrome.
func AsFetch(h http.Header, t carrier.Target) {
	setCommonHeaders(h, carrier.Chrome)
	setFetchHeaders(h, "cors")
	h.Set("Sec-Ch-Ua", `"Chromium";v="156", "Not.A/Brand";v="99"`)
	h.Set("Sec-Ch-Ua-Mobile", "?0")
	h.Set("Sec-Ch-Ua-Platform", `"Linux"`)
	h.Set("Referer", "https://"+Host(t)+"/")
	h.Set(PriorityHeader, "u=1, i")
}

// AsStream adds the headers with which such a page would stream in t's browser. A CDN
// that compressed the answer would hold its messages back.
func AsStream(h http.Header, t carrier.Target) {
	setCommonHeaders(h, t.Fingerprint)
	setFetchHeaders(h, "cors")
	h.Set("Referer", "https://"+Host(t)+"/")
	h.Set("Cache-Control", "no-cache")
	h.Set("Accept-Encoding", "identity")
}

// AsWebSocket adds the headers with which such a page would open a WebSocket in t's browser.
func AsWebSocket(h http.Header, t carrier.Target) {
	setCommonHeaders(h, t.Fingerprint)
	h.Set("Referer", "https://"+Host(t)) // for Origin, which a relay refuses if its proxy changes the Host
	h.Set("Pragma", "no-cache")
	h.Set("Cache-Control", "no-cache")
	compression := "permessage-deflate; client_max_window_bits" // which a relay declines
	if t.Fingerprint.Current() == carrier.Firefox {
		setFetchHeaders(h, "websocket")
		compression = "permessage-deflate"
	}
	h["Sec-WebSocket-Extensions"] = []string{compression}
}

// DressAnswer adds a date and a new cookie to the answer to an upgrade, as an application
// would. The cookie means nothing, and each relay has its own length for it.
func (d *Door) DressAnswer(h http.Header) {
	value := make([]byte, 12+int(keyedHash(d.secret, purposeAnswer, 0, Nonce{})[0]))
	rand.Read(value)
	cookie := http.Cookie{Name: d.cookie, Value: base64.RawURLEncoding.EncodeToString(value), Path: "/", Secure: true, HttpOnly: true}
	h.Set("Set-Cookie", cookie.String())
	h.Set("Date", time.Now().UTC().Format(http.TimeFormat))
}

// PolicyHeader is in the answers that LengthenAnswer has made, and so shows a client that its relay reads signed hellos.
const PolicyHeader = "Content-Security-Policy"

// LengthenAnswer adds a policy that makes an answer as long as a small page, which fills most of two
// segments. A Go server cuts that into a record of 1,203 bytes and one with the rest. The policy means nothing.
func LengthenAnswer(h http.Header) {
	const leastPage, spread, upgradeLines = 2050, 550, 180
	var lines bytes.Buffer
	_ = h.Write(&lines) // to memory
	nonce := make([]byte, max(leastPage+mathrand.N(spread)-upgradeLines-lines.Len(), 0)*3/4)
	rand.Read(nonce)
	h.Set(PolicyHeader, "script-src 'nonce-"+base64.RawURLEncoding.EncodeToString(nonce)+"'")
}
