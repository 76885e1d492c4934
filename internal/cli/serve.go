package cli

import (
	"log/slog"
	"os"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/base/heap"
	"github.com/tidemark/tidemark/internal/base/ram"
	"github.com/tidemark/tidemark/internal/base/threads"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/node"
)

func init() {
	var path string
	var jsonLogs, insecure bool
	cmd := &cobra.Command{
		Use:     "serve --config FILE",
		Short:   "Run one node of a cluster",
		Long:    "Run one node until it gets SIGINT or SIGTERM. docs/reference/configuration.md describes the file.",
		Example: "  tidemark serve --config /etc/tidemark/node.toml",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			outliveLogReader()
			c, err := loadConfig(path)
			if err != nil {
				return err
			}
			if !insecure {
				if err := c.CheckExposure(); err != nil {
					return err
				}
			}
			// The heap is small, and would be collected many times a second.
			budget := engine.DivideMemory(ram.Room(), c.CacheMiB, c.RowsMiB)
			if c.Engine == config.EnginePostgres {
				budget.Heap += budget.Cache // its cache is on the heap
			}
			if os.Getenv("GOGC") == "" && os.Getenv("GOMEMLIMIT") == "" {
				heap.PreferHugePages(budget.Heap)
				go heap.Keep(cmd.Context(), budget.Heap)
			}
			go threads.Keep(cmd.Context())
			var logs slog.Handler = slog.NewTextHandler(os.Stderr, nil)
			if jsonLogs {
				logs = slog.NewJSONHandler(jsonEscaper{os.Stderr}, nil)
			}
			slog.SetDefault(slog.New(logs)) // for libraries
			return node.Run(cmd.Context(), c, slog.Default())
		},
	}
	cmd.Flags().StringVar(&path, "config", config.DefaultPath, "the node's configuration `file`")
	cmd.Flags().BoolVar(&jsonLogs, "json", false, "log JSON, one object on each line")
	// This saves issuing credentials, and the 2.6% to 2.8% of the nodes' CPU that TLS and its checks took in two
	// profiles (journal/security.md, which does not cover the flag itself). It is off because the node then obeys
	// anybody. Use it only on a network on which you trust everybody with all the data.
	cmd.Flags().BoolVar(&insecure, "insecure", false, "listen beyond loopback with no credential, so that whoever reaches the port can delete everything")
	root.AddCommand(cmd)
}
