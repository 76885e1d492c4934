package shard

import (
	"errors"
	"fmt"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
)

// Callers give up requests and holds because of these causes, so only the shard's own answer may count as one.
func TestACauseComesOnlyFromTheShardsAnswer(t *testing.T) {
	for cause, answer := range map[api.Cause]error{api.FutureToken: schema.ErrFutureToken, api.HoldInDoubt: catalog.ErrHoldInDoubt} {
		if !cause.In(fmt.Errorf("a call failed: %w", Explain(answer))) {
			t.Errorf("%q is not found in %q", cause, answer)
		}
		for _, other := range []error{
			nil,
			errors.New(string(cause)),
			api.Errorf(api.InvalidArgument, "the label %q is too long", cause),
			fmt.Errorf("volume %s: %w", cause, Explain(schema.ErrStopping)),
		} {
			if cause.In(other) {
				t.Errorf("%q is found in %q", cause, other)
			}
		}
	}
}
