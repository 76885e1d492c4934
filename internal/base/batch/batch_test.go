package batch

import (
	"context"
	"testing"
	"time"
)

func TestAHurryRemembersEveryAttemptToWait(t *testing.T) {
	for name, wait := range map[string]func(context.Context){
		"on the context": func(ctx context.Context) { <-ctx.Done() },
		"on a child": func(ctx context.Context) {
			child, cancel := context.WithTimeout(ctx, time.Hour)
			defer cancel()
			<-child.Done()
		},
		"announced": func(ctx context.Context) { WouldWait(ctx) },
	} {
		var hurry Hurry
		if hurry.Err() != nil {
			t.Fatal("a new Hurry is cancelled")
		}
		wait(&hurry)
		if hurry.Err() == nil {
			t.Errorf("a wait %s went unnoticed", name)
		}
	}
	if WouldWait(t.Context()) {
		t.Error("an ordinary context may not wait")
	}
}
