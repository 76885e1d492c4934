package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/local"
)

func (d *demo) deleteAndKillNode(ctx context.Context) error {
	running, err := d.sdk.Sandbox(ctx, box)
	if err != nil {
		return err
	}
	err = d.show(ctx, "sandbox", "delete", box, "--now", "--take-over", fmt.Sprint(running.Generation))
	if err != nil {
		return err
	}
	image := d.snapshots[0].id
	err = d.show(ctx, append([]string{"rm", "--now", "--yes", image}, forks...)...)
	if err != nil {
		return err
	}
	_, err = d.attached.host.Pin(ctx, d.attached.snapshot.id)
	if !errors.Is(err, api.SnapshotDeleted) {
		return fmt.Errorf("a pin of a deleted snapshot got %v", err)
	}
	holds, err := d.attached.holds(ctx)
	if err != nil || len(holds) != 1 {
		return errors.Join(err, fmt.Errorf("the host should have the hold of attach and no other, and has %v", holds))
	}
	shard, _ := ids.ShardOf(holds[0].Id)
	victim, err := d.leader(ctx, int(shard))
	if err != nil {
		return err
	}
	say("$ kill -9 %d # %s, which leads the shard of that hold", victim.PID(), victim.Name)
	victim.Kill()

	last := d.latest()
	err = d.untilBucket(ctx, slices.Concat(d.resumed.chain, d.attached.snapshot.chain), func(layers []string) bool {
		return !slices.Contains(layers, last.chain[len(last.chain)-1].Id)
	})
	if err == nil {
		say("The fork's checkpoint is collected, and every layer that a VM needs is still in the bucket.")
	}
	return err
}

func (d *demo) verifyAndStop(ctx context.Context) error {
	digest, err := d.vm.Ask("check")
	if err != nil {
		return err
	}
	say("The VM on the volume finds nothing wrong: %s.", digest)
	say("$ tidemark volume close vm --discard")
	err = d.host.CloseVolumes(ctx)
	if err != nil {
		return err
	}
	held := d.attached.snapshot
	err = d.untilBucket(ctx, held.chain, func(layers []string) bool { return len(layers) == len(held.chain) })
	if err != nil {
		return err
	}
	say("The bucket has just the %d layers that attach holds (%s).", len(held.chain), size(held.bytes()))

	before := d.Store.Counts()
	digest, err = d.attached.vm.Ask("check")
	if err != nil {
		return err
	}
	fetched := d.Store.Counts().Since(before).Downloaded
	say("The VM on the attached disk finds nothing wrong: %s. It read %s from those layers.", digest, size(fetched))
	// A quarter of the guest's data is noise, which does not compress.
	if fetched < dataMiB<<20/4 {
		return errors.New("that is too little to be its files")
	}
	err = d.attached.stop(ctx)
	if err != nil {
		return err
	}
	err = d.untilBucket(ctx, nil, func(layers []string) bool { return len(layers) == 0 })
	if err == nil {
		say("After Ctrl-C, attach has released its hold, and the bucket has no layer.")
	}
	return err
}

func (d *demo) leader(ctx context.Context, shard int) (leader *local.Process, err error) {
	err = until(ctx, "the shard has a leader", func() (bool, error) {
		topology, err := d.sdk.Raw().GetTopology(ctx, &api.GetTopologyRequest{})
		for _, node := range d.Cluster.Nodes() {
			if err == nil && node.URL == topology.Leaders[shard] {
				leader = node
			}
		}
		return leader != nil, err
	})
	return leader, err
}

// untilBucket waits until the IDs of the bucket's layers meet a condition, and
// fails if a held layer is gone. It looks at the store's disk, and so trusts no node.
func (d *demo) untilBucket(ctx context.Context, held []*api.Layer, done func(layers []string) bool) error {
	store := d.Cluster.File().Store
	bucket := os.DirFS(filepath.Join(store.Dir, store.Bucket))
	return until(ctx, "the garbage is gone", func() (bool, error) {
		var keys, layers []string
		err := fs.WalkDir(bucket, "layers", func(key string, entry fs.DirEntry, err error) error {
			if errors.Is(err, fs.ErrNotExist) { // the store removes directories as they empty
				return nil
			}
			if err == nil && !entry.IsDir() {
				// A big layer has more objects, under several prefixes. Their names are its ID and a suffix.
				id, _, _ := strings.Cut(entry.Name(), ".")
				keys, layers = append(keys, key), append(layers, id)
			}
			return err
		})
		for _, layer := range held {
			if !slices.Contains(keys, layer.Key) {
				return false, errors.Join(err, fmt.Errorf("layer %s is held, and is not in the bucket", layer.Id))
			}
		}
		slices.Sort(layers)
		return done(slices.Compact(layers)), err
	})
}
