// Package directory is the API that every exit serves two ports after its own:
// JSON over HTTP over mutual TLS. The caller's certificate decides what it may ask.
//
//	POST /v1/announce  relay           tell its record and load, learn the exits
//	POST /v1/swap      relay           hand over sealed revocations, and get the exit's
//	POST /v1/hello     exit            compare ledgers
//	POST /v1/deposit   exit            leave its record of ports, and get the last one back
//	POST /v1/pull      exit, operator  fetch the records of buckets that differ
//	POST /v1/push      exit, operator  hand over records
//	POST /v1/usage     exit, operator  accounts' bytes, sessions and last use
//	POST /v1/quotas    exit            what the caller should keep of accounts that have a quota
//	POST /v1/kept      exit            the same of idle accounts too, a page at a time
//	POST /v1/counts    exit            give an exit that has started its own counts back
//	POST /v1/status    operator, monitor  health, load, and clients' reports on relays
//	POST /v1/list      monitor         the nodes, with no secret
//
// A relay is told of exits and of itself, and can read nothing else. A retired node
// is told only that it is retired.
package directory

import (
	"slices"
	"strings"
	"time"

	"larchway.example/larchway/internal/advice"
	"larchway.example/larchway/internal/base/share"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/ledger"
)

const (
	pathAnnounce = "/v1/announce"
	pathSwap     = "/v1/swap"
	pathHello    = "/v1/hello"
	pathDeposit  = "/v1/deposit"
	pathPull     = "/v1/pull"
	pathPush     = "/v1/push"
	pathUsage    = "/v1/usage"
	pathQuotas   = "/v1/quotas"
	pathKept     = "/v1/kept"
	pathCounts   = "/v1/counts"
	pathList     = "/v1/list"
	pathStatus   = "/v1/status"

	// pageSize is where a pull or a push is cut, at the end of a bucket, so
	// that a slow link makes progress and a stalled one is noticed.
	pageSize = 256 << 10
	// maxBody bounds any request or reply.
	maxBody = 8 << 20
	// maxGreeting bounds a request that a relay or a retired node may make. It
	// holds the records of some 3,000 exits.
	maxGreeting = 1 << 20
)

// Load is how busy a node is.
type Load struct {
	Sessions      int     `json:"sessions"`
	Carriers      int     `json:"carriers"`
	BitsPerSecond int64   `json:"bits_per_second"`
	MemoryBytes   int64   `json:"memory_bytes"`
	Fullness      float64 `json:"fullness"` // of its tightest limit, from 0 to 1
	Draining      bool    `json:"draining"`
	// Release is the node's version. Older has that of each process that is
	// still finishing its work after an upgrade.
	Release string   `json:"release,omitempty"`
	Older   []string `json:"older,omitempty"`
	// Spares is how many spare addresses a relay has left. Stuck says why one
	// that is burned does not move.
	Spares int    `json:"spares,omitempty"`
	Stuck  string `json:"stuck,omitempty"`
	// A relay that has no trunk is Connecting for some seconds, and then CutOff. Behind
	// says why it does not serve its latest record.
	Connecting bool   `json:"connecting,omitempty"`
	CutOff     bool   `json:"cut_off,omitempty"`
	Behind     string `json:"behind,omitempty"`
	// Trunkless says that no relay has a trunk to an exit.
	Trunkless bool `json:"trunkless,omitempty"`
	// Told is how many exits a relay announces itself to at a time. Zero is one.
	Told int `json:"told,omitempty"`
	// DiskFault says why the node's latest records are not on its disk.
	DiskFault string `json:"disk_fault,omitempty"`
	// Shares are the shared tables that are filling up or have dropped anything.
	Shares []share.Report `json:"shares,omitempty"`
}

// Sane returns l with a Fullness that is in range, and that JSON can hold, and with
// few and short texts.
func (l Load) Sane() Load {
	if l.Fullness > 0 {
		l.Fullness = min(l.Fullness, 1)
	} else {
		l.Fullness = 0
	}
	const maxShares, maxText = 32, 256
	l.DiskFault, l.Stuck = l.DiskFault[:min(len(l.DiskFault), maxText)], l.Stuck[:min(len(l.Stuck), maxText)]
	l.Behind = l.Behind[:min(len(l.Behind), maxText)]
	const maxOlder, maxRelease = 16, 64
	unfit := func(release string) bool {
		return len(release) > maxRelease || strings.ContainsFunc(release, func(r rune) bool { return r <= ' ' || r > '~' })
	}
	if l.Older = slices.DeleteFunc(slices.Clone(l.Older[:min(len(l.Older), maxOlder)]), unfit); unfit(l.Release) {
		l.Release = ""
	}
	l.Shares = slices.Clone(l.Shares[:min(len(l.Shares), maxShares)])
	l.Shares = slices.DeleteFunc(l.Shares, func(r share.Report) bool { return len(r.String()) > maxText })
	return l
}

