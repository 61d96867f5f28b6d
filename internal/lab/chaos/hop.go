package chaos

import (
	"context"
	"errors"
	"fmt"

	"larchway.example/larchway/internal/lab/load"
	"larchway.example/larchway/internal/lab/testbed"
)

// With HopUsers, the last client is a hop and the last relays serve it, so each meets the faults of its kind.
// The hop is judged as any client. Its users are not in the history, since the middlebox does not see
// them: they must get no wrong byte and no false end, and must work again afterwards.
const (
	hopGates = 4
	// leastOtherRelays leaves the other clients as many as they can use at once.
	leastOtherRelays = 4
)

func (c *Config) makeRoomForHop() error {
	if c.HopUsers == 0 {
		return nil
	}
	if least := hopGates + 1 + leastOtherRelays; c.HopUsers < 0 || c.Relays < least {
		return fmt.Errorf("a hop needs a user or more, and %d relays in all", least)
	}
	c.Gates, c.HopUDP = hopGates, true
	return nil
}

// defineClient defines the i'th, counting from 0.
func (r *run) defineClient(ctx context.Context, i int) (*testbed.Client, error) {
	if r.HopUsers > 0 && i == r.Clients-1 {
		return r.bed.DefineHop(ctx)
	}
	return r.bed.DefineClient(ctx)
}

// addHopUsers starts them, and lets UDP pass for every second one.
func (r *run) addHopUsers(ctx context.Context) error {
	for i := range r.HopUsers {
		c, err := r.bed.AddHopUser(ctx, i%2 == 1)
		if err != nil {
			return err
		}
		r.hopUsers = append(r.hopUsers, c.User())
	}
	return nil
}

// corruption returns an error if one of the users was given what was not sent.
func corruption(users []*load.User) (err error) {
	for _, u := range users {
		if bad := u.Stats.Result().Corruption(); bad != nil {
			err = errors.Join(err, fmt.Errorf("the hop's user %s: %w", u.Name, bad))
		}
	}
	return err
}
