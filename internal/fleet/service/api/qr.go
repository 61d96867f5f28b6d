package api

import (
	"encoding/base64"
	"errors"
	"strings"

	"github.com/skip2/go-qrcode"

	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/service"
)

// QRCode returns a picture of text as a data URL, or "" if the text is too long for one.
func QRCode(text string) string {
	const pixelsPerModule = 8
	png, err := qrcode.Encode(text, qrcode.Medium, -pixelsPerModule)
	if err != nil {
		return ""
	}
	return "data:image/png;base64," + base64.StdEncoding.EncodeToString(png)
}

// A handout is what to give an account's user.
type handout struct {
	Text string `json:"text"`
	QR   string `json:"qr"`
}

// qr has the short address. If that is on loopback, where no user could open it, it has the link.
func (s *server) qr(c *call) (any, error) {
	c.needsNoUse = true
	u, err := s.answer(c, func(w *service.Work) (authority.User, error) { return find(w.Registrar, c.username) })
	if err != nil {
		return nil, err
	} else if len(u.Links) == 0 {
		return nil, errors.New(`this service cannot make the account's link; "larchway user invite" prints it`)
	}
	text := u.SubscriptionURL
	if strings.HasPrefix(text, "http://") {
		text = u.Links[0]
	}
	return handout{text, QRCode(text)}, nil
}
