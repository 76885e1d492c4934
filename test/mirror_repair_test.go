package test

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/mirror"
	"github.com/tidemark/tidemark/internal/mirror/page"
)

// The mirror's own store loses a layer, cuts one short, and loses its pages. The next base mends all three.
func TestAMirrorRepairsItsOwnStore(t *testing.T) {
	t.Parallel()
	w := startFirstSite(t, local.Options{Nodes: 1, Shards: 1})
	m := withMirror(w, local.Options{Nodes: 1}, 0)
	lost, short := w.publish("", 1), w.publish("", 1)
	m.startMirror()
	m.awaitWhole()
	w.check(os.Remove(m.mirroredPath(lost.layers[0].Key)))
	w.check(os.Truncate(m.mirroredPath(short.layers[0].Key), 5))
	w.wantText(m.onSecondSite(1, "drill", "--read"), lost.layers[0].Id, short.layers[0].Id)
	pages, _ := filepath.Glob(m.mirroredPath("tidemark/*/mirror/pages/*/*"))
	for _, path := range pages {
		w.check(os.Remove(path))
	}

	w.cli(0, "backup", "take")
	eventually(w, "the mirror has the lost layer again", func() bool { return m.isMirrored(lost.layers[0]) })
	m.awaitWhole()
	w.wantText(m.onSecondSite(0, "drill", "--read"), " 2 layers")
}

// The promotion has only the pages that it needs with the shortcuts, and must neither lose a save nor undo a deletion.
func TestAMirrorIsPromotedThroughItsShortcuts(t *testing.T) {
	t.Parallel()
	w := startFirstSite(t, local.Options{Nodes: 1, Shards: 1})
	m := withMirror(w, local.Options{Nodes: 1}, 0)
	m.settings.Every = 100 * time.Millisecond
	ctx, cancel := context.WithCancel(w.ctx)
	defer cancel()
	ended := make(chan error, 1)
	process := &mirror.Process{Config: m.settings, Cluster: w.sdk.Raw(), Log: slog.New(slog.DiscardHandler), ShortcutPages: 3}
	go func() { ended <- process.Run(ctx) }()
	var all []saved
	for n := range 10 {
		m.awaitWhole()
		all = append(all, w.publish("", 1))
		if n%2 == 1 {
			w.delete(all[n/2])
		}
	}
	m.awaitWhole()
	cancel()
	w.check(<-ended)

	paths, _ := filepath.Glob(m.mirroredPath("tidemark/*/mirror/pages/*/*.after*"))
	removed := 0
	for _, path := range paths {
		after, through, _ := page.ParseLogName(path)
		isWider := func(other string) bool {
			otherAfter, otherThrough, _ := page.ParseLogName(other)
			return otherAfter <= after && through < otherThrough
		}
		if slices.ContainsFunc(paths, isWider) {
			w.check(os.Remove(path))
			removed++
		}
	}
	w.expect(removed > 0, paths)
	m.destroyFirstSite()
	second, _ := m.promote()
	for _, s := range all[:5] {
		second.cli(3, "restore", s.Id, t.TempDir())
	}
	for _, s := range all[5:] {
		second.restore(s)
	}
}
