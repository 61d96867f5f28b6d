package seal

// A State is one direction of a conversation, for another process to go on with.
type State struct {
	Secret Secret `json:"secret"`
	Next   uint64 `json:"next"` // no number from this one on has been used
}

// State returns the Sealer's, of which only the caller knows the next number.
// The Sealer must not be used again.
func (s *Sealer) State(next uint64) State { return State{s.secret, next} }

// State returns the Opener's.
func (o *Opener) State() State { return State{o.secret, o.next} }

// Opener returns one that refuses every number before s.Next, seen or not.
func (s State) Opener() *Opener { return &Opener{secret: s.Secret, next: s.Next, floor: s.Next} }
