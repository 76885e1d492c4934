package localstore

import (
	"context"
	"runtime/debug"

	"github.com/tidemark/tidemark/internal/config"
)

// Main serves the bucket that a configuration file describes, as the only job of this process.
func Main(ctx context.Context, configPath string) error {
	settings, err := config.LoadLocalStore(configPath)
	if err != nil {
		return err
	}
	// The heap is small and each request makes much garbage.
	debug.SetGCPercent(800)
	return Serve(ctx, settings)
}
