package exit

import (
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/share"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/exit/accounts"
	"larchway.example/larchway/internal/exit/admission"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/nodefile"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/standby"
	"larchway.example/larchway/internal/trunk"
)

func TestWhatAnExitLearnsFromAHelloAdmitsNobody(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil)
	p := r.play(r.exits[0], r.account(fleet.Account{}))
	p.echo()

	// All of the Hello, which is what any exit that was asked has, but not its key.
	seen := p.hello
	seen.Key = join.NewKey([32]byte{1: 1})
	r.wire(r.exits[0]).greet(seen, join.Refused)
	seen.Intent = join.Takeover
	r.wire(r.exits[1]).greet(seen, join.Refused)
	seen.Intent, seen.Epoch, seen.Generation = join.Start, 0, 0
	r.wire(r.exits[1]).greet(seen, join.Refused)
	seen.Proof = nil
	r.wire(r.exits[1]).greet(seen, join.Refused)

	r.wire(r.exits[0]).greet(p.hello, join.Accepted)
}

// reportOn returns the report on one of x's shared tables.
func reportOn(x *Exit, table string) share.Report {
	reports := x.shares.Reports()
	return reports[slices.IndexFunc(reports, func(r share.Report) bool { return r.Table == table })]
}

func TestOneAccountsHellosKeepNobodyOut(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	r := newRig(t, nil)
	x, invite := r.exits[0], r.account(fleet.Account{MaxSessions: 1})
	hog := accounts.Holder(invite.Account.ID)
	var flood [][]byte // made beforehand, since a busy machine makes them more slowly than the exit allows
	for slot := range join.Slot(join.Slots) {
		flood = append(flood, must(join.Initiate(x.key.Public, slot, startHello(invite))).Packet())
	}
	early := r.offer(x, r.account(fleet.Account{}))

	// As many answered Hellos as the table holds, and then a flood of new ones.
	for i := range uint32(reportOn(x, "pending joins").Limit) {
		b, _, _ := x.bindings.hello(x.now(), trunk.Packet{Route: trunk.Route{Relay: 3, Carrier: 1000 + i}}, 0)
		x.bindings.answered(x.now(), b, hog, []byte{1}, nil, nil)
	}
	w := r.wire(x)
	w.greet(startHello(invite), join.Accepted)
	eventually(t, "the flood to be cut", func() bool {
		for _, hello := range flood {
			w.send(hello)
		}
		return reportOn(x, "hello queue").Drops > 0
	})

	early.until("a standby", func() bool { return early.notes[join.NoteStandby] != nil })
	r.play(x, r.account(fleet.Account{}))
	for _, table := range []string{"pending joins", "hello queue"} {
		if got := reportOn(x, table); !strings.Contains(got.Blamed, hog.String()) {
			t.Errorf("%v, want %v blamed", got, hog)
		}
	}
}

func TestAnAccountsSessionsShareOneAllowanceOfSockets(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	r := newRig(t, func(s *nodefile.Settings) { s.Memory = nodefile.MinMemory })
	x, greedy := r.exits[0], r.account(fleet.Account{})
	to := r.serve(func(c *net.TCPConn) { _, _ = io.Copy(io.Discard, c) })
	fill := func(p *player, streams int) (refused int) {
		p.echo()
		for range streams {
			st := p.open(to, "x")
			if p.until("an answer", func() bool { return confirmed(st) == 1 || st.Err() != nil }); st.Err() != nil {
				return 1
			}
		}
		return 0
	}
	refused := 0
	for range 24 {
		refused += fill(r.play(x, greedy), admission.Many)
	}
	if refused == 0 || fill(r.play(x, r.account(fleet.Account{})), admission.Many+8) > 0 {
		t.Errorf("the account was refused %d times, and a bystander at pressure %.2f", refused, x.memory.pressure())
	}
	if got := reportOn(x, "sockets"); got.Blamed != accounts.Holder(greedy.Account.ID).String() {
		t.Error(got)
	}
}

func TestAnAccountWithNoLimitHasTheDefaultOne(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil)
	invite := r.account(fleet.Account{})
	for range accounts.DefaultSessions {
		r.play(r.exits[0], invite)
	}
	r.wire(r.exits[0]).greet(startHello(invite), join.Refused)
}

func TestPlantedCopiesAreFewAndShortLived(t *testing.T) {
	t.Parallel()
	r := newRig(t, func(s *nodefile.Settings) { s.Memory = nodefile.MinMemory })
	x := r.exits[0]
	for i := 0; i < 100_000 && x.sessions.copies.Report().Drops < 1000; i++ {
		key := newSessionKey() // a seized exit can play the client too
		x.fromPeer(99, &standby.Message{
			Session: key.Session(), Mandate: key.Appoint(1, 99),
			Epoch: 1, Generation: 1, Sequence: 1, Boot: x.self.Boot, Remaining: 49 * 24 * time.Hour,
		})
	}
	x.sessions.each(func(e *entry) {
		if left := e.ledger.Expiry() - x.now(); left > 7*time.Minute {
			t.Fatalf("a copy has %v left", left)
		}
	})
	if got := reportOn(x, "standby copies"); x.memory.pressure() > copyShare || got.Blamed != "exit 99" {
		t.Errorf("pressure %.2f; %v", x.memory.pressure(), got)
	}
	r.play(r.exits[1], r.account(fleet.Account{})) // whose copy x takes
}

func TestAClaimToBeEmptyDrawsOnlyAShareOfNewSessions(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil)
	x, request := r.exits[0], &join.Request{Hello: startHello(r.account(fleet.Account{}))}
	x.stats.sessions.Add(1000)
	sentOn := 0
	for range 400 {
		if w, _ := x.judge(request); w.Verdict == join.Elsewhere {
			sentOn++
		}
	}
	if sentOn < 100 || sentOn > 300 {
		t.Errorf("%d of 400 were sent on, want about half", sentOn)
	}
}

func TestHellosWithAnothersTokenSpendNoneOfItsRate(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	r := newRig(t, nil)
	x, invite := r.exits[0], r.account(fleet.Account{})
	for range 2 * helloBurst {
		forged := startHello(invite)
		forged.Proof = nil
		r.wire(x).greet(forged, join.Refused)
	}
	r.wire(x).greet(startHello(invite), join.Accepted)
	if got := reportOn(x, "hello queue"); got.Drops > 0 {
		t.Errorf("%v, want none dropped", got)
	}
}

// The client may be unable to reach the exit that it is sent to.
func TestAStrainedExitStillLetsSomeSessionsIn(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	r := newRig(t, nil)
	x, hello := r.exits[0], startHello(r.account(fleet.Account{}))
	strain(t, x)
	eventually(t, "it to fall behind the others", func() bool { return x.strained() && admission.MostAreOpen(x.env.Mesh) })
	r.wire(x).greet(hello, join.Accepted)
}
