// Vm checkpoints a real virtual machine into a cluster with the tidemark
// program, forks it on another host, and checks every claim that it prints.
// QEMU emulates the processor, so it needs no KVM. Run it with `make demo-vm`.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/local"
)

func main() {
	d := &demo{}
	flag.StringVar(&d.binary, "tidemark", "bin/tidemark", "the tidemark program")
	flag.StringVar(&d.guest, "guest", ".tools/guest", "the directory that guest/build.sh filled")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	ctx, cancel := context.WithTimeout(ctx, 15*time.Minute)
	err := d.run(ctx)
	cancel()
	stop()
	if err != nil {
		for _, p := range d.processes {
			fmt.Fprintln(os.Stderr, p.lastWords())
		}
		fmt.Fprintln(os.Stderr, "The demo failed:", err)
		os.Exit(1)
	}
	fmt.Println("\nBoth forks went on from where the checkpoint stopped, and nothing is left.")
}

func (d *demo) run(ctx context.Context) (err error) {
	for _, path := range []*string{&d.binary, &d.guest} {
		if *path, err = filepath.Abs(*path); err != nil {
			return err
		}
	}
	if d.dir, err = os.MkdirTemp("", "tidemark-vm-"); err != nil {
		return err
	}
	defer os.RemoveAll(d.dir)

	d.cluster, err = local.Start(ctx, local.Options{Binary: d.binary, Dir: filepath.Join(d.dir, "cluster"), Front: d.meter.Front})
	defer d.meter.Close()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, d.cluster.Close()) }()
	if d.sdk, err = client.New(client.Config{Nodes: d.cluster.File().URLs()}); err != nil {
		return err
	}
	defer func() {
		for _, p := range d.processes {
			p.end(os.Kill)
		}
		err = errors.Join(err, d.sdk.Close(ctx))
	}()

	for i, scene := range scenes {
		fmt.Printf("\n%d. %s\n", i+1, scene.title)
		if err := scene.play(d, ctx); err != nil {
			return err
		}
	}
	return nil
}
