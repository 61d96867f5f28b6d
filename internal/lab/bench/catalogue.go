package bench

import (
	"cmp"
	"slices"
	"time"

	"larchway.example/larchway/internal/lab/load"
)

// The groups of scenarios.
const (
	Headline   = "headline"
	Neighbour  = "neighbour"
	UDPBlocked = "udp-blocked"
	Links      = "links"
	Censor     = "censor"
	CDN        = "cdn"
	Sweep      = "sweep"
	Device     = "device"
)

var (
	download = load.Mix{Downloads: 1}
	video    = load.Mix{VideoCalls: 1}

	mainFigures     = []figure{fetchP50, fetchP99, fetchP999, fetchFailed, pageP50, pageP95, pageFailed, callUp, callDown, downRate, downStall, wire, dials, broken}
	linkFigures     = slices.Concat(mainFigures, []figure{linkRate, fetchLimit, pageLimit, downLimit, neighbours, ownShare})
	downloadFigures = []figure{downRate, downCeiling, downStall, wire, dials, broken}
	fetchFigures    = []figure{fetchP50, fetchP99, fetchP999, fetchFailed, dials, broken}
	callFigures     = []figure{callUp, callDown, wire, dials}
	policerFigures  = []figure{excess, downRate, broken}
	shareFigures    = []figure{share, downRate, rivalRate, broken}
	sweepFigures    = []figure{fetchP50, fetchP99, pageP95, callUp, callDown, downRate, totalCeiling, downStall, wire, dials, broken}

	udpPeers  = []string{"hysteria", "kcptun"}
	hysteria  = []string{"hysteria"}
	vless     = []string{"vless"}
	linkPeers = []string{"hysteria", "hysteria-bbr", "tuic", "vless"}
	failover  = []string{"hysteria", "failover"}
)

const (
	mainJob   = "5 fetches and a page a second, a call and a download"
	fittedJob = mainJob + ", with fewer fetches and pages on a slow link"
)

