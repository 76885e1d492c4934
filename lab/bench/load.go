package bench

import (
	"bytes"
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"math/rand/v2"
	"sort"
	"strconv"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/lab/bench/forest"
	"github.com/tidemark/tidemark/lab/bench/worker"
)

const (
	// The description of the forest is stored in the repository itself, as the only layer of a
	// snapshot in this namespace. So any machine that can reach the cluster can generate load.
	manifestNamespace = "bench-manifest"

	callsAtOnce = 128
	treesAtOnce = 512
)

// Load loads a catalog for later runs.
func Load(ctx context.Context, o Options) error {
	if o.ClusterFile == "" && o.Local.Dir == "" {
		return errors.New("say where to load it, with --cluster or --dir")
	}
	o.StartAt = time.Now() // The parts of a load wait for each other, so they need no common start.
	if err := o.validate(); err != nil {
		return err
	}
	t, err := openTarget(ctx, o)
	if err != nil {
		return err
	}
	f, err := t.readManifest(ctx)
	switch {
	case err != nil, f != nil:
	case t.Part > 1:
		err = t.helpToLoad(ctx)
	default:
		_, err = t.loadCatalog(ctx)
	}
	return errors.Join(err, t.close())
}

// catalog returns the forest that the cluster has, after loading it if need be,
// and how far in its order earlier runs have deleted snapshots.
func (t *target) catalog(ctx context.Context) (f *forest.Forest, frontier int, err error) {
	f, err = t.readManifest(ctx)
	switch {
	case err != nil:
		return nil, 0, err
	case f != nil:
		t.say("found a catalog of %d layers", f.RealLayers()+f.FillerLayers())
		frontier, err = t.findFrontier(ctx, f)
		return f, frontier, err
	case t.Parts > 1:
		return nil, 0, errors.New("the cluster has no catalog; run tidemark-lab bench load first")
	}
	f, err = t.loadCatalog(ctx)
	return f, 0, err
}

func (t *target) loadCatalog(ctx context.Context) (*forest.Forest, error) {
	layers := cmp.Or(t.Layers, DefaultLayers)
	f := forest.Plan(rand.Uint64(), layers, min(layers, t.WorkingSet))
	f.Encrypted = t.Workload.Grants
	t.say("loading %d real layers and %d of filler, with the seed %d", f.RealLayers(), f.FillerLayers(), f.Seed)
	if err := t.load(ctx, f); err != nil {
		return nil, err
	}
	return f, t.writeForest(ctx, f, manifestNamespace, map[string]string{"layers": strconv.Itoa(layers)})
}

func (t *target) load(ctx context.Context, f *forest.Forest) error {
	began := time.Now()
	rootCtx, cancel := context.WithTimeout(ctx, adminTimeout)
	defer cancel()
	root, _, err := publish(rootCtx, t.host, "", worker.FreshLayers(1), worker.Namespace, nil)
	if err != nil {
		return fmt.Errorf("publishing the common root: %w", err)
	}
	f.Root = root[0]

	// The working set is loaded first. It takes many small calls, and each of them would otherwise
	// wait behind the large calls that load synthetic rows.
	err = worker.Each(ctx, len(f.Real), treesAtOnce, func(ctx context.Context, i int) error { return t.loadTree(ctx, f, i) })
	if err != nil {
		return fmt.Errorf("loading the working set: %w", err)
	}
	t.say("the working set is in after %.0f s", time.Since(began).Seconds())
	if err := t.loadAllFiller(ctx, f); err != nil {
		return err
	}
	t.say("the filler is in after %.0f s", time.Since(began).Seconds())
	return nil
}

// nameHottest gives the most popular template the name by which workers pin it.
func (t *target) nameHottest(ctx context.Context, f *forest.Forest) error {
	ctx, cancel := context.WithTimeout(ctx, adminTimeout)
	defer cancel()
	_, err := t.client.SetName(ctx, worker.HotName, f.ID(f.Template(0)).String())
	return err
}

// loader returns one of the holders that load. A root goes to its holder's home
// shard, so one holder would not do.
func (t *target) loader(ctx context.Context, i int) (*client.Host, error) {
	return t.client.Register(ctx, "bench-loader-"+strconv.Itoa(i%callsAtOnce), t.host.ID())
}

