package volume_test

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/volume"
)

// A node is a snapshot of a search, which keeps them all.
type node struct {
	snapshot *api.Snapshot
	files    files
	depth    int
	layers   []volume.LayerStatus
}

// stepBytes is what each node adds. Eight steps are enough for a checkpoint to take the place of their layer.
const stepBytes = 9 * block

func searchRoot(t *testing.T, h *host, steps int) node {
	size := (steps + 1) * stepBytes
	v := create(t, h, "root", map[string]int64{"disk": int64(size)})
	defer func() { must(t, v.Close(h.ctx())) }()
	return node{snapshot: publish(t, h, v), files: files{"disk": make([]byte, size)}}
}

// fork opens a node, writes the place of a step, and saves that once.
func (n node) fork(t *testing.T, h *host, name string, step int, o volume.PublishOptions) node {
	v := open(t, h, name, n.snapshot)
	child := node{files: n.files.written("disk", noise(stepBytes), step*stepBytes)}
	write(t, v, "disk", child.files["disk"][step*stepBytes:][:stepBytes], int64(step*stepBytes))
	checkpoint, err := v.Freeze()
	must(t, err)
	child.snapshot, err = checkpoint.Publish(h.ctx(), o)
	must(t, err)
	v.AwaitMerge()
	expect(t, v, child.files)
	child.depth, child.layers = v.Status().Depth, v.Status().Layers
	must(t, v.Close(h.ctx()))
	return child
}

// descend forks a node's forks until one has so many layers.
func (n node) descend(t *testing.T, h *host, depth int) node {
	for n.depth < depth {
		n = n.fork(t, h, "trunk", n.depth, volume.PublishOptions{Last: true})
	}
	return n
}

// forkAll forks each node at the same time.
func forkAll(t *testing.T, h *host, parents []node, step int, o volume.PublishOptions) []node {
	children := make([]node, len(parents))
	var forking sync.WaitGroup
	for i, parent := range parents {
		forking.Go(func() { children[i] = parent.fork(t, h, fmt.Sprint("fork", i), step, o) })
	}
	forking.Wait()
	return children
}

func TestForksShareTheMergeOfTheirAncestors(t *testing.T) {
	t.Parallel()
	r := startRepository(t, 1, 2)
	leaving := volume.PublishOptions{Last: true}
	for name, test := range map[string]func(*testing.T, *host, node){
		"SiblingsAndCousins": func(t *testing.T, h *host, trunk node) {
			uncles := forkAll(t, h, []node{trunk, trunk}, 39, leaving)
			before := h.uploaded.Load()
			children := forkAll(t, h, slices.Repeat(uncles, 4), 40, leaving)
			children = forkAll(t, h, children, 41, leaving)
			// Each uncle has a copy of its last eight layers, and each fork may have one of its parent's last.
			if steps := (h.uploaded.Load() - before) / stepBytes; steps > 32+2*8+3*8+8 {
				t.Errorf("16 forks have uploaded the bytes of %d steps", steps)
			}
			for _, child := range children {
				if child.depth > 10 {
					t.Errorf("a fork has %d layers", child.depth)
				}
			}
			expectSnapshot(t, r, children[0].snapshot, children[0].files)
			expectSnapshot(t, r, children[1].snapshot, children[1].files)
			h.awaitClean()
		},
		"NotAcrossNamespaces": func(t *testing.T, h *host, trunk node) {
			crowded := trunk.descend(t, h, 40)
			var merged []string
			for _, namespace := range []string{"one", "other"} {
				child := crowded.forkUntilMerged(t, h, volume.PublishOptions{Namespace: namespace})
				merged = append(merged, child.layers[child.depth-3].ID)
			}
			if merged[0] == merged[1] {
				t.Errorf("both namespaces use the layer %s", merged[0])
			}
		},
		"ARewriteKeepsAllOfTheCopy": func(t *testing.T, h *host, trunk node) {
			crowded := trunk.descend(t, h, 40)
			crowded.forkUntilMerged(t, h, leaving)
			v := open(t, h, "rewriter", crowded.snapshot)
			want := crowded.files.written("disk", noise(8*stepBytes), 32*stepBytes)
			write(t, v, "disk", want["disk"][32*stepBytes:][:8*stepBytes], 32*stepBytes)
			before := h.uploaded.Load()
			snapshot := publish(t, h, v)
			if steps := (h.uploaded.Load() - before) / stepBytes; steps > 9 {
				t.Errorf("a checkpoint of 8 steps has uploaded %d", steps)
			}
			expectSnapshot(t, r, snapshot, want)
		},
		"ALaterVisitFindsTheCopy": func(t *testing.T, h *host, trunk node) {
			crowded := trunk.descend(t, h, 40)
			first := crowded.forkUntilMerged(t, h, leaving)
			h.awaitClean()
			second := crowded.forkUntilMerged(t, h, leaving)
			if a, b := first.layers[first.depth-2].ID, second.layers[second.depth-2].ID; a != b {
				t.Errorf("the forks lie on the layers %s and %s", a, b)
			}
			expectSnapshot(t, r, second.snapshot, second.files)
			h.awaitClean()
		},
		"ADeletedCopyIsMadeAgain": func(t *testing.T, h *host, trunk node) {
			crowded := trunk.descend(t, h, 40)
			first := crowded.forkUntilMerged(t, h, leaving)
			must(t, r.sdk.DeleteSnapshot(t.Context(), first.snapshot.Id))
			h.awaitClean()
			awaitDeleted(t, h, first.layers[first.depth-3].ID)
			second := crowded.forkUntilMerged(t, h, leaving)
			expectSnapshot(t, r, second.snapshot, second.files)
		},
		"ACopyThatWasTakenAwayIsMadeAgain": func(t *testing.T, h *host, trunk node) {
			crowded := trunk.descend(t, h, 40)
			first := crowded.forkUntilMerged(t, h, leaving)
			must(t, r.sdk.DeleteSnapshot(t.Context(), first.snapshot.Id))
			for hold, err := range r.sdk.Host(h.holder).Holds(t.Context()) {
				must(t, err)
				_, err = r.sdk.Raw().Release(t.Context(), &api.ReleaseRequest{Hold: hold.Id})
				must(t, err)
			}
			awaitDeleted(t, h, first.layers[first.depth-3].ID)
			second := crowded.forkUntilMerged(t, h, leaving)
			expectSnapshot(t, r, second.snapshot, second.files)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := newHost(t, r)
			h.options = volume.WithPatience(h.options)
			h.restart()
			test(t, h, searchRoot(t, h, 42).descend(t, h, 39))
		})
	}
}

func awaitDeleted(t *testing.T, h *host, layer string) {
	eventually(t, func() error {
		if stateOf(t, h, layer) != api.LayerState_LAYER_STATE_DELETED {
			return errors.New("the copy is still there")
		}
		return nil
	})
}

// forkUntilMerged returns a fork of a crowded node that lies on the shared copy. One that finds the copy gone does without.
func (n node) forkUntilMerged(t *testing.T, h *host, o volume.PublishOptions) node {
	for range 3 {
		if child := n.fork(t, h, "fork", 41, o); child.depth < n.depth {
			return child
		}
	}
	t.Fatal("no fork has used a merge")
	return node{}
}
