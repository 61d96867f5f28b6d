package dnsadvice

import (
	"encoding/base32"
	"encoding/base64"
	"strings"

	"golang.org/x/net/dns/dnsmessage"
)

const maxLabel = 63

// A resolver may change the case of a name, but not that of a record's text.
var (
	nameEncoding = base32.NewEncoding("abcdefghijklmnopqrstuvwxyz234567").WithPadding(base32.NoPadding)
	textEncoding = base64.RawStdEncoding
)

func nameOf(question []byte, zone string) (name string) {
	for text := nameEncoding.EncodeToString(question); text != ""; {
		n := min(len(text), maxLabel)
		name, text = name+text[:n]+".", text[n:]
	}
	return name + zone
}

// QuestionIn returns the question in a name of a zone, if it has one.
func QuestionIn(name, zone string) (question []byte, ok bool) {
	labels, ok := strings.CutSuffix(strings.ToLower(strings.TrimSuffix(name, ".")), "."+zone)
	question, err := nameEncoding.DecodeString(strings.ReplaceAll(labels, ".", ""))
	return question, ok && err == nil && len(question) == QuestionSize
}

// TextOf returns an answer as the one string of a TXT record.
func TextOf(answer []byte) string { return textEncoding.EncodeToString(answer) }

// OpenReply is Open for a resolver's whole reply. Only the seal shows which reply is the right one.
func (q *Question) OpenReply(reply []byte) (Answer, error) {
	var m dnsmessage.Message
	if err := m.Unpack(reply); err != nil {
		return Answer{}, err
	}
	for _, record := range m.Answers {
		if txt, ok := record.Body.(*dnsmessage.TXTResource); ok {
			return q.Open(strings.Join(txt.TXT, ""))
		}
	}
	return Answer{}, ErrForged
}