// Scenarios returns every built-in scenario.
func Scenarios() []Scenario {
	const short, long, hostile = time.Minute, 2 * time.Minute, 150 * time.Second
	group := func(name string, list ...Scenario) []Scenario {
		for i := range list {
			list[i].Group = name
		}
		return list
	}
	return slices.Concat(
		group(Headline,
			Scenario{Name: "lossy", About: mainJob, Network: "lossy", mix: load.MainJob, duration: long, peers: udpPeers, figures: mainFigures},
			Scenario{Name: "hostile", About: mainJob, Network: "hostile", mix: load.MainJob, duration: hostile, peers: failover, figures: mainFigures},
			Scenario{Name: "clean", About: mainJob, Network: "clean", mix: load.MainJob, duration: long, peers: hysteria, figures: mainFigures},
			Scenario{Name: "download", About: "a download alone", Network: "lossy", mix: download, duration: short, peers: udpPeers, figures: downloadFigures},
			Scenario{Name: "upload", About: "an upload alone", Network: "lossy", mix: load.Mix{Uploads: 1}, duration: short, peers: udpPeers,
				figures: []figure{upRate, upCeiling, upStall, wire, broken}},
			Scenario{Name: "video", About: "a video call, at 3% loss", Network: "lossy,loss=3%", mix: video, duration: short, peers: hysteria, figures: callFigures},
			Scenario{Name: "big-pages", About: "the main job with a 2.2 MB page every 5 s in place of the small ones", Network: "hostile",
				mix: load.Mix{Fetches: 5, BigPages: 0.2, Calls: 1, Downloads: 1}, duration: hostile, peers: failover,
				figures: []figure{bigPageP50, bigPageP99, fetchP99, callUp, callDown, downRate, dials, broken}},
			Scenario{Name: "all-freeze", About: "a download when every connection freezes", Network: "all-freeze", mix: download,
				duration: 3 * time.Minute, peers: hysteria, figures: []figure{trickle, downStall, dials, broken}},
			Scenario{Name: "cold-start", About: "one new client after another, from its launch to its first fetch", Network: "lossy",
				cold: true, duration: long, peers: udpPeers, figures: []figure{fetchP50, fetchP99, fetchFailed}},
			Scenario{Name: "open", About: "a download with no middlebox in the path", Network: "open", direct: true, mix: download,
				duration: 10 * time.Second, peers: []string{"hysteria", "kcptun", "vless"}, figures: []figure{downGbit, cpuEnds, cpuRelays, broken}},
			Scenario{Name: "open-upload", About: "an upload with no middlebox in the path", Network: "open", direct: true, mix: load.Mix{Uploads: 1},
				duration: 10 * time.Second, peers: hysteria, figures: []figure{upGbit, cpuEnds, cpuRelays, broken}},
		),
		group(CDN, behindCDNs()...),
		group(Neighbour,
			Scenario{Name: "policer", About: "a download through a policer", Network: "clean,police-down=10M", mix: download, duration: short, figures: policerFigures},
			Scenario{Name: "lossy-policer", About: "the same with loss behind it", Network: "lossy,police-down=10M", mix: download, duration: short, figures: policerFigures},
			Scenario{Name: "congestion", About: "a download over a short queue whose link slows down", Network: "clean,queue=20ms; 20s: set rate-down=5M",
				mix: download, duration: short, figures: policerFigures},
			Scenario{Name: "two-sessions", About: "two subscribers' downloads on one bottleneck", Network: "clean,shared=2", mix: download,
				rival: sameTunnel, duration: short, figures: shareFigures},
			Scenario{Name: "two-lossy", About: "the same with loss", Network: "lossy,shared=2", mix: download, rival: sameTunnel, duration: short, figures: shareFigures},
			Scenario{Name: "beside-tcp", About: "a download beside a plain TCP one", Network: "clean,shared=2", mix: download, rival: plainTCP, duration: short, figures: shareFigures},
			Scenario{Name: "one-capped", About: "a download through one slow relay", Network: "clean,rate-down=100M,relay.*.rate=5M", relays: 1,
				mix: download, duration: short, figures: []figure{downRate, broken}},
			Scenario{Name: "four-capped", About: "the same through four", Network: "clean,rate-down=100M,relay.*.rate=5M", relays: 4,
				mix: download, duration: short, figures: []figure{downRate, broken}},
		),
		group(UDPBlocked,
			Scenario{Name: "tcp-10", About: "5 fetches a second and a download, at 10% loss", Network: "tcp-only,loss=10%",
				mix: load.Mix{Fetches: 5, Downloads: 1}, duration: long, peers: vless, figures: append([]figure{downRate}, fetchFigures...)},
			Scenario{Name: "tcp-video", About: "a video call, at 3% loss", Network: "tcp-only,loss=3%", mix: video, duration: short, peers: vless, figures: callFigures},
			Scenario{Name: "tcp-light", About: "a fetch a second", Network: "tcp-only", mix: load.Mix{Fetches: 1}, duration: long, peers: vless, figures: fetchFigures},
			Scenario{Name: "tcp-heartbeat", About: "100 bytes each way every 10 s", Network: "tcp-only", mix: load.Mix{Heartbeats: 1},
				duration: 5 * time.Minute, peers: vless, figures: []figure{hourly, messageP50, messageP95, dials, broken}},
			Scenario{Name: "tcp-download", About: "a download alone", Network: "tcp-only", mix: download, duration: long, peers: vless, figures: downloadFigures},
			Scenario{Name: "tcp-one-relay", About: "the same through one relay", Network: "tcp-only", relays: 1, mix: download, duration: long, figures: downloadFigures},
			Scenario{Name: "tcp-lone", About: "a fetch a second, a page every 10 s and a download, through one relay", Network: "tcp-only", relays: 1,
				mix: load.Mix{Fetches: 1, Pages: 0.1, Downloads: 1}, duration: long, figures: append([]figure{pageFailed, downRate, downStall}, fetchFigures...)},
			Scenario{Name: "tcp-only", About: mainJob, Network: "tcp-only", mix: load.MainJob, duration: long, peers: vless, figures: mainFigures},
			Scenario{Name: "tcp-settled", About: mainJob + ", once the client has had 75 s to open four carriers", Network: "tcp-only", mix: load.MainJob,
				settle: 75 * time.Second, duration: short, peers: vless, figures: mainFigures},
			Scenario{Name: "tcp-bursts", About: mainJob + ", with losses in bursts", Network: "tcp-only,burst=20ms", mix: load.MainJob, duration: long, peers: vless, figures: mainFigures},
			Scenario{Name: "tcp-clean", About: mainJob + ", with no loss", Network: "tcp-only,loss=0", mix: load.MainJob, duration: short, peers: vless, figures: mainFigures},
			Scenario{Name: "tcp-policer", About: "a download through a policer", Network: "tcp-only,loss=0,police-down=10M", mix: download, duration: short, figures: policerFigures},
			Scenario{Name: "tcp-lossy-policer", About: "the same with loss behind it", Network: "tcp-only,police-down=10M", mix: download, duration: short, figures: policerFigures},
			Scenario{Name: "tcp-congestion", About: "a download over a short, lossy queue whose link slows down", Network: "tcp-only,queue=20ms; 20s: set rate-down=5M",
				mix: download, duration: short, figures: policerFigures},
			Scenario{Name: "tcp-two", About: "two subscribers' downloads on one lossy bottleneck", Network: "tcp-only,shared=2", mix: download,
				rival: sameTunnel, duration: short, figures: shareFigures},
		),
		group(Links, links()...),
		group(Censor, censors()...),
		group(Sweep, sweep()...),
		group(Device, onADevice()...),
	)
}

