package test

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/lab/knownbug"
)

// A squash changes no file, so the files of a snapshot from before a backup should outlast it and a restore.
func TestARestoreKeepsWhatWasSquashedSinceTheBackup(t *testing.T) {
	t.Parallel()
	bug := knownbug.Open(t, "squash-after-backup")
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 1, Configure: func(_ int, c *config.Node) {
		c.CacheMiB = 32
		c.Testing.RecordEvery = time.Second // a restored cluster waits for three of these
	}}))
	original := w.pushText("", "data")
	_, chain, err := w.sdk.Snapshot(w.ctx, original.Id)
	w.check(err)
	backup := w.cli(0, "backup", "take")
	squashed, err := w.copyOf(original, nil)
	w.check(err)
	w.check(w.sdk.Replace(w.ctx, original.Id, squashed.Id))
	eventually(w, "the original's layer is deleted", func() bool { return !w.stored(chain[0]) })

	w.restoreFrom(backup)
	_ = w.command(localtest.Binary(t), "fsck").Run() // it waits for the recovery, and fails since it finds later objects
	for _, id := range []string{original.Id, squashed.Id} {
		s, _, err := w.sdk.Snapshot(w.ctx, id)
		if err == nil && !s.Missing {
			return
		}
	}
	bug.Fatalf("neither the snapshot nor its copy can be restored")
}
