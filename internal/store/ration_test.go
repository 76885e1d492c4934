package store

import (
	"strings"
	"sync"
	"testing"
	"time"
)

func TestAStallOfEveryCommitteeDoesNotMakeEachSealAskAllPeers(t *testing.T) {
	onComparingCluster(t, func(t *testing.T, c *comparingCluster) {
		const seals = 100
		c.names = strings.Split("abcdefghijklmnopqrstuvwx", "")
		nodes, _ := c.startCounted(time.Millisecond)
		for _, n := range nodes {
			n.delay.Store(int64(2 * time.Second))
		}
		var calls sync.WaitGroup
		for range seals {
			calls.Go(func() {
				if !nodes[0].sealsIn(c.original) {
					t.Error("a sound layer was refused")
				}
			})
			time.Sleep(10 * time.Millisecond)
		}
		calls.Wait()
		if questions := c.questions.Load(); questions > 8*seals {
			t.Errorf("%d seals took %d questions", seals, questions)
		}
	})
}

func TestTheRationStopsNoSealsWhileNoCommitteeIsAlive(t *testing.T) {
	for _, shape := range []struct {
		zones     string
		survivors int
	}{{"xxxxxxyyyyyy", 6}, {"xyzxyzxyzxyz", 2}} {
		onComparingCluster(t, func(t *testing.T, c *comparingCluster) {
			c.names = strings.Split("abcdefghijkl", "")
			c.setZones(shape.zones)
			nodes, _ := c.startCounted(time.Millisecond)
			for _, name := range c.names[shape.survivors:] {
				c.running.Delete(name)
			}
			began := time.Now()
			for range 100 {
				if !nodes[0].sealsIn(c.original) {
					t.Fatal("a sound layer was refused")
				}
			}
			if took := time.Since(began); took > 3*time.Second {
				t.Errorf("%+v: the seals took %v of virtual time", shape, took)
			}
		})
	}
}
