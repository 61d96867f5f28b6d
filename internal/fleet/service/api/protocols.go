package api

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"larchway.example/larchway/internal/fleet/authority"
)

// In Marzban, an account has a credential for each of some protocols, and may use some of each one's listeners, or inbounds.
// Here there is one way in, the link, and every protocol and tag is a name for that. So a bot's choice is kept and shown
// as Marzban would, and a change by which Marzban would shut somebody out is refused. See journal/proxies-and-inbounds.md.

const vmess, vless, trojan, shadowsocks = "vmess", "vless", "trojan", "shadowsocks"

var protocols = []string{vmess, vless, trojan, shadowsocks}

// maxChoice bounds the bytes of a request's proxies and inbounds.
const maxChoice = 4096

// A proxy is an account's settings for one protocol. Its id or password opens nothing.
type proxy struct {
	ID       string  `json:"id,omitempty"`
	Password string  `json:"password,omitempty"`
	Flow     *string `json:"flow,omitempty"`
	Method   string  `json:"method,omitempty"`
}

// filled returns the settings that a protocol has, with defaults for those that p lacks.
func (p proxy) filled(protocol string, u authority.User) proxy {
	sum := sha256.Sum256(fmt.Append(nil, protocol, u.ID, u.Link))
	sum[6] = sum[6]&0x0f | 0x40 // as in a UUID of version 4
	sum[8] = sum[8]&0x3f | 0x80
	madeUp := fmt.Sprintf("%x-%x-%x-%x-%x", sum[:4], sum[4:6], sum[6:8], sum[8:10], sum[10:16])
	flow := cmp.Or(p.Flow, new(""))
	switch protocol {
	case vmess:
		return proxy{ID: cmp.Or(p.ID, madeUp)}
	case vless:
		return proxy{ID: cmp.Or(p.ID, madeUp), Flow: flow}
	case trojan:
		return proxy{Password: cmp.Or(p.Password, madeUp), Flow: flow}
	default:
		return proxy{Password: cmp.Or(p.Password, madeUp), Method: cmp.Or(p.Method, "chacha20-ietf-poly1305")}
	}
}

// A tagList names inbounds. A bot may also give them whole, as it has read them from the API.
type tagList []string

func (l *tagList) UnmarshalJSON(text []byte) error {
	var whole []struct{ Tag string }
	if json.Unmarshal(text, &whole) != nil {
		return json.Unmarshal(text, (*[]string)(l))
	}
	*l = tagList{}
	for _, inbound := range whole {
		*l = append(*l, inbound.Tag)
	}
	return nil
}

// A choice is the proxies and inbounds that an account has been given.
type choice struct {
	Proxies map[string]proxy `json:"p,omitempty"`
	// Inbounds lacks a protocol that has the listed one.
	Inbounds map[string]tagList `json:"i,omitempty"`
	// Link is the account's when its ids and passwords were given. They end with it.
	Link []byte `json:"l,omitempty"`
}

func linkOf(u authority.User) []byte { return bytes.TrimLeft(u.Link[:], "\x00") }

func choiceOf(d details, u authority.User) (ch choice) {
	if d.Protocols == "" {
		return ch
	}
	_ = json.Unmarshal([]byte(d.Protocols), &ch) // encode has written it
	if ch.isOfLink(u) {
		return ch
	}
	for protocol, p := range ch.Proxies {
		ch.Proxies[protocol] = proxy{Flow: p.Flow, Method: p.Method}
	}
	return ch
}

func (ch choice) isOfLink(u authority.User) bool { return bytes.Equal(ch.Link, linkOf(u)) }

func (ch choice) encode() string {
	text, _ := json.Marshal(ch) // it has no field that could fail
	return string(text)
}

func listedTag(protocol string) string { return "Larchway " + protocol }

// listInbounds has one for each protocol, so that a bot offers no choice among them.
func listInbounds(*call) (any, error) {
	list := map[string][]map[string]any{}
	for _, protocol := range protocols {
		list[protocol] = []map[string]any{{"tag": listedTag(protocol), "protocol": protocol, "network": "tcp", "tls": "tls", "port": 443}}
	}
	return list, nil
}

