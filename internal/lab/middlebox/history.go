package middlebox

import "larchway.example/larchway/internal/lab/history"

var flowSteps = map[string]history.FlowEvent{
	EventFlowStart:  history.FlowOpen,
	EventFlowFrozen: history.FlowFreeze,
	EventFlowSent:   history.FlowSent,
	EventFlowThawed: history.FlowThaw,
	EventFlowEnd:    history.FlowClose,
}

// Record returns the event as part of a run's history. Its Client is the
// subscriber's first address.
func (ev Event) Record() history.Record {
	r := history.Record{Time: ev.Time}
	if ev.Subscriber.IsValid() {
		r.Client = ev.Subscriber.String()
	}
	oneWay := ev.Dir == string(UpOnly) || ev.Dir == string(DownOnly)
	if step, ok := flowSteps[ev.Event]; ok {
		r.Flow = &history.Flow{What: step, Proto: string(ev.Proto), Src: ev.Client.String(), Dst: ev.Relay.String(), Cause: ev.Cause}
		if oneWay {
			r.Flow.Dir = ev.Dir
		}
		return r
	}
	r.Fault = &history.Fault{Kind: ev.Event, Detail: ev.Detail, Over: ev.Event == EventBurnOver || ev.Event == EventBlackoutOver}
	if ev.Relay.IsValid() {
		r.Fault.Target = ev.Relay.String()
	}
	switch ev.Event {
	case EventBurn, EventBurnOver:
		r.Fault.Kind = history.Burn
	case EventFlowThrottled:
		r.Fault.Kind, r.Fault.Until = history.Throttle, ev.Until
	case EventLinkLate:
		r.Fault = &history.Fault{Kind: history.LinkLate, Target: ev.Detail, Until: ev.Until}
	case EventBlackout, EventBlackoutOver:
		r.Fault.Kind = history.Blackout
		r.Fault.OneWay = oneWay
	}
	return r
}
