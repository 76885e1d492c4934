package worker

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/lab/bench/score"
)

// saveSandbox is an arrival that adds a checkpoint to an open sandbox. Like an agent, it keeps the hold of the open
// and that of the last checkpoint, and cites the later one.
func (w *worker) saveSandbox(ctx context.Context, intended time.Time, s *sandbox) (succeeded bool) {
	defer func() { w.log.time(intended, score.Checkpoint, tookSince(intended, succeeded)) }()
	merges := len(s.chain) >= mergeDepth
	parent := ""
	if !merges {
		parent = s.chain[len(s.chain)-1].ID.String()
	}
	cited := s.hold.ID()
	if s.saved != nil {
		cited = s.saved.ID()
	}
	w.log.count(intended, score.Requests)
	draft, err := s.host.Citing(cited).Beside(s.id).AddLayersIn(ctx, SandboxNamespace, parent, LayersFor(w.Forest, 1+rand.IntN(2))...)
	layers := w.added(intended, parent, draft, err)
	if layers == nil {
		return false
	}
	sent := time.Now()
	saved, err := w.publishCheckpoint(ctx, intended, s, draft)
	w.answered(intended, score.Publish, "checkpoint of "+s.id, err)
	if host, earlier := s.host, s.saved; earlier != nil {
		w.crew.do(func() { w.release(host, earlier.ID(), earlier.Release, new(sharedProgress)) })
	}
	s.saved = draft
	if err != nil {
		return false
	}
	w.log.count(time.Now(), score.References, score.Checkpoints)
	s.writer.Sequence++
	if saved.GetHead() != draft.Head() || saved.GetSequence() != s.writer.Sequence {
		w.violation("checkpoint of "+s.id, fmt.Errorf("the answer for the sequence %d is {%v}", s.writer.Sequence, saved))
		return false
	}
	if merges {
		s.chain = nil
		s.former = s.first
		s.formerUntil = s.writer.Sequence + KeepLast - 1
	}
	if merges || s.writer.Sequence == 1 {
		s.first = w.sample(draft.Layers()[0].Key, layers[0], mergeShare+closeShare*w.Workload.EndShare)
	}
	s.chain = append(s.chain, layers...)
	// After a merge, the hold of the open would keep the former chain.
	w.crew.do(func() { w.putBack(s, sent, merges || chance(closeShare)) })
	return true
}

// publishCheckpoint uploads and publishes a draft, and times each of those steps that succeeds.
func (w *worker) publishCheckpoint(ctx context.Context, intended time.Time, s *sandbox, draft *client.Draft) (*api.Snapshot, error) {
	began := time.Now()
	if err := draft.Upload(ctx); err != nil {
		return nil, err
	}
	uploaded := time.Now()
	w.log.time(intended, score.Upload, uploaded.Sub(began))
	saved, err := draft.PublishWith(ctx, client.PublishOptions{Namespace: SandboxNamespace, Checkpoint: s.writer.NextCheckpoint()})
	if err == nil {
		w.log.time(intended, score.Seal, time.Since(uploaded))
	}
	return saved, err
}
