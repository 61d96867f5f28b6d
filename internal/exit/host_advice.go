package exit

import "larchway.example/larchway/internal/advice"

// Bulletin takes what a relay says of itself.
func (h Hosted) Bulletin(relay uint16, notice []byte) { h.x.onBulletin(relay, notice) }

// FollowBulletins has the exit pass what relays find on to its sessions, and take a silent relay for down.
func (h Hosted) FollowBulletins() {
	board := &h.x.advisor.board
	h.every(advice.TickEvery, board.Tick)
	h.every(advice.ReviewEvery, func() {
		if !board.TakeChanges().Empty() {
			h.x.update((*live).noteAdvice)
		}
	})
}
