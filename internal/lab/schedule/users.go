package schedule

import (
	"iter"
	"math/rand/v2"
	"time"

	"larchway.example/larchway/internal/lab/load"
)

// Call is the one activity that opens no stream.
const Call load.Kind = "call"

// MostAtOnce is how many activities a user has under way. A person stops clicking
// when nothing loads, so one that falls due beyond that is left out.
const MostAtOnce = 24

// An Activity is one thing that a user does.
type Activity struct {
	After    time.Duration // the last one began
	Kind     load.Kind
	Up, Down int64         // bytes, where the kind does not fix them
	Length   time.Duration // of a Call, or of a HalfClose's wait for its reply
	GiveUp   time.Duration // if not zero, the user cuts it short then
	Seed     uint64
}

// A User is a seeded jumble of activities, beside one connection that stays open.
type User struct {
	Gap  time.Duration // between activities, on average
	Seed uint64
}

// User returns one of them, counting from 0. The load is uneven: the first of a hundred
// is some forty times as busy as the last, and most are idle for most of the time.
func (c Config) User(i int) User {
	return User{time.Second + time.Duration(i%100)*400*time.Millisecond, c.Seed<<20 + uint64(i)}
}

// ChatGap is the mean time between messages on the connection that stays open.
func (u User) ChatGap() time.Duration { return 4 * u.Gap }

// Activities never ends.
func (u User) Activities() iter.Seq[Activity] {
	return func(yield func(Activity) bool) {
		for rng := rand.New(rand.NewPCG(u.Seed, 0)); yield(u.draw(rng)); {
		}
	}
}

func (u User) draw(rng *rand.Rand) Activity {
	a := Activity{After: time.Duration(rng.ExpFloat64() * float64(u.Gap))}
	n, size := rng.IntN(40), 1+rng.Int64N(1<<(10+rng.IntN(10)))
	a.Seed = rng.Uint64()
	soon := time.Duration(1+a.Seed%600) * time.Millisecond
	switch {
	case n < 18:
		a.Kind = load.Fetch
	case n < 19:
		a.Kind = load.Page
	case n < 23:
		a.Kind, a.Down = load.Download, 2*size
	case n < 27:
		a.Kind, a.Up = load.Upload, size
	case n < 30:
		a.Kind, a.Up, a.Down = load.Echo, size/2+1, size/2+1
	case n < 34:
		a.Kind, a.Up, a.Length = load.HalfClose, size/4, time.Duration(a.Seed%30)*time.Second
	case n < 37:
		a.Kind, a.Up, a.Down = load.Cut, size/4, int64(a.Seed%50_000)
	case n < 38:
		a.Kind, a.Length = Call, 6*time.Second
	case n < 39:
		a.Kind, a.Down, a.GiveUp = load.Download, 500_000, soon
	default:
		a.Kind, a.Up, a.GiveUp = load.Upload, 200_000, soon
	}
	return a
}
