package task

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"
)

func TestAStepThatPanicsIsRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		steps := 0
		Run(ctx, slog.New(slog.DiscardHandler), []Task{{Name: "a test", Step: func(context.Context) (time.Duration, error) {
			steps++
			if steps == 1 {
				panic("a bug")
			}
			stop()
			return 0, nil
		}}})
		stop()
	})
}
