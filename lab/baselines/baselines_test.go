package main

import (
	"context"
	"errors"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/lab/baselines/containerd"
)

// The benchmark checks every answer, and watches garbage go.
func TestPlainPassesTheBenchmarksChecks(t *testing.T) {
	o := options{tidemark: filepath.Join(t.TempDir(), "tidemark"), stores: 2, scratch: t.TempDir(), connections: 16,
		bench: strings.Fields("--layers 20000 --working-set 500 --holders 20 --holds 100 --rate 100 --warmup 5s --duration 10s")}
	if output, err := exec.Command("go", "build", "-C", "../..", "-o", o.tidemark, "./lab/tidemark-lab").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	s, err := o.runCluster(t.Context(), "plain")
	if err != nil || s.Requests == 0 || s.Reclaim == 0 || s.Reclaim >= 60 {
		t.Fatalf("%+v, %v", s, err)
	}
}

func TestContainerdReclaims(t *testing.T) {
	if r, err := containerd.Measure(t.Context(), t.TempDir(), 1000); err != nil || len(r.Took) == 0 || r.IdleP99 == 0 {
		t.Fatalf("%+v, %v", r, err)
	}
}

func TestContainerdStopsWhenInterrupted(t *testing.T) {
	ctx, interrupt := context.WithCancel(t.Context())
	interrupt()
	dir := t.TempDir()
	_, err := containerd.Measure(ctx, dir, 1000)
	if blobs, _ := filepath.Glob(dir + "/blobs/*/*"); !errors.Is(err, context.Canceled) || len(blobs) > 1 {
		t.Fatalf("got %v, after loading %d blobs", err, len(blobs))
	}
}
