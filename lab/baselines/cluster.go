package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime/debug"

	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/clusterfile"
	"github.com/tidemark/tidemark/internal/store/s3"
	"github.com/tidemark/tidemark/lab/baselines/plain"
	"github.com/tidemark/tidemark/lab/bench/worker"
)

// runCluster measures an engine or the plain design. The catalog is on the
// disk. The objects are in memory, because on one disk the stores' syncs would
// be most of what any catalog waits for.
func (o options) runCluster(ctx context.Context, system string) (summary, error) {
	dir, err := os.MkdirTemp("", "tidemark-peer-")
	if err != nil {
		return summary{}, err
	}
	defer os.RemoveAll(dir)
	for i := range o.stores {
		objects, err := os.MkdirTemp(o.scratch, "tidemark-peer-")
		defer os.RemoveAll(objects)
		err = errors.Join(err, os.Symlink(objects, filepath.Join(dir, fmt.Sprint("store", i+1))))
		if err != nil {
			return summary{}, err
		}
	}
	shape := local.Options{Binary: o.tidemark, Dir: dir, Engine: system, Stores: o.stores, Shards: o.shards,
		Configure: func(_ int, c *config.Node) { // as lab/bench/README.md asks
			c.Testing.Filler = true
			c.Collector.TokenWindow = worker.Standard().TokenWindow
			c.Collector.MarkRest = 0
			c.CacheMiB = 4096 // so that the rows fit, as they do in PostgreSQL's buffers
		}}
	if system == "plain" {
		shape.Engine = config.EnginePostgres
		shape.StoresOnly = true
	}
	cluster, err := local.Start(ctx, shape)
	if err != nil {
		return summary{}, err
	}
	defer cluster.Close()
	if system == "plain" {
		return o.runPlain(ctx, cluster)
	}
	return o.runBench(ctx, cluster.Path())
}

// runPlain serves the plain design from this process, on the same stores and
// the same three PostgreSQL servers that the engine gets.
func (o options) runPlain(ctx context.Context, cluster *local.Cluster) (summary, error) {
	defer debug.SetGCPercent(debug.SetGCPercent(800)) // its heap is tiny, and would be collected all the time
	buckets, err := s3.OpenAll(cluster.Buckets())
	if err != nil {
		return summary{}, err
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return summary{}, err
	}
	defer listener.Close()
	file := cluster.File()
	path := cluster.Path() + ".plain"
	file.Nodes = []clusterfile.Node{{URL: "http://" + listener.Addr().String()}}
	if err := file.Save(path); err != nil {
		return summary{}, err
	}
	server, err := plain.Create(ctx, file.Nodes[0].URL, cluster.DatabaseURL(cluster.Databases()[0]), o.connections, buckets)
	if err != nil {
		return summary{}, err
	}
	defer server.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel() // the collector must let go of its connections first
	go http.Serve(listener, server.Handler())
	go server.Collect(ctx)
	return o.runBench(ctx, path)
}
