package test

import (
	"fmt"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

func aRackIsFencedWholeOrNotAtAll(w *world) {
	roots := w.publishOnEveryShard()
	running, die := w.keepAlive("rack-1")
	rack := []*client.Host{running, w.register("rack-1/cli", "boot"), w.register("rack-2", "first"), w.register("rack-2", "second")}
	bystander := w.register("rack-20", "boot")
	for _, host := range append(rack, bystander) {
		for _, s := range roots {
			_, err := host.Pin(w.ctx, s.Id)
			w.check(err)
		}
	}
	fence := func(code int, args ...string) string {
		return w.cli(code, append([]string{"fence", "--reason", "no power", "--yes"}, args...)...)
	}
	w.wantText(fence(1, "--hosts", "rack-2", "rack-3"), `no host is called "rack-3"`)
	w.wantText(fence(4, "--hosts", "rack-1", "rack-2"), "holder_alive", running.ID(), `"rack-1"`)
	for _, host := range rack {
		w.expect(len(w.holds(host)) == len(roots), "a refused command to end holds")
	}

	die()
	printed := fence(0, "--hosts", "rack-1", "rack-2")
	for _, host := range rack {
		w.wantText(printed, "fenced "+host.ID())
		for _, s := range roots {
			_, err := host.Pin(w.ctx, s.Id)
			w.wantError(err, api.HolderFenced)
		}
		eventually(w, "the holds have ended", func() bool { return len(w.holds(host)) == 0 })
	}
	fence(0, "--hosts", "rack-1", "rack-2")
	w.expect(len(w.holds(bystander)) == len(roots), "a bystander to lose holds")

	stolen, _ := w.keepAlive("rack-stolen")
	printed = fence(0, "--even-if-alive", stolen.ID(), bystander.ID())
	w.expect(strings.Count(printed, "fenced ") == 2 && w.holder("rack-stolen").Fenced, printed)
}

// BenchmarkFencingAFleet times the fences of 2,000 hosts on three nodes with 180 shards. Run it with -benchtime 3x.
func BenchmarkFencingAFleet(b *testing.B) {
	const hosts = 2000
	ctx := b.Context()
	cluster := localtest.Start(b, local.Options{Nodes: 3, Shards: 180})
	sdk, err := client.New(client.Config{Nodes: cluster.File().URLs()})
	if err != nil {
		b.Fatal(err)
	}
	forEachHost := func(call func(int) error) error {
		var calls errgroup.Group
		for i := range hosts {
			calls.Go(func() error { return call(i) })
		}
		return calls.Wait()
	}
	holders := make([]string, hosts)
	register := func(i int) error {
		reply, err := sdk.Raw().RegisterHost(ctx, &api.RegisterHostRequest{Host: fmt.Sprint("host-", i), BootId: token()})
		holders[i] = reply.GetHolder()
		return err
	}
	measure := func(name string, fence func() error) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				if err := forEachHost(register); err != nil {
					b.Fatal(err)
				}
				b.StartTimer()
				if err := fence(); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
	measure("OnlyOneOfThem", func() error { return sdk.Fence(ctx, holders[0], "a benchmark") })
	measure("OneCall", func() error { return sdk.FenceAll(ctx, holders, "a benchmark") })
	measure("ACallForEach", func() error {
		return forEachHost(func(i int) error { return sdk.Fence(ctx, holders[i], "a benchmark") })
	})
}
