// Crowd floods the cluster of the promise check with pins through the Go SDK, and prints what they got.
// It reads its order from standard input. overload.py runs it, and the rule crowds judges the answers.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
)

type order struct {
	Nodes, Snapshots       []string
	Clients, Rate, Seconds int
}

// An answer has the IDs of the chain that a pin has got, or else the reason of its error.
type answer struct {
	Snapshot string     `json:"snapshot"`
	Chain    string     `json:"chain"`
	Reason   api.Reason `json:"reason"`
}

// A tally stands for all pins with one answer, by the times that are hardest to excuse.
type tally struct {
	answer
	Count         int     `json:"count"`
	FirstAnswered float64 `json:"first_answered"`
	LastSent      float64 `json:"last_sent"`
	HeldUntil     float64 `json:"held_until"`
}

type crowd struct {
	mu      sync.Mutex
	tallies map[answer]*tally
}

func main() {
	debug.SetGCPercent(400)
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

// now reads the clock of the record.
func now() float64 {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &t) // that clock always exists
	return time.Duration(t.Nano()).Seconds()
}

func run(ctx context.Context) error {
	var o order
	if err := json.NewDecoder(os.Stdin).Decode(&o); err != nil {
		return err
	}
	hosts, err := register(ctx, o)
	if err != nil {
		return err
	}
	fmt.Println("flooding")
	c := crowd{tallies: map[answer]*tally{}}
	var pins sync.WaitGroup
	began := time.Now()
	for i := 0; time.Since(began) < time.Duration(o.Seconds)*time.Second; i++ {
		time.Sleep(time.Until(began.Add(time.Duration(i) * time.Second / time.Duration(o.Rate))))
		pins.Go(func() { c.pin(ctx, hosts[rand.N(len(hosts))], o.Snapshots[rand.N(len(o.Snapshots))]) })
	}
	fmt.Println("ebbing")
	pins.Wait()
	for _, host := range hosts {
		if err := host.Client().Close(ctx); err != nil {
			return err
		}
	}
	return json.NewEncoder(os.Stdout).Encode(slices.Collect(maps.Values(c.tallies)))
}

func register(ctx context.Context, o order) ([]*client.Host, error) {
	hosts := make([]*client.Host, o.Clients)
	var group errgroup.Group
	for i := range hosts {
		group.Go(func() error {
			c, err := client.New(client.Config{Nodes: o.Nodes})
			if err == nil {
				hosts[i], err = c.Register(ctx, fmt.Sprint("crowd", i), "boot")
			}
			return err
		})
	}
	return hosts, group.Wait()
}

// pin gives up at a random time. The SDK must then release what it was granted, and the last audit finds any hold that is left.
func (c *crowd) pin(ctx context.Context, host *client.Host, snapshot string) {
	limited, cancel := context.WithTimeout(ctx, rand.N(3*time.Second))
	sent := now()
	hold, err := host.Pin(limited, snapshot)
	answered := now()
	cancel()
	if err != nil {
		c.count(answer{Snapshot: snapshot, Reason: api.ReasonOf(err)}, sent, answered)
		return
	}
	var chain []string
	for _, layer := range hold.Chain() {
		chain = append(chain, layer.Id)
	}
	time.Sleep(rand.N(2 * time.Second))
	c.count(answer{Snapshot: snapshot, Chain: strings.Join(chain, " ")}, sent, answered)
	if rand.N(2) == 0 {
		ctx = client.Unhurried(ctx, nil)
	}
	_ = hold.Release(ctx) // Close finishes one that has failed
}

func (c *crowd) count(a answer, sent, answered float64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	t := c.tallies[a]
	if t == nil {
		t = &tally{answer: a, FirstAnswered: math.Inf(1)}
		c.tallies[a] = t
	}
	t.Count++
	t.FirstAnswered = min(t.FirstAnswered, answered)
	t.LastSent = max(t.LastSent, sent)
	t.HeldUntil = now()
}
