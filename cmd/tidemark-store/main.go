// Command tidemark-store serves one S3 bucket from a directory. "tidemark store" runs it.
//
// It is a program of its own because its S3 gateway links clients of Kafka, LDAP and Vault, which
// do not belong in a program that runs as root on every host.
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/tidemark/tidemark/internal/store/localstore"
)

func main() {
	path := flag.String("config", "", `the configuration file; "tidemark store --help" describes it`)
	flag.Parse()
	if *path == "" || flag.NArg() > 0 {
		flag.Usage()
		os.Exit(2)
	}
	// The store must outlive the program that reads its output.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := localstore.Main(ctx, *path)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "tidemark-store:", err)
		os.Exit(1)
	}
}
