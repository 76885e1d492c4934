// Overload measures what a cluster serves while it is offered more than it can, and how soon it is well
// afterwards. Each client has its own connections. Pins arrive at a fixed rate, and are released within two seconds.
// Give the nodes cores of their own, and few enough that this program can saturate them:
//
//	taskset -c 3-9 go run ./lab/overload -binary bin/tidemark -node-cores 0/1/2 -steps 8000x5,32000x15,4000x10
//
// Each row has the pins that were granted in one second, and the times of those that were due in it.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/local"
)

var (
	binary    = flag.String("binary", "bin/tidemark", "the program that the nodes run")
	nodeCores = flag.String("node-cores", "", "confine the nodes to these cores, such as 0/1/2 for one each")
	shards    = flag.Int("shards", 9, "how many shards the three nodes have")
	clients   = flag.Int("clients", 2000, "how many clients")
	snapshots = flag.Int("snapshots", 90, "how many snapshots the pins are spread over")
	steps     = flag.String("steps", "8000x5,32000x15,4000x10", "pins a second and seconds, for each step")
)

const (
	deadline = 5 * time.Second
	meanHold = time.Second
)

func main() {
	flag.Parse()
	// A collection would stall all clients at once.
	debug.SetGCPercent(-1)
	debug.SetMemoryLimit(12 << 30)
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

// parseSteps returns the rate of each second.
func parseSteps(text string) (rates []int, err error) {
	for step := range strings.SplitSeq(text, ",") {
		var rate, seconds int
		if _, err := fmt.Sscanf(step, "%dx%d", &rate, &seconds); err != nil || rate < 1 || seconds < 1 {
			return nil, fmt.Errorf("steps: %q is not like 8000x5", step)
		}
		rates = append(rates, slices.Repeat([]int{rate}, seconds)...)
	}
	return rates, nil
}

func run(ctx context.Context) (err error) {
	rates, err := parseSteps(*steps)
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "tidemark-overload-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	cluster, err := local.Start(ctx, local.Options{Binary: *binary, Dir: dir, Nodes: 3, Shards: *shards, NodeCores: *nodeCores})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Close()) }()
	f, err := newFleet(ctx, cluster.File().URLs())
	if err != nil {
		return err
	}
	f.offer(ctx, rates)
	f.print(rates)
	return errors.Join(f.wrong, f.checkNoHoldIsLeft(ctx))
}

// A fleet is the clients, and what they have seen.
type fleet struct {
	clients   []*client.Client
	hosts     []*client.Host
	snapshots []*api.Snapshot
	began     time.Time

	mu      sync.Mutex
	granted map[int]int             // by the second of the answer
	took    map[int][]time.Duration // by the second in which the pin was due
	failed  map[int]int             // likewise
	wrong   error
}

func newFleet(ctx context.Context, nodes []string) (*fleet, error) {
	f := &fleet{
		clients: make([]*client.Client, *clients), hosts: make([]*client.Host, *clients),
		granted: map[int]int{}, took: map[int][]time.Duration{}, failed: map[int]int{},
	}
	var group errgroup.Group
	group.SetLimit(256)
	for i := range f.clients {
		group.Go(func() (err error) {
			f.clients[i], err = client.New(client.Config{Nodes: nodes})
			if err == nil {
				f.hosts[i], err = f.clients[i].Register(ctx, fmt.Sprint("host-", i), "boot")
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	for i := range *snapshots {
		draft, err := f.hosts[0].AddLayers(ctx, "", client.Bytes("disk", fmt.Append(nil, i)))
		if err != nil {
			return nil, err
		}
		snapshot, err := draft.Publish(ctx, "overload", nil)
		if err := errors.Join(err, draft.Release(ctx)); err != nil {
			return nil, err
		}
		f.snapshots = append(f.snapshots, snapshot)
	}
	return f, nil
}

func (f *fleet) offer(ctx context.Context, rates []int) {
	var pins sync.WaitGroup
	f.began = time.Now()
	for second, rate := range rates {
		for i := range rate {
			due := f.began.Add(time.Duration(second)*time.Second + time.Duration(i)*time.Second/time.Duration(rate))
			time.Sleep(time.Until(due))
			pins.Go(func() { f.pin(ctx, second, due) })
		}
	}
	pins.Wait()
}

func (f *fleet) pin(ctx context.Context, second int, due time.Time) {
	snapshot := f.snapshots[rand.N(len(f.snapshots))]
	limited, cancel := context.WithDeadline(ctx, due.Add(deadline))
	hold, err := f.hosts[rand.N(len(f.hosts))].Pin(limited, snapshot.Id)
	cancel()
	f.mu.Lock()
	f.took[second] = append(f.took[second], time.Since(due))
	switch {
	case api.ReasonOf(err).Retryable():
		f.failed[second]++
	case err != nil:
		f.wrong = err
	case hold.Head() != snapshot.Head:
		f.wrong = fmt.Errorf("a pin of %s got the layer %s", snapshot.Id, hold.Head())
	default:
		f.granted[int(time.Since(f.began).Seconds())]++
	}
	f.mu.Unlock()
	if err == nil {
		time.Sleep(rand.N(2 * meanHold))
		_ = hold.Release(ctx) // checkNoHoldIsLeft would notice
	}
}

func (f *fleet) print(rates []int) {
	fmt.Printf("%6s %8s %8s %8s %8s %8s\n", "second", "offered", "granted", "failed", "p50 ms", "p99 ms")
	for second, rate := range rates {
		took := slices.Sorted(slices.Values(f.took[second]))
		fmt.Printf("%6d %8d %8d %8d %8d %8d\n", second, rate, f.granted[second], f.failed[second], took[rate/2].Milliseconds(), took[rate*99/100].Milliseconds())
	}
}

// checkNoHoldIsLeft shows that no pin whose caller gave up has been forgotten.
func (f *fleet) checkNoHoldIsLeft(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	for shard := 0; shard < *shards; time.Sleep(100 * time.Millisecond) {
		counts, err := f.clients[0].Raw().GetCollector(ctx, &api.GetCollectorRequest{Shard: uint32(shard)})
		if err != nil {
			return fmt.Errorf("shard %d may still have holds: %w", shard, err)
		}
		if counts.Holds == 0 {
			shard++
		}
	}
	return nil
}
