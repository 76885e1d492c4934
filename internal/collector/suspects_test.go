package collector

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

func TestASuspectIsJudgedOnlyByTheNodesOwnReads(t *testing.T) {
	for denials := range denialsForLoss + 1 {
		c, layer := withStoredLayers(t, 1)
		var reads int
		c.Store = &fickleBucket{denies: func(asked string) bool {
			if asked == "ReadAll" {
				reads++
			}
			return reads <= denials
		}}
		s := &Scrubber{Collector: c, Reader: c.Store}
		for _, reported := range []ids.Layer{layer, {}, layer} {
			must(t, s.Report(t.Context(), reported))
		}
		if stored := recovery.Reported(c.Arbiter.Committed().View, 9); !slices.Equal(stored, []ids.Layer{layer}) {
			t.Errorf("the stored reports are %v", stored)
		}
		for range 4 * denialsForLoss {
			_, err := s.readSuspect(t.Context())
			must(t, err)
		}
		damaged := recovery.Damaged(c.Arbiter.Committed().View, layer)
		if damaged != (denials == denialsForLoss) || reads != min(denials+1, denialsForLoss) {
			t.Errorf("with %d denials, the layer was read %d times, and is damaged: %v", denials, reads, damaged)
		}
		if s.HasSuspects() || len(recovery.Reported(c.Arbiter.Committed().View, 9)) > 0 {
			t.Errorf("with %d denials, the layer is still suspected", denials)
		}
	}
}

// A slowReader takes a second for each reading, and then judges the layer by what it was like at the start.
type slowReader struct {
	Reader
	hanging ids.Layer
	damaged atomic.Bool
}

func (r *slowReader) ReadAll(ctx context.Context, layers []schema.Layer) (catalog.Verdicts, error) {
	id, isIntact := layers[0].ID, !r.damaged.Load()
	if id == r.hanging {
		<-ctx.Done()
	}
	if !clock.Sleep(ctx, time.Second) {
		return nil, ctx.Err()
	}
	return catalog.Verdicts{id: isIntact}, nil
}

// withSuspectTasks runs a test beside the tasks that read suspects. The store hangs on the first of three layers.
func withSuspectTasks(t *testing.T, test func(t *testing.T, s *Scrubber, r *slowReader, layers []schema.Layer)) {
	synctest.Test(t, func(t *testing.T) {
		c, _ := withStoredLayers(t, 3)
		layers, _ := c.Arbiter.Committed().Layers(0, 3)
		reader := &slowReader{hanging: layers[0].ID}
		s := &Scrubber{Collector: c, Reader: reader}
		tasks := slices.DeleteFunc(s.Tasks(), func(job task.Task) bool { return job.Notifier == nil })
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() { task.Run(ctx, c.Log, tasks) })
		defer running.Wait()
		defer cancel()
		synctest.Wait()
		test(t, s, reader, layers)
	})
}

func TestAHangingSuspectHoldsUpOnlyItsOwnSaves(t *testing.T) {
	withSuspectTasks(t, func(t *testing.T, s *Scrubber, _ *slowReader, layers []schema.Layer) {
		hanging := layers[0].ID
		s.Suspect(hanging)
		for _, intact := range layers[1:] { // during the first try at the hanging one, and during a later one
			time.Sleep(time.Second)
			s.Suspect(intact.ID)
			if !s.HoldsUpSaves(intact.ID) {
				t.Error("a report holds up no save")
			}
			time.Sleep(2 * shortTry)
			if s.HoldsUpSaves(intact.ID) {
				t.Error("the verdict on an intact layer waits for one that hangs")
			}
		}
		time.Sleep(2 * maxUnanswered * readTimeout)
		if !s.HoldsUpSaves(hanging) || len(s.Problems()) == 0 {
			t.Error("silence has passed for a verdict, or status does not show it")
		}
	})
}

func TestFalseReportsLeaveSavesMostOfTheTime(t *testing.T) {
	withSuspectTasks(t, func(t *testing.T, s *Scrubber, r *slowReader, layers []schema.Layer) {
		const seconds = 100
		slandered, other := layers[1].ID, layers[2].ID
		held := 0
		for range seconds {
			s.Suspect(slandered)
			if s.HoldsUpSaves(slandered) {
				held++
			}
			time.Sleep(time.Second)
			synctest.Wait()
		}
		if held != 1 {
			t.Errorf("saves waited for %d of %d seconds, and not just for the first reading", held, seconds)
		}
		s.Suspect(other)
		if !s.HoldsUpSaves(other) {
			t.Error("one layer's respite covers another")
		}
		time.Sleep(20 * time.Second)
		r.damaged.Store(true)
		s.Suspect(slandered)
		time.Sleep(1500 * time.Millisecond)
		if !s.HoldsUpSaves(slandered) {
			t.Error("during a respite, saves go on although the node's own read has failed")
		}
	})
}

func TestAReadingThatBeganBeforeAReportDoesNotAnswerIt(t *testing.T) {
	withSuspectTasks(t, func(t *testing.T, s *Scrubber, r *slowReader, layers []schema.Layer) {
		id := layers[1].ID
		s.Suspect(id)
		time.Sleep(time.Second / 2)
		r.damaged.Store(true)
		s.Suspect(id)
		for !recovery.Damaged(s.Arbiter.Committed().View, id) {
			time.Sleep(time.Second)
			if !s.HoldsUpSaves(id) && !recovery.Damaged(s.Arbiter.Committed().View, id) {
				t.Fatal("saves go on, on a damaged layer that a reader has reported")
			}
		}
	})
}

func TestNoSaveIsConfirmedAfterATrueReportThatFollowsAFalseOne(t *testing.T) {
	// The true report comes during the reading of the false one, or during the respite that follows.
	for _, later := range []time.Duration{time.Second / 2, 5 * time.Second} {
		withSuspectTasks(t, func(t *testing.T, s *Scrubber, r *slowReader, layers []schema.Layer) {
			id := layers[1].ID
			must(t, s.Report(t.Context(), id))
			if !s.HoldsUpSaves(id) {
				t.Fatal("the first report holds up no save")
			}
			time.Sleep(later)
			r.damaged.Store(true)
			must(t, s.Report(t.Context(), id))
			for s.HoldsUpSaves(id) {
				time.Sleep(10 * time.Millisecond)
			}
			if !recovery.Damaged(s.Arbiter.Committed().View, id) {
				t.Errorf("a save can be confirmed after a true report that came %v after a false one", later)
			}
		})
	}
}
