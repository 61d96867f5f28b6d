package trunk

import (
	"larchway.example/larchway/internal/base/steer"
	"larchway.example/larchway/internal/carrier"
)

// ReportLabel is the Label of a Packet that is no join's, but a relay's report on one. No network has it.
const ReportLabel = 1<<32 - 1

// A full packet leaves no room in its datagram, so its care is in its record's kind. Only a relay that has reported gets those kinds.
const kindLastSteered = kindSteered + kind(steer.MaxCare-steer.Plain)

var _ [15 - kindLastSteered]struct{} // every kind fits in four bits

func kindOf(care steer.Care) kind {
	if care == steer.Governed || care > steer.MaxCare {
		return kindData
	}
	return kindSteered + kind(care-steer.Plain)
}

// careOf undoes kindOf, and reports whether the record holds a packet.
func careOf(k kind) (care steer.Care, ok bool) {
	if k >= kindSteered && k <= kindLastSteered {
		return steer.Plain + steer.Care(k-kindSteered), true
	}
	return steer.Governed, k == kindData
}

// Report sends a Report message to the exit that it names.
func (d *Dialer) Report(e carrier.Envelope) {
	if c := (*d.links.Load())[e.Exit].channel(); c != nil && len(e.Payload) <= MaxPacket {
		d.withOutbox(carrier.TLS, func(out *outbox) { out.add(c, record{kindReport, uint32(e.Carrier), e.Payload}) })
	}
}
