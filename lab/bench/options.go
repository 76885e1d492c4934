// Package bench measures a cluster under the standard workload. It loads a catalog, starts worker
// processes, sets their rate, and decides from their reports whether the cluster sustained that
// rate. The code and its output call such a rate "held". lab/bench/README.md describes the
// method.
package bench

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/store/s3"
	"github.com/tidemark/tidemark/lab/bench/memstore"
	"github.com/tidemark/tidemark/lab/bench/worker"
)

// These give the size of the catalog if Options do not.
const (
	DefaultLayers     = 1_000_000
	DefaultWorkingSet = 100_000
)

// Options describe a run.
type Options struct {
	// ClusterFile names a running cluster. Without it, Local is started, in a
	// temporary directory unless it names one. Local.Binary also runs the workers.
	ClusterFile string
	Local       local.Options
	CacheMiB    int
	// NodeBinary is the tidemark-lab that runs the nodes, if that is another than runs the rest.
	NodeBinary string
	// DiskStore starts the stores that `tidemark up` has, in place of memory stores.
	//
	// They survive a crash. They are off because they take about half as much CPU as the nodes. Use
	// them to measure the local store itself. See journal/cheap-benchmark.md.
	DiskStore bool
	// StoreDelay is how long a memory store delays each request.
	StoreDelay time.Duration
	// StoreLike, if set, gives it the latencies and the limits of a cloud's store too.
	StoreLike memstore.Model
	// LargeBucket gives each synthetic row an object, and has one bucket scan follow another.
	LargeBucket bool
	// Authority is the directory of a given cluster's authority, which Workload.Grants needs.
	Authority string

	// Layers is the size of the catalog. If it is 0, any catalog that an earlier
	// run has loaded will do.
	Layers, WorkingSet int

	Workload worker.Workload
	Workers  int
	// SDK sends every call through the SDK, even if the lean client would do.
	//
	// It shows what a change of the SDK gains. It is off because the workers then take much more CPU. Use
	// it after any change of what the SDK sends. See journal/cheap-benchmark.md.
	SDK bool
	// Rate is that of the run, or the first that a search tries.
	Rate             float64
	Warmup, Duration time.Duration
	FindCapacity     bool
	Scenario         Scenario
	// Then are further rates, each of which runs for Duration. Unlike a search, they need no word between the parts.
	Then []float64
	// KeepHolders ends a run without fencing its holders, which takes long on many shards.
	KeepHolders bool

	// With several load machines this one is Part of Parts, counting from 1, and
	// all begin at StartAt.
	Part, Parts int
	StartAt     time.Time

	// Out, if set, is a file that gets a first record as soon as the load stops. After a collapse the final one can take minutes.
	Out string
	// Profiles is a directory for CPU profiles of the nodes and the workers, or empty.
	Profiles string
	// Progress receives messages for people to read.
	Progress io.Writer
}

func (o Options) validate() error {
	switch {
	case !(o.Rate >= 1):
		return errors.New("rate: use 1 or more references a second")
	case slices.ContainsFunc(o.Then, func(rate float64) bool { return !(rate >= 1) }):
		return errors.New("then: use rates of 1 or more references a second")
	case len(o.Then) > 0 && (o.FindCapacity || o.Scenario != nil):
		return errors.New("then: a search and a scenario choose their own steps")
	case o.Duration < time.Second || o.Warmup < 0:
		return errors.New("duration: use 1s or more, and a warm-up of 0 or more")
	case o.Layers < 0 || o.WorkingSet < 1 || o.Workload.Holders < 1 || o.Workload.Holds < 0:
		return errors.New("layers, working-set, holders and holds: use positive numbers")
	case !(o.Workload.PinShare >= 0.1 && o.Workload.PinShare <= 1):
		return errors.New("pin-share: use 0.1 to 1")
	case o.Workload.Clients < 0 || o.Workload.Clients > o.Workload.Holders:
		return errors.New("clients: use at most as many as there are holders")
	case !(o.Workload.HotShare >= 0 && o.Workload.HotShare <= 1 && o.Workload.ReadShare >= 0 && o.Workload.ReadShare <= 1):
		return errors.New("hot-share and read-share: use 0 to 1")
	case o.Part < 1 || o.Part > o.Parts:
		return errors.New("part: use 1/n to n/n")
	case o.Workers < 1 || o.Workers*o.Parts > frontierBlock:
		return fmt.Errorf("workers: use 1 to %d on all machines together", frontierBlock)
	case o.Parts > 1 && (o.ClusterFile == "" || o.StartAt.IsZero() || o.FindCapacity || o.Scenario != nil):
		return errors.New("part: it needs --cluster and --start-at, and runs the standard workload at given rates")
	case o.Workload.Grants && o.ClusterFile != "" && o.Authority == "":
		return errors.New("grants: with --cluster, name the directory of its authority with --authority-dir")
	case o.FindCapacity && o.Scenario != nil:
		return errors.New("find-capacity: a scenario runs at one rate")
	case o.FindCapacity && o.Profiles != "":
		return errors.New("profiles: they are taken at one rate")
	case o.Workload.Sandboxes < 0 || o.StoreDelay < 0:
		return errors.New("sandboxes and store-delay: use 0 or more")
	case !(o.Workload.EndShare >= 0 && o.Workload.EndShare <= 1):
		return errors.New("end-share: use 0 to 1")
	case o.storeSettings().Validate() != nil:
		return o.storeSettings().Validate()
	case o.NodeBinary != "" && o.ClusterFile != "":
		return errors.New("node-binary: a given cluster's nodes are running already")
	case o.hasMemoryStores():
	case o.LargeBucket || o.StoreDelay > 0 || o.StoreLike != "":
		return errors.New("large-bucket, store-delay and store-like: they need memory stores, so leave out --cluster and --disk-store")
	}
	return nil
}

// isLean reports whether the run uses the lean client, which knows nothing of TLS or sandboxes, and renews no URL.
func (o Options) isLean() bool {
	w := o.Workload
	switch {
	case o.SDK, w.Grants, w.Sandboxes > 0, o.Warmup+o.Duration+time.Duration(len(o.Then))*(w.HoldFor.Max+o.Duration) > s3.TransferLife*2/3:
		return false
	}
	return o.hasMemoryStores()
}

func (o Options) say(format string, args ...any) {
	fmt.Fprintf(o.Progress, time.Now().Format("15:04:05 ")+format+"\n", args...)
}