// With returns l, made Sane, with the state of the disk under a ledger.
func (l Load) With(records *ledger.Ledger) Load {
	if err := records.Saved(); err != nil {
		l.DiskFault = err.Error()
	}
	return l.Sane()
}

type announcement struct {
	// Records are the relay's own and, when it first calls an exit, those of
	// the exits that it knows: an exit with an empty disk may know of none.
	Records   [][]byte  `json:"records"`
	Seen      uint64    `json:"seen"` // the Digest of the last reply from this exit
	Load      Load      `json:"load"`
	Testimony testimony `json:"testimony,omitempty"` // from the last reply of any exit
	// Parcels is the sum of its parcels' digests. A relay of an earlier release keeps none.
	Parcels *uint64 `json:"parcels,omitempty"`
}

type announceReply struct {
	Testimony testimony `json:"testimony,omitempty"`
	Records   [][]byte  `json:"records"` // the relay's own and the exits', unless Seen is Digest
	Digest    uint64    `json:"digest"`
	CaughtUp  bool      `json:"caught_up"`
	// Parcels has the digests of the exit's, if they are not the relay's.
	Parcels *ledger.Digests `json:"parcels,omitempty"`
	// SameParcels says that they are. An exit of an earlier release has none, and says neither.
	SameParcels bool `json:"same_parcels,omitempty"`
	// Unseen are the other exits that do not answer this one.
	Unseen []fleet.NodeID `json:"unseen,omitempty"`
}

type hello struct {
	Record []byte `json:"record"`
}

// A HelloReply is how one exit stands towards another.
type HelloReply struct {
	Record   []byte `json:"record"`  // the caller's, as this exit has it
	Retired  bool   `json:"retired"` // the caller is; the fields below are empty
	CaughtUp bool   `json:"caught_up"`
	Digest   uint64 `json:"digest"` // of its ledger, taken after CaughtUp
	// Deposit is the serial of the caller's. An exit of an earlier release keeps none.
	Deposit *uint64 `json:"deposit"`
	// These are what its Witness says of the caller.
	Witnessed uint64 `json:"witnessed"`
	Informed  bool   `json:"informed"`
	// Quotas says that a call to Quotas could be worth its while.
	Quotas bool `json:"quotas,omitempty"`
	// Kept says the same of a call to Kept.
	Kept bool `json:"kept,omitempty"`
	// WantsCounts asks for a call to ReturnCounts before any about use.
	WantsCounts bool `json:"wants_counts,omitempty"`
}

type pull struct {
	From    int            `json:"from"` // the first bucket to compare
	Digests ledger.Digests `json:"digests"`
}

type pullReply struct {
	Buckets []int    `json:"buckets"` // those that differ, from From to before Next
	Records [][]byte `json:"records"` // all that is in them
	Next    int      `json:"next"`
}

type push struct {
	Records [][]byte `json:"records"`
}

// Status is what one exit knows of itself and of the relays.
type Status struct {
	Uptime     time.Duration      `json:"uptime_ns"`
	CaughtUp   bool               `json:"caught_up"`
	Load       Load               `json:"load"`
	Digest     uint64             `json:"digest"`
	Revoked    int                `json:"revoked"`
	Sees       []fleet.NodeID     `json:"sees"` // the other exits that answered its last visit
	Relays     []RelaySeen        `json:"relays"`
	Conditions []advice.Condition `json:"conditions"`
	Moves      []Move             `json:"moves,omitempty"`
	// MirrorFault says why the exit could not write its mirror-dir.
	MirrorFault string `json:"mirror_fault,omitempty"`
}

// A Move is the record of a relay that has moved by itself.
type Move struct {
	Record []byte        `json:"record"`
	Age    time.Duration `json:"age_ns"` // zero if it came before the exit started
}

// RelaySeen is a relay's last announcement to one exit.
type RelaySeen struct {
	ID   fleet.NodeID  `json:"id"`
	Age  time.Duration `json:"age_ns"`
	Load Load          `json:"load"`
}
