package test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
)

func popularTemplate(w *world) {
	template := w.publish("", 3)
	var children []saved
	byShard := map[int]saved{}
	for range 80 {
		child := w.publish(template.Head, 1)
		children, byShard[shardOf(child.Id)] = append(children, child), child
	}
	if len(byShard) != len(w.topology().Leaders) {
		w.Fatalf("80 children are on only %d shards", len(byShard))
	}

	// In the end one hold, on another shard, is all that keeps the template.
	far := byShard[(shardOf(template.Id)+1)%len(byShard)]
	grandchild := w.publish(far.Head, 2)
	hold := w.pin(grandchild.Id)
	if len(hold.Chain()) != 6 {
		w.Fatalf("the chain through a link is %v", hold.Chain())
	}
	w.delete(template)
	for _, child := range children {
		w.restore(child)
	}
	w.delete(append(children, grandchild)...)
	for _, child := range children {
		if child.Id != far.Id {
			w.waitUntilGone(child.layers...)
		}
	}
	w.waitForMarks()
	w.check(readAll(w.ctx, hold))
	w.check(hold.Release(w.ctx))
	w.waitUntilEmpty()
}

func fenceOnEveryShard(w *world) {
	snapshots := w.publishOnEveryShard()
	dead := w.register(w.Name(), "crashed")
	var holds []*client.Hold
	for _, s := range snapshots {
		hold, err := dead.Pin(w.ctx, s.Id)
		w.check(err)
		holds = append(holds, hold)
	}
	bystander := w.pin(snapshots[0].Id)

	w.check(w.sdk.Fence(w.ctx, dead.ID(), "test"))
	for _, s := range snapshots {
		_, err := dead.Pin(w.ctx, s.Id)
		w.wantError(err, api.HolderFenced)
		_, err = dead.AddLayers(w.ctx, s.Head, randomLayers(1)...)
		w.wantError(err, api.HolderFenced)
		_, err = w.sdk.Raw().Publish(w.ctx, &api.PublishRequest{Token: token(), Holder: dead.ID(), Head: s.Head})
		w.wantError(err, api.HolderFenced)
	}
	w.check(w.sdk.Fence(w.ctx, dead.ID(), "again"))
	eventually(w, "its holds are released", func() bool { return len(w.holds(dead)) == 0 })
	for _, hold := range holds {
		_, err := w.sdk.OpenHold(w.ctx, hold.ID())
		w.wantError(err, client.ErrReleased)
	}

	// The same boot stays fenced, and the host's other life is untouched.
	if again := w.register(w.Name(), "crashed"); again.ID() != dead.ID() {
		w.Fatalf("the fenced boot came back as %s", again.ID())
	}
	for holder, err := range w.sdk.Holders(w.ctx, w.Name()) {
		if err != nil || holder.Fenced != (holder.Id == dead.ID()) {
			w.Fatalf("listed %v, %v", holder, err)
		}
	}
	w.delete(snapshots...)
	for i, s := range snapshots[1:] {
		w.waitUntilGone(s.layers...)
		w.wantError(readAll(w.ctx, holds[i+1]), client.ErrReleased) // its URLs worked until now
	}
	w.check(errors.Join(readAll(w.ctx, bystander), bystander.Release(w.ctx)))
}

func paging(w *world) {
	var snapshots, holds []string
	holders := []string{w.host.ID()}
	for _, root := range w.publishOnEveryShard() {
		for i, s := range []saved{root, w.publish(root.Head, 1), w.publish(root.Head, 1)} {
			snapshots, holds = append(snapshots, s.Id), append(holds, w.pin(s.Id).ID())
			holders = append(holders, w.register(w.Name(), fmt.Sprint(root.Id, i)).ID())
		}
	}
	rpc := w.sdk.Raw()
	for _, size := range []int32{0, 1, 2, 3, 5, 1000} {
		wantPages(w, size, snapshots, func(page string) ([]*api.Snapshot, string, error) {
			resp, err := rpc.ListSnapshots(w.ctx, &api.ListSnapshotsRequest{Namespace: w.namespace(), PageSize: size, PageToken: page})
			return resp.GetSnapshots(), resp.GetNextPageToken(), err
		})
		wantPages(w, size, holds, func(page string) ([]*api.Hold, string, error) {
			resp, err := rpc.ListHolds(w.ctx, &api.ListHoldsRequest{Holder: w.host.ID(), PageSize: size, PageToken: page})
			return resp.GetHolds(), resp.GetNextPageToken(), err
		})
		wantPages(w, size, holders, func(page string) ([]*api.Holder, string, error) {
			resp, err := rpc.ListHolders(w.ctx, &api.ListHoldersRequest{Host: w.Name(), PageSize: size, PageToken: page})
			return resp.GetHolders(), resp.GetNextPageToken(), err
		})
	}
}

func wantPages[T interface{ GetId() string }](w *world, size int32, want []string, fetch func(page string) ([]T, string, error)) {
	w.Helper()
	var got []string
	for page := ""; ; {
		items, next, err := fetch(page)
		w.check(err)
		if size > 0 && len(items) > int(size) {
			w.Fatalf("a page of size %d has %d items", size, len(items))
		}
		for _, item := range items {
			got = append(got, item.GetId())
		}
		page = next
		if page == "" {
			break
		}
	}
	slices.Sort(got)
	if !slices.Equal(got, slices.Sorted(slices.Values(want))) {
		w.Fatalf("pages of size %d listed %v, want %v", size, got, want)
	}
}

// abandonedRequests gives up on grants at random moments of their way.
func abandonedRequests(w *world) {
	s := w.publish("", 1)
	sdk, err := client.New(client.Config{Nodes: w.cluster.File().URLs()})
	w.check(err)
	host := sdk.Host(w.host.ID())
	errs := make([]error, 200)
	var wg sync.WaitGroup
	for i := range errs {
		wg.Go(func() {
			ctx, cancel := context.WithTimeout(w.ctx, 50*time.Microsecond<<rand.N(12))
			defer cancel()
			var held interface{ Release(context.Context) error }
			if i%2 == 0 {
				held, errs[i] = host.Pin(ctx, s.Id)
			} else {
				held, errs[i] = host.AddLayers(ctx, s.Head, randomLayers(1)...)
			}
			if errs[i] == nil {
				errs[i] = held.Release(ctx)
			}
		})
		time.Sleep(time.Millisecond)
	}
	wg.Wait()
	w.wantError(errors.Join(errs...), api.Unavailable) // or nothing was abandoned
	w.check(sdk.Close(w.ctx))
	if left := w.holds(w.host); len(left) > 0 {
		w.Fatalf("these holds leaked: %v", left)
	}
	w.delete(s)
	w.waitUntilGone(s.layers...)
}
