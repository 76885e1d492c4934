package sandbox

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/catalogtest"
	"github.com/tidemark/tidemark/internal/catalog/registry"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

type rows map[string][]byte

func (r rows) Put(key, value []byte)        { r[string(key)] = append([]byte{}, value...) }
func (r rows) Delete(key []byte)            { delete(r, string(key)) }
func (r rows) Uncommitted(_, _ []byte) bool { return false }

func (r rows) Get(key []byte) ([]byte, bool, error) {
	value, found := r[string(key)]
	return value, found, nil
}

func (r rows) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	for _, key := range slices.Sorted(maps.Keys(r)) {
		if key >= string(from) && key < string(to) && !visit([]byte(key), r[key]) {
			break
		}
	}
	return nil
}

const now, window = 1_000_000, 1000

// newAnchor returns shard 0 as the only anchor, and a name that moves once there are two shards.
func newAnchor(t *testing.T) (*catalog.Tx, ids.SandboxName) {
	stored := rows{}
	state, err := schema.Load(stored)
	if err != nil {
		t.Fatal(err)
	}
	tx := catalog.NewTx(stored, &state, schema.Env{Now: now, Window: window})
	catalogtest.Own(tx)
	registry.Found(tx, "secret", 1)
	for i := 0; ; i++ {
		if name := (ids.SandboxName{Namespace: "acme", Own: fmt.Sprint(i)}); name.Anchor(2) == 1 {
			return tx, name
		}
	}
}

func request(at int64) catalog.Request { return catalog.Request{Token: ids.TokenAt(at, 0, 1)} }

func createAt(tx *catalog.Tx, name ids.SandboxName, at int64) (schema.Sandbox, error) {
	return Create(tx, Creation{Request: request(at), Name: name, Anchors: 1}, catalog.LinkAnswer{})
}

func want(t *testing.T, what string, got, wanted error) {
	t.Helper()
	if !errors.Is(got, wanted) {
		t.Fatalf("%s: got %v, want %v", what, got, wanted)
	}
}

// Stored sandboxes are found by this hash.
func TestTheHashNeverChanges(t *testing.T) {
	var got []ids.Shard
	for _, shards := range []int{1, 4, 18, 180, ids.MaxShards} {
		got = append(got, ids.SandboxName{Namespace: "acme", Own: "box"}.Anchor(shards))
	}
	if wanted := []ids.Shard{0, 0, 17, 94, 1984}; !slices.Equal(got, wanted) {
		t.Errorf("got %v, want %v", got, wanted)
	}
}

func TestNamesSpreadEvenlyAndMoveOnlyToNewShards(t *testing.T) {
	const shards, each = 8, 1000
	var counts [shards]int
	for i := range shards * each {
		name := ids.SandboxName{Namespace: "acme", Own: fmt.Sprint(i)}
		before, after := name.Anchor(shards), name.Anchor(shards+3)
		if after != before && after < shards {
			t.Fatalf("%v moves from shard %d to %d", name, before, after)
		}
		counts[before]++
	}
	if slices.Max(counts[:]) > each*11/10 {
		t.Errorf("the shards have %v", counts)
	}
}

func TestAPointerStaysWhileACreationCouldStillRun(t *testing.T) {
	tx, name := newAnchor(t)
	registry.LearnShards(tx, 2)
	for _, at := range []int64{now, now + 10, now + 5} {
		_, err := createAt(tx, name, at)
		want(t, "a creation", err, Elsewhere{Shard: 1})
	}
	for _, c := range []struct {
		own, theirs int64
		found       error
	}{{now + 10, now + 11, Elsewhere{Shard: 1}}, {now + 11, now + 10, Elsewhere{Shard: 1}}, {now + 11, now + 11, schema.UnknownSandbox}} {
		tx.State.Horizon = c.own
		DropPointer(tx, name, 1, c.theirs)
		_, err := Find(&tx.View, name, nil)
		want(t, "the pointer", err, c.found)
	}
}

func TestACreationThatTheAnchorHasRunIsNeverRunElsewhere(t *testing.T) {
	tx, name := newAnchor(t)
	box, err := createAt(tx, name, now)
	want(t, "the creation", err, nil)
	registry.LearnShards(tx, 2)
	tx.Stay = catalog.DefaultStay
	box, err = Delete(tx, Change{Request: request(now + 1), Sandbox: box.ID}, Expected{Generation: box.Generation}, 0, false)
	want(t, "the deletion", err, nil)
	if IsVacant(&tx.View, name) {
		t.Fatal("the trash: its name is vacant")
	}
	purge(tx, box)

	_, err = createAt(tx, name, now+2)
	want(t, "another creation", err, Elsewhere{Shard: 1})
	_, err = createAt(tx, name, now)
	want(t, "a retry", err, nil)
	tx.State.Horizon = now + 1
	tx.ExpireTokens(10)
	_, err = createAt(tx, name, now)
	want(t, "an old retry", err, Elsewhere{Shard: 1, OnlyRetry: true})
}

func TestANewSandboxGoesOnlyToAShardInUse(t *testing.T) {
	tx, name := newAnchor(t)
	registry.LearnShards(tx, 60)
	tx.Env.ShardsInUse = 2
	_, err := createAt(tx, name, now)
	want(t, "a creation", err, Elsewhere{Shard: 1})

	tx.Env.ShardsInUse = 1 // A node has left, but the first creation may have been run.
	_, err = createAt(tx, name, now+1)
	want(t, "another creation", err, Elsewhere{Shard: 1})
}
