package test

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/files"
)

func TestASandboxIsCopiedAfterItsSourceIsDeleted(t *testing.T) {
	t.Parallel()
	w, to := enter(t, startCluster(t, 1, 2, time.Hour)), enter(t, startCluster(t, 1, 1, time.Hour))
	source := w.cli(0, "push", "--namespace", "acme", "disk="+w.file([]byte("work")))
	w.cli(0, "sandbox", "create", "acme/box", source)
	w.cli(0, "rm", "--yes", "--now", source)
	copied, err := files.Copy(w.ctx, w.host, to.host, "acme/box", files.CopyOptions{})
	w.check(err)
	w.expect(copied.Snapshot.Namespace == "acme", copied)
	w.expect(w.cli(0, "copy", "acme/box", "--to-cluster", to.cluster.Path()) == copied.Snapshot.Id, "a repeat to make another snapshot")
	dir := w.TempDir()
	to.cli(0, "restore", copied.Snapshot.Id, dir)
	to.wantDir(dir, map[string][]byte{"disk": []byte("work")})
}
