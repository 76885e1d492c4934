package auth

import (
	"context"
	"testing"

	"github.com/tidemark/tidemark/api"
)

// A panickingBucket has one API key, and panics when its record is read.
type panickingBucket struct{ Bucket }

func (panickingBucket) APIKeys(context.Context) ([]string, error) { return []string{"key-1"}, nil }

func (panickingBucket) ReadAPIKey(context.Context, string) ([]byte, error) { panic("a bug") }

// The records are read side by side, where the call's own recovery does not reach.
func TestAPanicWhileListingKeysFailsOnlyThatCall(t *testing.T) {
	g := &Guard{bucket: panickingBucket{}}
	_, err := g.ListApiKeys(t.Context(), &api.ListApiKeysRequest{})
	if api.ReasonOf(err) != api.Unavailable {
		t.Errorf("the call got %v", err)
	}
}
