package test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
)

// After a rollback of both catalog and bucket, a holder's number can be issued again. So the host that had
// it must get no hold under it, which its successor's fence would end (P2).
func TestAHolderThatARollbackHasLostGetsNoHold(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 1, 2, time.Hour))
	snapshots := w.publishOnEveryShard()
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
	raw := w.sdk.Raw()
	wantUnknown := func(holder string) {
		w.Helper()
		for _, s := range snapshots {
			eventually(w, "a pin of the lost holder is refused", func() bool {
				_, err := raw.Pin(w.ctx, &api.PinRequest{Token: token(), Holder: holder, Target: &api.PinRequest_Snapshot{Snapshot: s.Id}})
				w.expect(err != nil, "a refusal of the lost holder's pin")
				return api.ReasonOf(err) == api.NotFound
			})
		}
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
	wantUnknown(lost)
}
