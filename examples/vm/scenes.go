package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/storetap"
)

var scenes = []struct {
	title string
	play  func(*demo, context.Context) error
}{
	{"Host 1 boots a microVM. Its guest counts in memory, and writes each count to its disk.", (*demo).boot},
	{"It is checkpointed four times as it runs, and then killed.", (*demo).checkpointAndKill},
	{"Host 2 forks checkpoint 3 twice. Fork a gets a whole copy of the disk, and fork b attaches it.", (*demo).fork},
	{"While the forks run, the user deletes every snapshot, and a catalog node is killed.", (*demo).deleteAndKillNode},
	{"Each fork counts on, and reads its whole disk.", (*demo).verifyForks},
	{"The forks stop, and tidemark attach gets Ctrl-C.", (*demo).stop},
}

const (
	checkpoints = 4
	forked      = 3 // not the last, so that the collector has work while the forks run
)

type demo struct {
	binary, guest, dir string

	cluster   *local.Cluster
	meter     storetap.Tap
	sdk       *client.Client
	processes []*process

	host        *client.Host // the one on which commands run now
	source      *vm
	checkpoints []checkpoint
	forks       []*vm
	attach      *process
}

type checkpoint struct {
	id      string
	chain   []*api.Layer
	console []byte
}

func say(format string, args ...any) { fmt.Printf("   "+format+"\n", args...) }

func size(bytes int64) string { return humanize.IBytes(uint64(bytes)) }

// tidemark shows a command line, and returns the command, as the current host would run it.
func (d *demo) tidemark(ctx context.Context, dir string, args ...string) *exec.Cmd {
	say("$ tidemark %s", strings.Join(args, " "))
	cmd := command(ctx, dir, d.binary, args...)
	cmd.Env = append(os.Environ(), "TIDEMARK_CLUSTER="+d.cluster.Path(), "TIDEMARK_HOLDER="+d.host.ID(),
		"TIDEMARK_STATE="+filepath.Join(d.dir, d.host.ID()))
	return cmd
}

func (d *demo) boot(ctx context.Context) (err error) {
	if d.host, err = d.sdk.Register(ctx, "host-1", "boot-1"); err != nil {
		return err
	}
	dir := filepath.Join(d.dir, "source")
	if err := errors.Join(os.Mkdir(dir, 0o700), os.WriteFile(filepath.Join(dir, "disk"), newDisk(), 0o600)); err != nil {
		return err
	}
	if d.source, err = d.startVM(ctx, "the source", dir, "format=raw,file=disk"); err != nil {
		return err
	}
	l, err := d.source.countOn(ctx)
	if err == nil {
		say("it is at count %d, and has made up the secret %s", l.count, l.secret)
	}
	return err
}

func (d *demo) checkpointAndKill(ctx context.Context) error {
	for range checkpoints {
		if err := d.checkpoint(ctx); err != nil {
			return err
		}
		if _, err := d.source.countOn(ctx); err != nil {
			return err
		}
	}
	d.source.end(os.Kill)
	say("kill -9 %d (QEMU), and its files are removed", d.source.cmd.Process.Pid)
	return os.RemoveAll(d.source.dir)
}

func (d *demo) checkpoint(ctx context.Context) (err error) {
	if err := d.source.pause(ctx); err != nil {
		return err
	}
	var c, parent checkpoint
	if c.console, err = d.source.console(); err != nil {
		return err
	}
	args := []string{"push"}
	if n := len(d.checkpoints); n > 0 {
		parent = d.checkpoints[n-1]
		args = append(args, "--parent", parent.id)
	}
	for _, name := range checkpointFiles {
		args = append(args, name+"="+name)
	}
	if c.id, err = output(d.tidemark(ctx, d.source.dir, args...)); err != nil {
		return err
	}
	if _, c.chain, err = d.sdk.Snapshot(ctx, c.id); err != nil {
		return err
	}
	l, err := replay(c.console)
	if err != nil {
		return err
	}
	d.checkpoints = append(d.checkpoints, c)
	added := bytesOf(c.chain) - bytesOf(parent.chain)
	say("checkpoint %d, at count %d, is %s and adds %s", len(d.checkpoints), l.count, c.id, size(added))
	if parent.id != "" && added >= bytesOf(d.checkpoints[0].chain)/2 {
		return errors.New("that is far more than the blocks that changed")
	}
	return d.source.resume()
}

func bytesOf(layers []*api.Layer) (n int64) {
	for _, l := range layers {
		n += l.Spec.Size
	}
	return n
}

func (d *demo) fork(ctx context.Context) (err error) {
	if d.host, err = d.sdk.Register(ctx, "host-2", "boot-1"); err != nil {
		return err
	}
	id := d.checkpoints[forked-1].id
	if _, err := output(d.tidemark(ctx, d.dir, "restore", id, "a")); err != nil {
		return err
	}
	if err := d.resumeFork(ctx, "a", "format=raw,file=disk"); err != nil {
		return err
	}

	if _, err := output(d.tidemark(ctx, d.dir, "restore", id, "b", "state", "memory")); err != nil {
		return err
	}
	before := d.meter.Downloaded()
	if err := d.attachDisk(ctx, id, filepath.Join(d.dir, "b")); err != nil {
		return err
	}
	if err := d.resumeFork(ctx, "b", "format=qcow2,file=overlay"); err != nil {
		return err
	}
	fetched := d.meter.Downloaded() - before
	say("it runs after fetching %s for its %s disk", size(fetched), size(2*halfBlocks*blockSize))
	if fetched > halfBlocks*blockSize/8 {
		return errors.New("that is not lazy")
	}
	return nil
}

