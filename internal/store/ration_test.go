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
