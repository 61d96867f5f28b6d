package metrics

import "github.com/prometheus/client_golang/prometheus"

// A Snapshot is a collector that reports values which a node already keeps,
// so that the data path need not know of Prometheus. It is called at each scrape.
type Snapshot func(Report)

// Describe implements prometheus.Collector. It describes nothing, which leaves
// the checking of names to each scrape.
func (Snapshot) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (s Snapshot) Collect(out chan<- prometheus.Metric) { s(Report{out}) }

// A Report takes the values of one scrape. Names get the prefix "larchway_",
// and labels are given as name, value, name, value.
type Report struct{ out chan<- prometheus.Metric }

// Counter reports a total that only grows.
func (r Report) Counter(name, help string, value uint64, labels ...string) {
	r.add(prometheus.CounterValue, name, help, float64(value), labels)
}

// Gauge reports a level.
func (r Report) Gauge(name, help string, value float64, labels ...string) {
	r.add(prometheus.GaugeValue, name, help, value, labels)
}

func (r Report) add(typ prometheus.ValueType, name, help string, value float64, pairs []string) {
	labels := prometheus.Labels{}
	for ; len(pairs) >= 2; pairs = pairs[2:] {
		labels[pairs[0]] = pairs[1]
	}
	desc := prometheus.NewDesc("larchway_"+name, help, nil, labels)
	m, err := prometheus.NewConstMetric(desc, typ, value)
	if err != nil {
		m = prometheus.NewInvalidMetric(desc, err)
	}
	r.out <- m
}
