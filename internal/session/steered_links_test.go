package session_test

import (
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/model"
	"larchway.example/larchway/internal/lab/traffic"
)

// poolOnAPhone runs the main job for 20 s with each of a few seeds. The phone's carriers join one by one.
func poolOnAPhone(network string) model.Result {
	var runs []model.Result
	for seed := range uint64(4) {
		runs = append(runs, testkit.Must(model.Measure(network, "main-after-idle", 3, 20*time.Second, 1+seed)))
	}
	return model.Pool(runs)
}

// Trains are frequent there, and once had whole copies on the other carriers.
func TestAPhoneSendsLittleTwiceBesideANeighbour(t *testing.T) {
	t.Parallel()
	r := poolOnAPhone("tcp-only,loss=0,queue=500ms,jitter=20ms,neighbours=bbr")
	if r.Wire > 1.36 {
		t.Errorf("%.2f bytes were sent for each of payload", r.Wire)
	}
}

// Each carrier once seemed to have fallen behind the others, so that all their reports were ignored for 10 s.
func TestAPhonesDownloadRecoversFromAFade(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		w := testkit.Must(model.New("tcp-only,loss=8%,rate-down=6M,queue=2s; 4s: set rate-down=500k; 5s: set rate-down=6M", 1+seed))
		p := w.Connect(3)
		download := p.Transfer(false)
		w.Every(200*time.Millisecond, 13*time.Second, func() { p.Fetch(new(model.Waits)) })
		w.Run(9 * time.Second)
		before := download.Read
		w.Run(4 * time.Second)
		if got := download.Read - before; got < 1.3e6 {
			t.Errorf("seed %d: %d bytes came in 4 s", 1+seed, got)
		}
	}
}

func TestAPolicerOnAPhonesJitteryLinkIsNotTakenForLoss(t *testing.T) {
	t.Parallel()
	r := poolOnAPhone("tcp-only,loss=0.1%,rate-down=25M,vary=20%,jitter=30ms,queue=700ms,police-down=10M")
	if r.Offered > 1.35 || r.Transfer < 3 {
		t.Errorf("%.2f times what passed was sent, for a download of %.1f Mbit/s", r.Offered, r.Transfer)
	}
}

func TestAPhonesDownloadTakesSeveralFlowsIfEachIsPoliced(t *testing.T) {
	t.Parallel()
	r := poolOnAPhone("tcp-only,loss=0,flow-police=4M")
	if fetch, page := r.Fetches.Percentile(0.99), r.Pages.Percentile(0.95); fetch > 700*time.Millisecond || page > 5*time.Second || r.Transfer < 2 {
		t.Errorf("fetches took %v and pages %v, beside %.1f Mbit/s", fetch, page, r.Transfer)
	}
}

// Its first carrier opens behind the queue, which then passes for most of the route.
func TestAPhoneCompetesWithADownloadThatWasThereFirst(t *testing.T) {
	t.Parallel()
	var runs []model.Result
	for seed := range uint64(3) {
		w := testkit.Must(model.New("tcp-only,loss=0,queue=500ms,neighbours=cubic,shared=2", 1+seed))
		w.Connect(1)
		w.Run(2 * time.Second)
		p := w.Connect(3)
		w.Run(6 * time.Second)
		download := p.Transfer(false)
		w.Run(20 * time.Second)
		runs = append(runs, model.Result{Transfer: float64(download.Read) * 8 / 20e6})
	}
	if rate := model.Pool(runs).Transfer; rate < 4 {
		t.Errorf("the download had %.1f Mbit/s", rate)
	}
}

// BBR keeps a short buffer overflowing, and each drop is a hole. See journal/phones-on-real-links.md.
func TestAPhonesPagesAreQuickBesideBBRInAShortBuffer(t *testing.T) {
	t.Parallel()
	testkit.KnownIssue(t, `the slowest pages took`, "on tls, pages are slow beside a BBR download in a short buffer")
	r := poolOnAPhone("tcp-only,loss=2%,neighbours=bbr")
	switch median, slowest := r.Pages.Percentile(0.5), r.Pages.Percentile(0.95); {
	case median > 4500*time.Millisecond || slowest > 10*time.Second || r.Transfer < 1:
		t.Fatalf("a median of %v and a p95 of %v beside %.1f Mbit/s are far worse than the known issue's", median, slowest, r.Transfer)
	case slowest > 4*time.Second:
		t.Fatalf("the slowest pages took %v", slowest)
	}
}

// A retired carrier stays until the dial gate allows another, which can take a minute.
func TestAPhonesPagesDoNotWaitForARetiredCarrier(t *testing.T) {
	t.Parallel()
	w := world(t, "tcp-only", 1)
	p := w.Connect(2)
	p.Transfer(false)
	var fetches, pages model.Waits
	w.Every(200*time.Millisecond, 20*time.Second, func() { p.Fetch(&fetches) })
	w.Run(5 * time.Second)
	p.Client.RetirePath(p.Client.Now(), 2)
	w.Run(5 * time.Second)
	w.Every(time.Second, 10*time.Second, func() { p.Page(&pages, traffic.SmallPage) })
	w.Run(15 * time.Second)
	if page, fetch := pages.Percentile(1), fetches.Percentile(0.5); page > 5*time.Second || fetch > 450*time.Millisecond {
		t.Errorf("pages took up to %v, and the median fetch %v", page, fetch)
	}
}

// Over UDP, none of these fetches takes 2 s. See journal/a-retired-carrier-and-floods.md.
func TestAPhonesFetchesAreQuickOnASlowPolicedLink(t *testing.T) {
	t.Parallel()
	testkit.KnownIssue(t, testkit.MissedGoal, "on tls, the search for a policer's limit floods a slow link, and fetches take seconds")
	const link = "tcp-only,rate-down=5M,rate-up=2M,police-down=2500k,police-up=1M,rtt=140ms,vary=30%,jitter=25ms,queue=1s,loss=1%"
	var runs []model.Result
	for seed := range uint64(6) {
		runs = append(runs, testkit.Must(model.Measure(link, "main", 3, 30*time.Second, 1+seed)))
	}
	fetches := model.Pool(runs).Fetches
	testkit.Ceiling(t, "the p90 of fetches", fetches.Percentile(0.9), 2*time.Second, 4*time.Second)
	testkit.Ceiling(t, "their p99", fetches.Percentile(0.99), 2*time.Second, 10*time.Second)
}
