package traffic

import (
	"math"
	"math/rand/v2"
)

// The sizes of browsing, in bytes, for real sockets and for the model alike. Each
// connection opens with a hello and its answer, as in TLS 1.3.
const (
	HelloSize, CertificateSize = 512, 3000
	RequestSize                = 400
	FetchSize                  = 10_000
)

// A Page is a document on one connection, and then one object on each of
// Connections, that one included.
type Page struct {
	Total       int64 // bytes, the document's included
	Document    int64
	Connections int
}

// The two pages of the promises.
var (
	SmallPage = Page{Total: 300_000, Document: 30_000, Connections: 4}
	BigPage   = Page{Total: 2_200_000, Document: 60_000, Connections: 12}
)

// Objects divides the page among its objects, rounding each down. Their sizes
// are log-normal, as on the web: mostly small, with a few large ones.
func (p Page) Objects(rng *rand.Rand) []int64 {
	weights, sum := make([]float64, p.Connections), 0.0
	for i := range weights {
		weights[i] = math.Exp(rng.NormFloat64())
		sum += weights[i]
	}
	sizes := make([]int64, p.Connections)
	for i, w := range weights {
		sizes[i] = int64(float64(p.Total-p.Document) * w / sum)
	}
	return sizes
}
