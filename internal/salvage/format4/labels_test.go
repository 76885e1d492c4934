package format4

import (
	"context"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/internal/salvage/scratch"
)

var head = ids.Layer{Serial: 1}

// newImporter returns one that has copied the layer head already.
func newImporter(t *testing.T, notes *[]string) (context.Context, *importer) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	t.Cleanup(cancel)
	sdk, err := client.New(client.Config{Nodes: localtest.Start(t, local.Options{Nodes: 1, Shards: 1}).File().URLs()})
	check(err)
	t.Cleanup(func() { sdk.Close(ctx) })
	host, err := sdk.Register(ctx, "host", "boot")
	check(err)
	draft, err := host.AddLayers(ctx, "", client.Bytes("disk", []byte("data")))
	check(err)
	_, err = draft.Publish(ctx, "", nil)
	check(err)
	space, err := scratch.Open(filepath.Join(t.TempDir(), "rows"), func(error) {})
	check(err)
	t.Cleanup(func() { space.Close() })
	i := importer{Options: Options{Host: host, Note: func(text string) { *notes = append(*notes, text) }}, source: source{rows: space.NewTable()}}
	i.rows.Put(layerKey(tableCopied, head), []byte(draft.Head()))
	return ctx, &i
}

func importLabelled(t *testing.T, labels map[string]string) (copied *api.Snapshot, notes []string, err error) {
	ctx, i := newImporter(t, &notes)
	old := oldSnapshot{id: ids.Snapshot{Serial: 2}, head: head, created: uint64(time.Now().Add(-time.Hour).UnixMilli()), namespace: "default", labels: labels}
	copied, err = i.publish(ctx, old, []oldLayer{{id: head}})
	return copied, notes, err
}

func TestASnapshotWithTheMostLabelsIsImported(t *testing.T) {
	labels := map[string]string{}
	for i := range 32 {
		labels[fmt.Sprint("k", i)] = "v"
	}
	if _, _, err := importLabelled(t, labels); err != nil {
		t.Errorf("the import got %v", err)
	}
}

func TestAnImportReplacesNoLabelInSilence(t *testing.T) {
	const value = "registry.example/python:3.12"
	copied, notes, err := importLabelled(t, map[string]string{originLabel: value})
	if err != nil {
		t.Fatal(err)
	}
	if len(notes) == 0 && !slices.Contains(slices.Collect(maps.Values(copied.Labels)), value) {
		t.Errorf("the copy has the labels %v", copied.Labels)
	}
}
