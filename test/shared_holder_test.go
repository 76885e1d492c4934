package test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
)

// After a rollback of both catalog and bucket, a holder's number can be issued again. Its new holder's fence would
// end the holds of the old one, so shard 0 must know the old one before it gets any (P2).
func TestAHolderThatARollbackHasLostIsRecalledBeforeItHolds(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 1, 2, time.Hour))
	snapshot := w.publishOnEveryShard()[1]
	node := w.cluster.Nodes()[0]
	store := w.cluster.Stores()[0]
	whileOff := func(do func(dir string)) {
		node.Stop()
		store.Stop()
		do(filepath.Clean(node.Dir))
		do(filepath.Clean(store.Dir))
		w.restart(store)
		w.restart(node)
	}
	rollBack := func(dir string) {
		w.check(errors.Join(os.RemoveAll(dir), exec.Command("cp", "-a", dir+".backup", dir).Run()))
	}
	numberOf := func(holder string) uint32 {
		id, err := ids.ParseHolder(holder)
		w.check(err)
		return id.Number
	}

	// Numbers begin at random, so roll back until they begin below the lost one.
	whileOff(func(dir string) { w.check(exec.Command("cp", "-a", dir, dir+".backup").Run()) })
	lost := w.register("host-0", "first").ID()
	for i := 1; ; i++ {
		whileOff(rollBack)
		last := w.register(fmt.Sprint("host-", i), "first").ID()
		if numberOf(last) < numberOf(lost) {
			break
		}
		lost = last
	}
	_, err := w.sdk.Raw().Pin(w.ctx, &api.PinRequest{Token: token(), Holder: lost, Target: &api.PinRequest_Snapshot{Snapshot: snapshot.Id}})
	w.check(err)
	listed, err := w.sdk.Raw().ListHolders(w.ctx, &api.ListHoldersRequest{})
	w.check(err)
	w.expect(slices.ContainsFunc(listed.Holders, func(h *api.Holder) bool { return h.Id == lost }), listed)
}
