package insiders

import (
	"testing"

	"larchway.example/larchway/internal/base/testkit"
)

// scaled is the design's fleet, with every count divided by n.
func scaled(n int) Config {
	c := Defaults
	for _, count := range []*int{&c.Accounts, &c.Newcomers, &c.Relays, &c.Held, &c.PerDay, &c.Hostile} {
		*count /= n
	}
	return c
}

func checkGoals(t *testing.T, n int) {
	for _, row := range []struct {
		censor    string
		enrolling int
		all       float64
	}{{"at-once", 0, 0.99}, {"sleep", 0, 0.99}, {"at-once", 100, 0.97}} {
		c := scaled(n)
		c.Censor, c.Enrolling = row.censor, row.enrolling/n
		r := testkit.Must(Run(t.Context(), c))
		if last := r.Over(61, 90); last.Served() < row.all || Share(1, last.Older) < 0.99 || r.Days[6].Served() < 0.7 {
			t.Errorf("%+v: %.4f served on day 7; from day 61, %.4f of all and %.4f of the older", row, r.Days[6].Served(), last.Served(), Share(1, last.Older))
		}
		for day, d := range r.Days {
			if d.Bought > c.PerDay {
				t.Errorf("%+v: %d addresses were bought on day %d", row, d.Bought, day+1)
			}
		}
		if first := r.Days[0].Served(); row.censor == "at-once" && first > 0.7 {
			t.Errorf("%+v: the censor left %.2f served on the first day", row, first)
		}
	}
}

func TestHonestAccountsAreServedInASmallFleet(t *testing.T) { checkGoals(t, 25) }

func TestHonestAccountsAreServedInTheWholeFleet(t *testing.T) {
	testkit.Long(t)
	checkGoals(t, 1)
}

func TestABadRunIsRefused(t *testing.T) {
	for _, change := range []func(*Config){
		func(c *Config) { c.Censor = "kind" }, func(c *Config) { c.Rounds = 0 }, func(c *Config) { c.Freezing = 1 }, func(c *Config) { c.Lanes = 5 },
	} {
		c := scaled(100)
		change(&c)
		if _, err := Run(t.Context(), c); err == nil {
			t.Errorf("%+v was run", c)
		}
	}
}

func againstVeterans(t *testing.T) Day {
	c := scaled(25)
	c.Censor, c.Enrolling, c.Days = "veteran", 4, 240
	return testkit.Must(Run(t.Context(), c)).Over(161, 240)
}

func TestAccountsThatSleepForMonthsDoNotGetAmongTheOldest(t *testing.T) {
	testkit.Slow(t)
	if older := Share(1, againstVeterans(t).Older); older < 0.97 {
		t.Errorf("%.4f of the older accounts are served", older)
	}
}

func TestNewerAccountsAreServedWhileTheCensorEnrols(t *testing.T) {
	testkit.Long(t)
	testkit.KnownIssue(t, testkit.MissedGoal, "a censor that keeps enrolling cuts off many of the accounts that are as new as its own")
	testkit.Floor(t, "the share of newer accounts that are served", Share(1, againstVeterans(t).Newer), 0.99, 0.8)
}
