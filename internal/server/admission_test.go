package server

import (
	"context"
	"testing"

	"github.com/tidemark/tidemark/api"
)

func TestAShardThatIsFullOfPublishesAdmitsAPin(t *testing.T) {
	c := calls{Router: &Router{}}
	c.local[0].Store(&Local{})
	// hang starts a call that lasts until the test ends, unless it is refused.
	hang := func(kind class) error {
		outcome := make(chan error, 2)
		call := via(func(_ *Local, ctx context.Context, req *struct{}) (*struct{}, error) {
			outcome <- nil
			<-ctx.Done()
			return req, nil
		}, nil)
		go func() {
			_, err := call.on(&origin{Context: t.Context(), class: kind}, c, 0, &struct{}{})
			outcome <- err
		}()
		return <-outcome
	}
	var refusal error
	for i := 0; i <= maxStoreCalls && refusal == nil; i++ {
		refusal = hang(needsStore)
	}
	if api.ReasonOf(refusal) != api.Overloaded {
		t.Fatalf("the last publish got %v", refusal)
	}
	if err := hang(catalogOnly); err != nil {
		t.Fatalf("the pin was refused: %v", err)
	}
}
