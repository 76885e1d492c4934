// Package background measures retention, listings and the store's bill on real processes:
//
//	go test ./lab/background -bench . -benchtime 1x -timeout 1h
package background

import (
	"context"
	"flag"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/lab/bench/memstore"
)

var otherProgram = flag.String("program", "", "a tidemark-lab to measure in place of this tree's")

func check(b *testing.B, err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

// startStore serves a bucket from memory, so that the store takes little of the processors.
func startStore(b *testing.B, delay time.Duration) config.Store {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(b, err)
	settings := config.LocalStore{Dir: b.TempDir(), Bucket: "bucket", AccessKey: "key", SecretKey: "secret"}
	ctx, stop := context.WithCancel(context.Background())
	ended := make(chan error)
	go func() { ended <- memstore.Serve(ctx, listener, settings, memstore.Settings{Delay: delay}) }()
	b.Cleanup(func() {
		stop()
		check(b, <-ended)
	})
	return config.Store{URL: "http://" + listener.Addr().String(), Bucket: settings.Bucket, AccessKey: settings.AccessKey, SecretKey: settings.SecretKey}
}

type cluster struct {
	*local.Cluster
	sdk     *client.Client
	program string
}

func startCluster(b *testing.B, o local.Options, bucket config.Store, configure func(*config.Node)) cluster {
	c := cluster{program: *otherProgram}
	if c.program == "" {
		c.program = localtest.LabBinary(b)
	}
	o.NodeBinary = func(config.Node) string { return c.program }
	o.Configure = func(_ int, n *config.Node) {
		n.Stores = []config.Store{bucket}
		configure(n)
	}
	c.Cluster = localtest.Start(b, o)
	var err error
	c.sdk, err = client.New(client.Config{Nodes: c.File().URLs(), Credential: c.Admin()})
	check(b, err)
	b.Cleanup(func() { check(b, c.sdk.Close(context.Background())) })
	return c
}

// cpu returns the processor time that the nodes have used. Unlike a rate, it says something on a busy machine too.
func (c cluster) cpu(b *testing.B) (used time.Duration) {
	const userField, tick = 13, 10 * time.Millisecond
	for _, node := range c.Nodes() {
		stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", node.PID()))
		check(b, err)
		for _, field := range strings.Fields(string(stat))[userField : userField+2] {
			ticks, err := strconv.Atoi(field)
			check(b, err)
			used += time.Duration(ticks) * tick
		}
	}
	return used
}

// received returns how many bytes the nodes have read, from sockets or files.
func (c cluster) received(b *testing.B) (bytes int64) {
	for _, node := range c.Nodes() {
		counters, err := os.ReadFile(fmt.Sprintf("/proc/%d/io", node.PID()))
		check(b, err)
		var read int64
		_, err = fmt.Sscanf(string(counters), "rchar: %d", &read)
		check(b, err)
		bytes += read
	}
	return bytes
}

var nodeProfile = flag.String("node-profile", "", "a file for the first node's CPU profile")

// profile starts a profile of two seconds, if one is wanted, and returns a function that waits for it.
func (c cluster) profile(b *testing.B) (wait func()) {
	if *nodeProfile == "" {
		return func() {}
	}
	curl := exec.Command("curl", "-sfo", *nodeProfile, c.Nodes()[0].URL+"/debug/pprof/profile?seconds=2")
	check(b, curl.Start())
	return func() { check(b, curl.Wait()) }
}

func each(b *testing.B, n, atOnce int, do func(ctx context.Context, i int) error) {
	group, ctx := errgroup.WithContext(b.Context())
	group.SetLimit(atOnce)
	for i := range n {
		group.Go(func() error { return do(ctx, i) })
	}
	check(b, group.Wait())
}
