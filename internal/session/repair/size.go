package repair

import "math"

// maxLoss bounds the loss that repair tries to hide. Beyond it, the path is
// more likely failing than lossy.
const maxLoss = 0.6

// Count returns how many repair symbols make a block of k sources fail with a
// chance of at most risk. loss is the share of packets lost, and burst how many
// tend to share one fate (1 for independent loss).
func Count(k int, loss, burst, risk float64) int {
	loss = min(loss, maxLoss)
	// Take each burst as one trial. The trials lost before enough have arrived
	// follow a negative binomial distribution.
	need := max(1, float64(k)/burst)
	term := math.Pow(1-loss, need)
	lost := 0.0
	for sum := term; 1-sum > risk; sum += term {
		term *= loss * (need + lost) / (lost + 1)
		lost++
	}
	if lost == 0 {
		return 0
	}
	return min(int(math.Round((need+lost)*burst))-k, 2*k+10, MaxRepairs)
}