// attachDisk makes an overlay that takes the guest's writes, and reads the rest over NBD.
func (d *demo) attachDisk(ctx context.Context, id, dir string) (err error) {
	if d.attach, err = d.start(d.tidemark(ctx, dir, "attach", id, "disk", "--socket", "nbd"), filepath.Join(dir, "attached")); err != nil {
		return err
	}
	var uri string
	err = d.attach.until(ctx, "attach has printed its URI", func() (whole bool, err error) {
		out, err := os.ReadFile(d.attach.stdout)
		uri, _, whole = strings.Cut(string(out), "\n")
		return whole, err
	})
	if err == nil {
		_, err = output(command(ctx, dir, "qemu-img", "create", "-f", "qcow2", "-F", "raw", "-b", uri, "overlay"))
	}
	return err
}

func (d *demo) resumeFork(ctx context.Context, name, drive string) error {
	v, err := d.startVM(ctx, "fork "+name, filepath.Join(d.dir, name), drive, "-incoming", "defer", "-S")
	if err != nil {
		return err
	}
	d.forks, v.past = append(d.forks, v), d.checkpoints[forked-1].console
	before, err := v.life()
	if err := errors.Join(err, v.load(ctx), v.resume()); err != nil {
		return err
	}
	// From here on the two forks write different bytes.
	now, err := v.rename(ctx, name)
	if err == nil {
		say("%s goes on from count %d to %d, and knows the secret %s", v.name, before.count, now.count, now.secret)
	}
	return err
}

func (d *demo) deleteAndKillNode(ctx context.Context) error {
	args := []string{"snapshot", "delete", "--yes"}
	for _, c := range d.checkpoints {
		args = append(args, c.id)
	}
	if _, err := output(d.tidemark(ctx, d.dir, args...)); err != nil {
		return err
	}
	held := d.checkpoints[forked-1]
	if _, err := d.host.Pin(ctx, held.id); !errors.Is(err, api.SnapshotDeleted) {
		return fmt.Errorf("a pin of a deleted snapshot got %v", err)
	}
	holds, err := d.holds(ctx)
	if err != nil || len(holds) != 1 {
		return errors.Join(err, fmt.Errorf("host 2 should have the hold of attach and no other, and has %v", holds))
	}
	shard, _ := ids.ShardOf(holds[0].Id)
	victim, err := d.leader(ctx, int(shard))
	if err != nil {
		return err
	}
	victim.Kill()
	say("kill -9 %d (%s, which led the shard of fork b's hold)", victim.PID(), victim.Name)
	if err := d.untilBucketHas(ctx, held.chain); err != nil {
		return err
	}
	say("checkpoint %d is collected; the bucket has just the %d layers that are held (%s)", checkpoints, len(held.chain), size(bytesOf(held.chain)))
	return nil
}

func (d *demo) leader(ctx context.Context, shard int) (leader *local.Process, err error) {
	err = until(ctx, "the shard has a leader", func() (bool, error) {
		topology, err := d.sdk.Raw().GetTopology(ctx, &api.GetTopologyRequest{})
		for _, node := range d.cluster.Nodes() {
			if err == nil && node.URL == topology.Leaders[shard] {
				leader = node
			}
		}
		return leader != nil, err
	})
	return leader, err
}

func (d *demo) holds(ctx context.Context) (holds []*api.Hold, err error) {
	for hold, err := range d.host.Holds(ctx) {
		if err != nil {
			return nil, err
		}
		holds = append(holds, hold)
	}
	return holds, nil
}

// untilBucketHas waits until the bucket has these layers and no others. It
// looks at the store's disk, and so trusts no node.
func (d *demo) untilBucketHas(ctx context.Context, layers []*api.Layer) error {
	store := d.cluster.File().Store
	bucket := os.DirFS(filepath.Join(store.Dir, store.Bucket))
	return until(ctx, "the garbage is gone", func() (bool, error) {
		var keys []string
		err := fs.WalkDir(bucket, "layers", func(key string, entry fs.DirEntry, err error) error {
			if errors.Is(err, fs.ErrNotExist) { // the store removes directories as they empty
				return nil
			} else if err == nil && !entry.IsDir() {
				keys = append(keys, key)
			}
			return err
		})
		for _, l := range layers {
			if !slices.Contains(keys, l.Key) {
				return false, errors.Join(err, fmt.Errorf("layer %s is held, and is not in the bucket", l.Id))
			}
		}
		return len(keys) == len(layers), err
	})
}

func (d *demo) verifyForks(ctx context.Context) error {
	before := d.meter.Downloaded()
	for _, v := range d.forks {
		if _, err := v.countOn(ctx); err != nil {
			return err
		}
		l, err := v.readWholeDisk(ctx)
		if err != nil {
			return err
		}
		say("%s is at count %d with none skipped or repeated, and its disk's SHA-256 is right: %.12s…", v.name, l.count, l.checksums[0])
	}
	fetched := d.meter.Downloaded() - before
	say("for that, %s came from the layers of the deleted snapshot", size(fetched))
	if fetched < halfBlocks*blockSize*7/8 {
		return errors.New("that is too little to be fork b's disk")
	}
	return nil
}

func (d *demo) stop(ctx context.Context) error {
	for _, v := range d.forks {
		v.end(os.Kill)
	}
	if state := d.attach.end(os.Interrupt); !state.Success() {
		return fmt.Errorf("attach ended with %v", state)
	}
	if holds, err := d.holds(ctx); err != nil || len(holds) > 0 {
		return errors.Join(err, fmt.Errorf("host 2 should have no hold, and has %v", holds))
	}
	if err := d.untilBucketHas(ctx, nil); err != nil {
		return err
	}
	say("its hold is released, and the bucket has no layer")
	return nil
}