// loadTree grows one tree of the working set, as a host would.
func (t *target) loadTree(ctx context.Context, f *forest.Forest, i int) error {
	host, err := t.loader(ctx, i)
	if err != nil {
		return err
	}
	tree := &f.Real[i]
	shape := f.Shape(i)
	for n, c := range shape {
		parent := ""
		if c.Parent >= 0 {
			parent = tree.Layers[shape[c.Parent].Head()].ID.String()
		} else if f.UnderRoot(i) {
			parent = f.Root.ID.String()
		}
		layers, snapshot, err := publish(ctx, host, parent, worker.LayersFor(f, c.Layers), worker.Namespace, nil)
		if err != nil {
			return err
		}
		copy(tree.Layers[c.First:], layers)
		tree.Snapshots[n] = snapshot
	}
	return nil
}

// publish makes a snapshot of new layers on a parent, and keeps no hold.
func publish(
	ctx context.Context, host *client.Host, parent string, sources []client.Source, namespace string, labels map[string]string,
) (layers []forest.Layer, id ids.Snapshot, err error) {
	draft, err := host.AddLayersIn(ctx, namespace, parent, sources...)
	if err != nil {
		return nil, id, err
	}
	defer func() { err = errors.Join(err, draft.Release(ctx)) }()
	layers, err = worker.CheckDraft(draft)
	if err != nil {
		return nil, id, err
	}
	snapshot, err := draft.Publish(ctx, namespace, labels)
	if err != nil {
		return nil, id, err
	}
	id, err = ids.ParseSnapshot(snapshot.Id)
	return layers, id, err
}

func (t *target) writeForest(ctx context.Context, f *forest.Forest, namespace string, labels map[string]string) error {
	var data bytes.Buffer
	if err := gob.NewEncoder(&data).Encode(f); err != nil {
		return err
	}
	// The cluster may still be busy with the synthetic rows for a long time. If this write failed,
	// the whole load would be wasted.
	ctx, cancel := context.WithTimeout(ctx, 30*adminTimeout)
	defer cancel()
	source := client.Bytes(forest.RealKind, data.Bytes())
	_, _, err := publish(ctx, t.host, "", []client.Source{source}, namespace, labels)
	return err
}

func (t *target) readForest(ctx context.Context, snapshot string) (*forest.Forest, error) {
	hold, err := t.host.Pin(ctx, snapshot)
	if err != nil {
		return nil, err
	}
	data, err := hold.Read(ctx, 0)
	err = errors.Join(err, hold.Release(ctx))
	if err != nil {
		return nil, err
	}
	f := new(forest.Forest)
	return f, gob.NewDecoder(bytes.NewReader(data)).Decode(f)
}

// readManifest returns nil if the cluster has none.
func (t *target) readManifest(ctx context.Context) (*forest.Forest, error) {
	ctx, cancel := context.WithTimeout(ctx, adminTimeout)
	defer cancel()
	for snapshot, err := range t.client.Snapshots(ctx, manifestNamespace) {
		if err != nil {
			return nil, err
		}
		if has := snapshot.Labels["layers"]; t.Layers != 0 && has != strconv.Itoa(t.Layers) {
			return nil, fmt.Errorf("the cluster was loaded with --layers %s; say so too, or use a fresh cluster", has)
		}
		return t.readForest(ctx, snapshot.Id)
	}
	return nil, nil
}

// frontierBlock is the step in which runs use up the forest's order.
const frontierBlock = 1024

// findFrontier returns the start of the first block of the order in which every
// snapshot is still there. A run deletes from the front, and its workers take
// turns within a block, so none after that block has been touched.
func (t *target) findFrontier(ctx context.Context, f *forest.Forest) (frontier int, failure error) {
	order := f.Order()
	block := sort.Search((f.Snapshots()+frontierBlock-1)/frontierBlock, func(block int) bool {
		first := block * frontierBlock
		err := worker.Each(ctx, min(frontierBlock, f.Snapshots()-first), callsAtOnce, func(ctx context.Context, i int) error {
			_, _, err := t.client.Snapshot(ctx, f.ID(order.At(first+i)).String())
			return err
		})
		if err != nil && !errors.Is(err, api.SnapshotDeleted) && !errors.Is(err, api.NotFound) {
			failure = err
		}
		return err == nil || failure != nil
	})
	return block * frontierBlock, failure
}
