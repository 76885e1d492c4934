// Command tidemark-lab is the product with the tools that measure and break it.
// It adds the commands bench and torture, and its nodes accept the [testing]
// settings. It is never packaged.
package main

import (
	"context"
	"log"
	"os"
	"path/filepath"

	"github.com/tidemark/tidemark/internal/cli"
	"github.com/tidemark/tidemark/internal/store/localstore"
	"github.com/tidemark/tidemark/lab/bench/memstore"
	"github.com/tidemark/tidemark/lab/torture/failingsync"
)

func main() {
	if len(os.Args) >= 4 && os.Args[2] == "--config" { // that is how a local cluster starts its processes
		if err := failingsync.Obey(os.Args[3]); err != nil {
			log.Fatal(err)
		}
	}
	cli.LabMain(serveStore, benchCommand(), tortureCommand())
}

// serveStore runs the sort of store that the cluster's directory asks for.
func serveStore(ctx context.Context, configPath string) error {
	if memstore.IsChosen(filepath.Dir(configPath)) {
		return memstore.Main(ctx, configPath)
	}
	return localstore.Main(ctx, configPath)
}
