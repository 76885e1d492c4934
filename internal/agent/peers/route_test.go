package peers

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

// A crowd has each host's view of a layer's readers.
type crowd map[*peer][]*member

func newCrowd(hosts int, zones int, knows func() bool) crowd {
	var all []*peer
	for i := range hosts {
		all = append(all, newPeer(fmt.Sprintf("10.0.0.%d:7410", i)))
	}
	c := crowd{}
	for i, host := range all {
		c[host] = nil
		for j, other := range all {
			if i != j && knows() {
				c[host] = append(c[host], &member{peer: other, isNear: i%zones == j%zones})
			}
		}
	}
	return c
}

func TestRequestsNeverGoInACircleWhateverHostsKnow(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	c := newCrowd(100, 3, func() bool { return random.IntN(3) == 0 })
	g := &group{seed: hashOf("layer")}
	for stripe := range int64(20) {
		for host := range c {
			for hops, at := 0, host; ; hops++ {
				parent, relay := g.route(at, stripe, c[at])
				if !relay {
					break
				}
				if hops > len(c) {
					t.Fatalf("a request of %s for stripe %d goes in a circle", host.address, stripe)
				}
				at = parent[0].peer
			}
		}
	}
}

func TestAStripeLeavesTheStoreOnceAndEntersAZoneOnce(t *testing.T) {
	const hosts, zones, stripes = 125, 3, 600
	c := newCrowd(hosts, zones, func() bool { return true })
	g := &group{seed: hashOf("layer")}
	sent := map[*peer]int{}
	for stripe := range int64(stripes) {
		roots, crossings := 0, 0
		for host, view := range c {
			parent, relay := g.route(host, stripe, view)
			if !relay {
				roots++
				continue
			}
			sent[parent[0].peer]++
			if !parent[0].isNear {
				crossings++
			}
		}
		if roots != 1 || crossings != zones-1 {
			t.Fatalf("stripe %d has %d roots, and crosses between zones %d times", stripe, roots, crossings)
		}
	}
	for host, count := range sent {
		if count > 2*stripes {
			t.Errorf("%s sends %d stripes, and gets %d", host.address, count, stripes)
		}
	}
}
