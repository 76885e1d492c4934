package shard

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
)

// Callers give up requests and holds because of these causes, so only the shard's own answer may count as one.
func TestACauseComesOnlyFromTheShardsAnswer(t *testing.T) {
	for _, c := range causes {
		cause, answer := c.cause, c.err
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

// Programs of protocol 1 know no typed causes, and look for these words.
func TestTheWordsThatProtocol1LooksForStay(t *testing.T) {
	for answer, words := range map[error]string{
		schema.ErrFutureToken:  "the token is from the future",
		catalog.ErrHoldInDoubt: "the shard has gone back in time and has no such hold",
		schema.UnknownSnapshot: "no such snapshot",
		schema.UnknownHolder:   "this repository does not know that holder; it was never issued, or was lost in a restore or a forced start; call RegisterHost",
	} {
		if !strings.Contains(answer.Error(), words) {
			t.Errorf("%q no longer says %q", answer, words)
		}
	}
}