func (ch choice) tags(protocol string) []string {
	if tags, given := ch.Inbounds[protocol]; given {
		return append([]string{}, tags...) // never null
	}
	return []string{listedTag(protocol)}
}

func (ch choice) showIn(out *User) {
	out.Proxies, out.Inbounds, out.ExcludedInbounds = map[string]proxy{}, map[string][]string{}, map[string][]string{}
	for protocol, p := range ch.Proxies {
		out.Proxies[protocol] = p.filled(protocol, out.account)
		out.Inbounds[protocol] = ch.tags(protocol)
		out.ExcludedInbounds[protocol] = []string{}
		if len(out.Inbounds[protocol]) == 0 {
			out.ExcludedInbounds[protocol] = []string{listedTag(protocol)}
		}
	}
}

func (c *change) checkProtocols() error {
	for _, protocol := range slices.AppendSeq(slices.Collect(maps.Keys(c.Proxies)), maps.Keys(c.Inbounds)) {
		if !slices.Contains(protocols, protocol) {
			return fmt.Errorf("the protocol %q in proxies or inbounds: it can be one of %q", protocol, protocols)
		}
	}
	if len(choice{Proxies: c.Proxies, Inbounds: c.Inbounds}.encode()) > maxChoice {
		return fmt.Errorf("proxies and inbounds may have %d bytes together", maxChoice)
	}
	return nil
}

// chooseFirst is for a new account, for which an empty list of tags stands for all.
func (c *change) chooseFirst(u authority.User) {
	if len(c.Proxies) == 0 {
		return
	}
	ch := choice{Proxies: c.Proxies, Inbounds: map[string]tagList{}, Link: linkOf(u)}
	for protocol := range c.Proxies {
		if tags := c.Inbounds[protocol]; len(tags) > 0 {
			ch.Inbounds[protocol] = tags
		}
	}
	c.protocols = ch.encode()
}

var errNoInbound = errors.New("inbounds: the account would have none left, yet its link would work; set its status to disabled")

// chooseAgain is for an account that exists, for which an empty list of tags stands for none.
func (c *change) chooseAgain(u authority.User, d details) (err error) {
	if len(c.Proxies) == 0 && len(c.Inbounds) == 0 {
		return nil
	}
	old := choiceOf(d, u)
	next := choice{Proxies: old.Proxies, Inbounds: map[string]tagList{}, Link: old.Link}
	if len(c.Proxies) > 0 {
		next.Link = linkOf(u)
		next.Proxies, err = old.replacedBy(c.Proxies, u)
		if err != nil {
			return err
		}
	}
	if len(next.Proxies) == 0 { // as for an account that a command has issued
		next = choice{Proxies: map[string]proxy{}, Inbounds: next.Inbounds}
		for protocol := range c.Inbounds {
			next.Proxies[protocol] = proxy{}
		}
	}
	isReachable := false
	for protocol := range next.Proxies {
		if tags, given := c.Inbounds[protocol]; given {
			next.Inbounds[protocol] = tags
		} else if tags, kept := old.Inbounds[protocol]; kept {
			next.Inbounds[protocol] = tags
		}
		isReachable = isReachable || len(next.tags(protocol)) > 0
	}
	if !isReachable {
		return errNoInbound
	}
	c.protocols = next.encode()
	return nil
}

// replacedBy returns the given proxies, with their present ids and passwords. Others may be given only once the link has been replaced.
func (ch choice) replacedBy(given map[string]proxy, u authority.User) (map[string]proxy, error) {
	next := map[string]proxy{}
	for protocol, p := range given {
		old, isHeld := ch.Proxies[protocol]
		p.ID, p.Password = cmp.Or(p.ID, old.ID), cmp.Or(p.Password, old.Password)
		before, after := old.filled(protocol, u), p.filled(protocol, u)
		isNew := !strings.EqualFold(before.ID, after.ID) || before.Password != after.Password
		if isHeld && isNew && ch.isOfLink(u) {
			return nil, fmt.Errorf("proxies: a new id or password for %s would shut nobody out; call revoke_sub first, which ends the earlier links", protocol)
		}
		next[protocol] = p
	}
	return next, nil
}
