// Package cli has the commands of the tidemark program. A command has a file
// here, which a few small subcommands share.
package cli

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/base/startheap"
	"github.com/tidemark/tidemark/internal/base/version"
)

// root is the top command. Each command's file adds itself in an init.
var root = &cobra.Command{
	Use:           "tidemark",
	Short:         "A snapshot repository for microVM sandboxes that reclaims storage while users keep working",
	Version:       version.String(),
	SilenceUsage:  true,
	SilenceErrors: true,
}

// Main runs the command that the arguments name, and exits.
func Main() {
	startheap.Release()
	arrangeHelp()
	checkFlagValues(root)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	cmd, err := root.ExecuteContextC(ctx)
	if err != nil && ctx.Err() != nil {
		err = fmt.Errorf("interrupted: %w", err)
	}
	stop()
	os.Exit(reportExit(cmd, err))
}

// outliveLogReader keeps a daemon running when the program that reads its output ends. By default,
// Go ends a process that writes to a closed pipe on standard output or standard error.
func outliveLogReader() {
	// Unlike signal.Ignore, this does not pass on to the programs that the daemon runs.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
}