// links are those that vary, are shared or are slow. The client is 10 s old when its load begins.
func links() []Scenario {
	const beside = "clean,queue=500ms,neighbours="
	list := []Scenario{
		{Name: "radio", Network: "clean,rate-down=12M,vary-down=40%,queue=1s,loss=2%"},
		{Name: "wandering", Network: "clean,queue=500ms,wander=60ms,reroute=60ms"},
		{Name: "drifting", Network: "clean,queue=500ms,drift=200ppm", duration: 4 * time.Minute},
		{Name: "beside-cubic", Network: beside + "cubic"},
		{Name: "beside-bbr", Network: beside + "bbr"},
		{Name: "beside-four", Network: beside + "cubic+cubic+bbr+bbr"},
		{Name: "beside-later", Network: beside + "none; 25s: set neighbours=cubic"},
		{Name: "slow", About: "1.5 fetches a second, a call of 60-byte packets and a download", Network: "clean,rate-down=1M,rate-up=256k,rtt=300ms,queue=1s",
			mix: load.Mix{Fetches: 1.5, ThinCalls: 1, Downloads: 1}, duration: 70 * time.Second},
		{Name: "field", About: fittedJob, Network: "field", thin: true, duration: 150 * time.Second, peers: failover},
	}
	for i := range list {
		s := &list[i]
		s.About, s.mix, s.duration = cmp.Or(s.About, mainJob), cmp.Or(s.mix, load.MainJob), cmp.Or(s.duration, time.Minute)
		s.idle, s.figures = 10*time.Second, linkFigures
		if s.peers == nil {
			s.peers = linkPeers
		}
	}
	return list
}

// censors give a new client's download to each of the rules that go by packets and hellos.
func censors() (list []Scenario) {
	const relayName = "relay.example"
	const ownName = "freeze-25,allow-names=" + relayName
	for _, row := range [][2]string{
		{"freeze-packets", "freeze-25,loss=0"},
		{"other-names", "freeze-25,allow-names=a.example+b.example+c.example"},
		{"own-name", ownName},
		{"names-change", ownName + "; 1m: set allow-names=a.example"},
		{"chrome-frozen", ownName + ",freeze-hellos=chrome"},
		{"split-dropped", ownName + ",drop-split-hellos=tcp"},
	} {
		list = append(list, Scenario{Name: row[0], About: "a new client's download", Network: row[1], mix: download, newcomer: true, serverName: relayName,
			duration: 130 * time.Second, figures: []figure{firstByteWait, trickle, downStall, dials, broken}})
	}
	return append(list, searches()...)
}

// sweep moves one thing at a time away from the lossy network, and then visits
// the corners.
func sweep() (list []Scenario) {
	for _, cell := range [][2]string{
		{"base", ""},
		{"rtt-20", ",rtt=20ms"}, {"rtt-200", ",rtt=200ms"}, {"rtt-400", ",rtt=400ms"},
		{"rate-1", ",rate-down=1M,rate-up=1M"}, {"rate-5", ",rate-down=5M,rate-up=1M"},
		{"rate-100", ",rate-down=100M,rate-up=25M"}, {"rate-500", ",rate-down=500M,rate-up=100M"},
		{"loss-0", ",loss=0"}, {"loss-2", ",loss=2%"}, {"loss-10", ",loss=10%"}, {"loss-45", ",loss=45%"},
		{"bursts-4", ",burst=4"}, {"bursts-50ms", ",burst=50ms"},
		{"loss-down", ",loss-up=0"}, {"loss-up", ",loss-down=0"},
		{"loss-changes", ",loss=0; 15s: set loss=45%; 30s: set loss=5%; 45s: set loss=30%"},
		{"rate-changes", "; 20s: set rate-down=6M; 40s: set rate-down=40M"},
		{"reorder", ",reorder=10%,reorder-delay=20ms"}, {"jitter", ",jitter=40ms"},
		{"queue-20", ",queue=20ms"}, {"queue-2000", ",queue=2s"},
		{"unlike-delays", ",relay.1.rtt=300ms,relay.2.rtt=200ms,relay.3.rtt=200ms,relay.4.rtt=100ms,relay.5.rtt=100ms,relay.6.rtt=50ms,relay.7.rtt=300ms,relay.8.rtt=50ms"},
		{"throttled", "; 15s: throttle flow=busiest rate=128k"},
		{"freeze-packets", ",freeze=50%,freeze-packets=20-30"},
		{"mtu-1280", ",mtu=1280"},
		{"far-fast", ",rtt=400ms,rate-down=200M,rate-up=50M,loss=10%"},
		{"far-slow", ",rtt=400ms,rate-down=2M,rate-up=1M,loss=45%"},
	} {
		s, err := Custom("lossy" + cell[1])
		if err != nil {
			panic(err) // the tests parse this table
		}
		s.Name, s.duration, s.peers, s.figures = "sweep-"+cell[0], time.Minute, nil, sweepFigures
		list = append(list, s)
	}
	return list
}
