package store

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/catalog/schema"
)

// The time is virtual. Of thirty nodes, one seals 500 layers a second, which is its share of the largest load.
func TestNoTroubleMultipliesASealsQuestions(t *testing.T) {
	const seconds, rate = 2, 500
	for name, trouble := range map[string]func(*comparingNode){
		"every message is late": func(n *comparingNode) { n.delay.Store(int64(50*time.Millisecond + rand.N(350*time.Millisecond))) },
		"a peer has denied":     func(n *comparingNode) { n.witnesses.note(testimony{url: "c"}, 0, 0) },
		"every peer is busy":    func(n *comparingNode) { n.busy.Store(true) },
	} {
		onComparingCluster(t, func(t *testing.T, c *comparingCluster) {
			var buckets []*distantBucket
			for range 4 {
				buckets = append(buckets, &distantBucket{memoryBucket: newMemoryBucket()})
			}
			nodes, _ := c.startOnBuckets(buckets)
			leader := nodes[0]
			for _, n := range nodes {
				trouble(n)
			}
			c.layerQuestions.Store(0)
			var sealing sync.WaitGroup
			var sealed atomic.Int64
			for i := range seconds * rate {
				layer := leader.upload(c.twin)
				home := buckets[layer.ID.Bucket(len(buckets))]
				home.with(func() { home.objects[leader.Key(layer.ID)] = []byte{0} })
				sealing.Go(func() {
					if verdicts, _ := leader.busily().Verify(t.Context(), []schema.Layer{layer}); verdicts[layer.ID] {
						sealed.Add(1)
					}
				})
				if i%rate == rate/2 && !leader.busy.Load() {
					sealing.Go(func() {
						began := time.Now()
						if err := leader.witnesses.confirmAlone(t.Context(), []string{leader.Key(layer.ID)}); err != nil || time.Since(began) > 2*time.Second {
							t.Errorf("if %s, a seal outside the batches takes %v, and gets %v", name, time.Since(began), err)
						}
					})
				}
				time.Sleep(time.Second / rate)
			}
			most := 2*rationBurst + int64(seconds*time.Second/(30*sealEveryPerNode))
			if questions := c.layerQuestions.Load(); questions > most {
				t.Errorf("if %s, %d seconds take %d questions", name, seconds, questions)
			}
			began := time.Now()
			sealing.Wait()
			if nodes[1].busy.Load() && time.Since(began) > 3*lateAnswers {
				t.Errorf("if %s, the seals end only after %v", name, time.Since(began))
			}
			if !nodes[1].busy.Load() && sealed.Load() != seconds*rate {
				t.Errorf("if %s, only %d layers are sealed", name, sealed.Load())
			}
			time.Sleep(compareTimeout)
		})
	}
}

func TestOnlyALateDenialOfALayerThatIsStillThereCounts(t *testing.T) {
	for _, isReclaimed := range []bool{true, false} {
		onComparingCluster(t, func(t *testing.T, c *comparingCluster) {
			nodes, addresses := c.startRedirectable()
			w := nodes[0].witnesses
			nodes[1].delay.Store(int64(2 * time.Second))
			key := nodes[0].Key(nodes[0].upload(c.original).ID)
			p := w.newPoll(Sought{Keys: []string{key}})
			p.askFirst(nodes[1].name)
			if err := p.run(t.Context()); err != nil {
				t.Fatal(err)
			}
			if isReclaimed {
				c.original.Delete(t.Context(), []string{key})
			} else {
				addresses[1].target.Store(c.twin)
			}
			time.Sleep(lateAnswers)
			if deniers := w.recentDeniers(c.names); (len(deniers) == 0) != isReclaimed {
				t.Errorf("with the layer reclaimed: %v, the deniers are %v", isReclaimed, deniers)
			}
			time.Sleep(compareTimeout)
		})
	}
}
