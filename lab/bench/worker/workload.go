package worker

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/lab/bench/forest"
	"github.com/tidemark/tidemark/layer"
)

// The fixed parts of the workload. lab/bench/README.md explains them.
const (
	templateShare = 0.30 // of pins
	templateZipf  = 1.1
	doomedShare   = 0.80 // of new snapshots
	lastPinShare  = 0.02 // of doomed snapshots: pinned as they are deleted
	racingShare   = 0.25 // of those: the delete does not wait for the grant
	replayShare   = 0.01 // of requests

	smallestLayer, largestLayer = 1 << 10, 16 << 10

	// Namespace has the snapshots that the benchmark publishes.
	Namespace = "bench"
	// HotName is the name of the hottest template, in a run that pins it by name.
	HotName = Namespace + "/hot:latest"
	// Timeout is how long a request may take before it is a miss.
	Timeout = 5 * time.Second
)

// A Range is an interval from which times are drawn evenly.
type Range struct{ Min, Max time.Duration }

func (r Range) draw() time.Duration { return r.Min + rand.N(r.Max-r.Min+1) }

// A Workload has the parts that can be changed, for all workers together.
type Workload struct {
	PinShare float64
	Holders  int
	Holds    int // that last for the whole run
	// Clients is how many clients the holders are spread over. Each client has its
	// own connections to the nodes. A worker has at least one.
	Clients int
	// ReadShare is the share of holds that read their whole chain.
	ReadShare float64
	// HotShare is the share of pins that go to the hottest template, before the
	// rest are drawn as usual. With HotByName, they give its name and not its ID.
	HotShare  float64
	HotByName bool

	// Grants makes each client a host with a certificate of its own, which needs a grant for each pin.
	Grants bool
	// Tickets makes each holder take a ticket, as an agent does.
	Tickets bool
	// Heartbeats makes each holder send them, as an agent does.
	Heartbeats bool
	// Sandboxes is how many sandboxes take the publishes.
	Sandboxes int
	// EndShare is the share of their closes after which the sandbox is deleted, and another is forked.
	EndShare float64
	// ForksApart forks and opens with two calls, as nodes before 0.4 need.
	ForksApart bool

	HoldFor     Range
	LiveFor     Range // of a doomed snapshot
	ReplayAfter time.Duration
	// GiveUpAfter is how long the end of a run waits for an object to go.
	GiveUpAfter time.Duration

	TokenWindow time.Duration // the cluster's
	Collector   bool          // whether it runs
}

// Standard returns the standard workload.
func Standard() Workload {
	return Workload{
		PinShare: 0.75, Holders: 2000, Holds: 40_000, ReadShare: 0.021, EndShare: 1.0 / 3,
		HoldFor: Range{time.Second, 10 * time.Second}, LiveFor: Range{5 * time.Second, time.Minute},
		ReplayAfter: 90 * time.Second, GiveUpAfter: 65 * time.Second,
		TokenWindow: 3 * time.Minute, Collector: true, Tickets: true,
	}
}

var layerBuffers = sync.Pool{New: func() any { return new([largestLayer]byte) }}

// FreshLayers returns n layers of 1 to 16 KiB of bytes that follow from a random seed.
func FreshLayers(n int) []client.Source {
	sources := make([]client.Source, n)
	buffer := layerBuffers.Get().(*[largestLayer]byte)
	defer layerBuffers.Put(buffer)
	for i := range sources {
		content := forest.Content{Seed: rand.Uint64(), Size: smallestLayer + rand.IntN(largestLayer-smallestLayer+1)}
		forest.Fill(buffer[:content.Size], content.Seed)
		sources[i] = client.Bytes(forest.RealKind, buffer[:content.Size])
		sources[i].Data = content
	}
	return sources
}

// LayersFor is FreshLayers for a forest. If that is encrypted, the layers get a key, which the nodes must wrap,
// store and hand out. Nodes never decrypt a layer, so its bytes stay as they are.
func LayersFor(f *forest.Forest, n int) []client.Source {
	sources := FreshLayers(n)
	if !f.Encrypted {
		return sources
	}
	key := make([]byte, len(layer.Key{}))
	forest.Fill(key, rand.Uint64())
	check := ids.CheckOfKey(key)
	for i := range sources {
		sources[i].Key = key
		sources[i].Spec.Kind += string(check)
	}
	return sources
}

func chance(p float64) bool { return rand.Float64() < p }
