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
	answers := make([]T, shards)
	errs := make([]error, len(answers))
	var wg sync.WaitGroup
	for shard := range answers {
		wg.Go(func() { answers[shard], errs[shard] = ask(uint32(shard)) })
	}
	wg.Wait()
	for shard, answer := range answers {
		if errs[shard] != nil {
			errs[shard] = fmt.Errorf("shard %d: %w", shard, errs[shard])
			continue
		}
		r.row(append([]any{shard}, cells(answer)...)...)
		errs[shard] = r.object(answer, map[string]any{"shard": shard})
	}
	return answers, errors.Join(errs...)
}
