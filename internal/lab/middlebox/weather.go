package middlebox

import "fmt"

// Weathers are the passing changes of a network that fault schedules draw from,
// as settings. [Policy.Usual] undoes any of them.
var Weathers = []string{
	"loss=30%", "loss=30% burst=20ms", "loss-up=30%", "loss=0", "rtt=300ms jitter=40ms",
	"reorder=10%", "mtu=1280", "block-udp=true", "police=2M", "rate=2M",
}

// Usual returns the settings that undo any of the Weathers.
func (p Policy) Usual() string {
	burst := p.BurstTime.String()
	if p.BurstPackets > 0 {
		burst = fmt.Sprint(p.BurstPackets)
	}
	return fmt.Sprintf("loss-up=%f loss-down=%f burst=%s rtt=%v jitter=%v reorder=%f mtu=%d block-udp=%t police-up=%.0f police-down=%.0f rate-up=%.0f rate-down=%.0f",
		p.Loss[Up], p.Loss[Down], burst, p.RTT, p.Jitter, p.Reorder, p.MTU, p.BlockUDP, p.Police[Up], p.Police[Down], p.Rate[Up], p.Rate[Down])
}
