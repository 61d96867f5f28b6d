package gateway

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
)

// A device that only reads would not look for a restarted gateway for minutes, and so would not hear its resets.
// The gateway therefore notes where its devices are, sealed as the rolls are, and calls those that it has left waiting.

func (g *Gateway) whereaboutsFile() string { return filepath.Join(g.dir, "devices", "whereabouts") }

// whereaboutsSeal needs the secret.
func (g *Gateway) whereaboutsSeal() cipher.AEAD {
	block, _ := aes.NewCipher(g.secret)            // it has a key's length
	seal, _ := cipher.NewGCMWithRandomNonce(block) // it takes any block of AES
	return seal
}

// noteWhereabouts stores each peer's endpoint, if those have changed. A device in use shakes hands every two minutes.
func (g *Gateway) noteWhereabouts() {
	if !g.bind.shookHands.Swap(false) || g.secret == nil {
		return
	}
	state, _ := g.wireguard.IpcGet() // it writes to memory
	endpoints, peer := map[string]string{}, ""
	for line := range strings.Lines(state) {
		switch key, value, _ := strings.Cut(strings.TrimSpace(line), "="); key {
		case "public_key":
			peer = value
		case "endpoint":
			endpoints[peer] = value
		}
	}
	if maps.Equal(endpoints, g.whereabouts) {
		return
	}
	g.whereabouts = endpoints
	plain, _ := json.Marshal(endpoints) // strings always encode
	_ = os.MkdirAll(filepath.Dir(g.whereaboutsFile()), 0o700)
	_ = os.WriteFile(g.whereaboutsFile(), g.whereaboutsSeal().Seal(nil, nil, plain, nil), 0o600) // without it, devices call in the end
}

// recallWhereabouts tells WireGuard where these members were when the last run ended.
func (g *Gateway) recallWhereabouts(members []*member) {
	sealed, err := os.ReadFile(g.whereaboutsFile())
	if err != nil || g.secret == nil {
		return
	}
	var endpoints map[string]string
	if plain, err := g.whereaboutsSeal().Open(nil, nil, sealed, nil); err != nil || json.Unmarshal(plain, &endpoints) != nil {
		return
	}
	for _, m := range members {
		if endpoint := endpoints[hex.EncodeToString(m.PublicKey)]; endpoint != "" {
			_ = g.wireguard.IpcSet(fmt.Sprintf("public_key=%x\nendpoint=%s\n", m.PublicKey, endpoint)) // WireGuard wrote it
		}
	}
}
