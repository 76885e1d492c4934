package cli

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
)

// countShards returns how many shards the repository has. It needs shard 0.
func countShards(ctx context.Context, r *remote) (int, error) {
	known, err := countKnownShards(ctx, r)
	if err != nil {
		return 0, err
	}
	return completeCount(ctx, r, known)
}

// countKnownShards returns how many shards one node has heard of. There may be more, as when that
// node was cut off while shards were added.
func countKnownShards(ctx context.Context, r *remote) (int, error) {
	// Even a command with no timeout should not wait for ever for a wrong URL.
	first, cancel := context.WithTimeout(ctx, shortTimeout)
	defer cancel()
	topology, err := r.Raw().GetTopology(first, &api.GetTopologyRequest{})
	if err != nil {
		return 0, err
	}
	if len(topology.Leaders) == 0 {
		return 0, fmt.Errorf("%w: the node does not know the shards yet; try again", api.Unavailable)
	}
	return len(topology.Leaders), nil
}

// completeCount takes one node's count of the shards, and returns the true one. It asks for each
// further shard until it gets not_found, which a node says only on the word of shard 0.
func completeCount(ctx context.Context, r *remote, known int) (int, error) {
	for count := known; ; count++ {
		_, err := r.Raw().GetCollector(ctx, &api.GetCollectorRequest{Shard: uint32(count)})
		if errors.Is(err, api.NotFound) {
			return count, nil
		}
		if err != nil {
			return 0, fmt.Errorf("asking whether there are more than %d shards: %w", count, err)
		}
	}
}

// onEveryShard asks all shards at once, and prints the answers in order, a row
// for each. A shard that fails does not hide the others. Its answer is nil.
func onEveryShard[T proto.Message](ctx context.Context, r *remote, ask func(shard uint32) (T, error), cells func(T) []any) ([]T, error) {
	known, err := countKnownShards(ctx, r)
	if err != nil {
		return nil, err
	}
	// The known shards come first, so that they are reached even while shard 0 is down.
	answers, err := onShards(r, 0, known, ask, cells)
	if err != nil {
		return answers, err
	}
	all, err := completeCount(ctx, r, known)
	if err != nil {
		return answers, err
	}
	further, err := onShards(r, known, all, ask, cells)
	return append(answers, further...), err
}

// onShards is onEveryShard for the shards from first to just before end. It also prints an answer that comes with an error.
func onShards[T proto.Message](r *remote, first, end int, ask func(shard uint32) (T, error), cells func(T) []any) ([]T, error) {
	answers := make([]T, max(end-first, 0))
	errs := make([]error, len(answers))
	var wg sync.WaitGroup
	for i := range answers {
		wg.Go(func() { answers[i], errs[i] = ask(uint32(first + i)) })
	}
	wg.Wait()
	for i, answer := range answers {
		shard := first + i
		if errs[i] != nil {
			errs[i] = fmt.Errorf("shard %d: %w", shard, errs[i])
		}
		if answer.ProtoReflect().IsValid() {
			r.row(append([]any{shard}, cells(answer)...)...)
			errs[i] = errors.Join(errs[i], r.object(answer, map[string]any{"shard": shard}))
		}
	}
	return answers, errors.Join(errs...)
}
