package cli

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
)

func countShards(ctx context.Context, r *remote) (int, error) {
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

// onEveryShard asks all shards at once, and prints the answers in order, a row
// for each. A shard that fails does not hide the others. Its answer is nil.
func onEveryShard[T proto.Message](ctx context.Context, r *remote, ask func(shard uint32) (T, error), cells func(T) []any) ([]T, error) {
	shards, err := countShards(ctx, r)
	if err != nil {
		return nil, err
	}
	return onShards(r, 0, shards, ask, cells)
}

// onShards is onEveryShard for the shards from first to just before end.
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
			continue
		}
		r.row(append([]any{shard}, cells(answer)...)...)
		errs[i] = r.object(answer, map[string]any{"shard": shard})
	}
	return answers, errors.Join(errs...)
}
