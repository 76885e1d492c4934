// Demo starts a cluster, runs the main job on it through the Go SDK where one
// can watch, checks what it shows, and cleans up. Run it with `make demo`.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/local"
)

func main() {
	binary := flag.String("tidemark", "bin/tidemark", "the tidemark program")
	pace := flag.Duration("pace", time.Second, "the pause before each scene")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx, *binary, *pace, os.Stdout)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "The demo failed:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context, binary string, pace time.Duration, out io.Writer) (err error) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Minute)
	defer cancel()
	dir, err := os.MkdirTemp("", "tidemark-demo-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)

	fmt.Fprintf(out, "Starting an S3 store and %d nodes with %d shards, each a process of its own.\n", local.DefaultNodes, local.DefaultShards)
	fmt.Fprintln(out, "Lines that begin with \"bucket\" show each layer: ■ is in the bucket, and · has been deleted.")
	cluster, err := local.Start(ctx, local.Options{Binary: binary, Dir: dir})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Close()) }()
	sdk, err := client.New(client.Config{Nodes: cluster.File().URLs()})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, sdk.Close(ctx)) }()

	d := &demo{out: out, cluster: cluster, sdk: sdk}
	for i, scene := range scenes {
		time.Sleep(pace)
		fmt.Fprintf(out, "\n%d. %s\n", i+1, scene.title)
		if err := scene.play(d, ctx); err != nil {
			return err
		}
	}
	fmt.Fprintln(out, "\nNothing was deleted early, and nothing is left. To keep a cluster: bin/tidemark up --dir DIR")
	return nil
}
