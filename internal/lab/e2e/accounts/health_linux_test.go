package accounts

import (
	"net/http"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/shop"
)

func TestAServiceThatCanStoreNothingIsNotHealthy(t *testing.T) {
	testkit.Slow(t)
	r := newRig(t)
	service := r.serve(r.newKey("shop", "90d"))
	r.ok("POST /api/user", shop.Fields{"username": "ada"})
	limitFiles := func(size uint64) {
		testkit.Check(t, unix.Prlimit(service.PID, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: size, Max: unix.RLIM_INFINITY}, nil))
	}
	limitFiles(0)
	r.await("the service to say that it cannot serve", func() bool {
		return r.once("POST", "/api/user", `{"username":"bo"}`) != http.StatusOK && r.once("GET", "/health", "") == http.StatusServiceUnavailable
	})
	limitFiles(unix.RLIM_INFINITY)
	r.await("the service to recover with no request", func() bool { return r.once("GET", "/health", "") == http.StatusOK })
}

func TestAServiceWhoseExitsCanStoreNothingIsNotHealthy(t *testing.T) {
	testkit.Slow(t)
	r := newRig(t)
	r.serve(r.newKey("shop", "90d"))
	r.ok("POST /api/user", shop.Fields{"username": "ada"})
	limitFiles := func(size uint64) {
		for _, exit := range r.bed.Exits {
			testkit.Check(t, unix.Prlimit(exit.Process.PID, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: size, Max: unix.RLIM_INFINITY}, nil))
		}
	}
	limitFiles(0)
	r.once("POST", "/api/user", `{"username":"bo"}`)
	unhealthy := 0
	r.await("the service to say so time after time", func() bool {
		if unhealthy++; r.once("GET", "/health", "") == http.StatusOK {
			unhealthy = 0
			r.once("POST", "/api/user", `{"username":"bo"}`)
		}
		return unhealthy == 20
	})
	limitFiles(unix.RLIM_INFINITY)
	r.await("the service to recover with no request", func() bool { return r.once("GET", "/health", "") == http.StatusOK })
}

func TestAServiceThatStartsBesideAnExitWithAFullDiskSells(t *testing.T) {
	testkit.Slow(t)
	r := newRig(t)
	r.bed.Exits[2].Kill()
	r.operate("node retire --name", r.bed.Exits[2].Name)
	key := r.newKey("shop", "90d")
	testkit.Check(t, unix.Prlimit(r.bed.Exits[0].Process.PID, unix.RLIMIT_FSIZE, &unix.Rlimit{Max: unix.RLIM_INFINITY}, nil))
	defer r.bed.Exits[0].Kill()
	r.serve(key)
	r.ok("GET /health", nil)
	r.await("a sale", func() bool { return r.once("POST", "/api/user", `{"username":"bo"}`) == http.StatusOK })
}

func TestAnAddressIsServedWhileTheExitsCanStoreNothing(t *testing.T) {
	testkit.Slow(t)
	h := newRig(t).withPages()
	ada := h.ok("POST /api/user", shop.Fields{"username": "ada"})
	for _, exit := range h.bed.Exits {
		testkit.Check(t, unix.Prlimit(exit.Process.PID, unix.RLIMIT_FSIZE, &unix.Rlimit{Max: unix.RLIM_INFINITY}, nil))
		defer exit.Kill()
	}
	h.await("the service to say that it can store nothing", func() bool {
		h.once("POST", "/api/user", `{"username":"bo"}`)
		return h.once("GET", "/health", "") == http.StatusServiceUnavailable
	})
	for range 10 {
		h.shows(ada.SubscriptionURL, ada.Links[0])
		time.Sleep(100 * time.Millisecond)
	}
}
