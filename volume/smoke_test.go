package volume_test

import (
	"bytes"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/volume"
	"github.com/tidemark/tidemark/volume/cache"
)

func TestACheckpointCanBeOpened(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	ctx := t.Context()
	cluster := localtest.Start(t, local.Options{Nodes: 1})
	sdk, err := client.New(client.Config{Nodes: cluster.File().URLs()})
	must(err)
	host, err := sdk.Register(ctx, "host", "boot")
	must(err)
	c, err := cache.Open(t.TempDir(), cache.Options{})
	must(err)
	defer c.Close()
	options := volume.Options{Dir: t.TempDir(), Host: host, Cache: c}
	m, err := volume.NewManager(ctx, options)
	must(err)
	v, err := m.Create(ctx, "a", map[string]int64{"memory": 1 << 20}, volume.OpenOptions{Memory: "memory"})
	must(err)
	want := make([]byte, 1<<20)
	for i := range 70 {
		copy(want[i*5000:], "hello")
		_, err = v.File("memory").WriteAt(ctx, []byte("hello"), int64(i*5000))
		must(err)
		if i%20 == 3 {
			must(m.Close())
			m, err = volume.NewManager(ctx, options)
			must(err)
			v = m.Volume("a")
		}
		checkpoint, err := v.Freeze()
		must(err)
		_, err = checkpoint.Publish(ctx, volume.PublishOptions{})
		must(err)
	}
	fork, err := m.Open(ctx, "b", v.Status().Snapshot, volume.OpenOptions{Memory: "memory"})
	must(err)
	got := make([]byte, len(want))
	_, err = fork.Mapped().ReadAt(ctx, got, 0)
	must(err)
	if !bytes.Equal(got, want) {
		t.Error("the fork has other bytes")
	}
	must(v.Close(ctx))
	must(fork.Close(ctx))
	for hold, err := range host.Holds(ctx) {
		t.Error("a hold is left", hold, err)
	}
	must(m.Close())
}
