package volume_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/agent/volume"
)

func TestReleasedHoldsAreRememberedThroughARestartUntilAReboot(t *testing.T) {
	t.Parallel()
	r := startRepository(t, 1, 1)
	h := newHost(t, r)
	v := create(t, h, "sandbox", map[string]int64{"disk": block})
	snapshot := publish(t, h, v)
	must(t, v.Close(h.ctx()))
	h.awaitClean()
	pin := func() string {
		hold, err := r.sdk.Host(h.holder).Pin(t.Context(), snapshot.Id)
		must(t, err)
		return hold.ID()
	}
	h.NoteRelease(pin()) // This stands for a hold that a restore has brought back.
	h.kill()
	others := pin() // This stands for the hold of another agent with the same holder.

	h.start()
	eventually(t, func() error {
		for hold, err := range r.sdk.Host(h.holder).Holds(t.Context()) {
			must(t, err)
			if hold.Id != others {
				return fmt.Errorf("hold %s is not released again", hold.Id)
			}
		}
		return nil
	})
	h.awaitHolds(snapshot.Head)

	h.options.BootID = "second"
	h.register()
	h.restart()
	lists, err := filepath.Glob(filepath.Join(h.dir, "state", "released*"))
	must(t, err)
	if len(lists) > 0 {
		t.Errorf("the reboot has left %v", lists)
	}
}

// A recovery has lost the release of a grant's hold, so the catalog would give that hold to another volume.
func TestNoVolumeGetsAHoldThatWillBeReleasedAgain(t *testing.T) {
	t.Parallel()
	sdk, sign := startGranting(t)
	m := startManager(t, sdk, "web", func(string) error { return nil })
	grant := sign()
	must(t, m.LoseReleaseOf(t.Context(), grant))
	_, err := m.Create(t.Context(), "twin", map[string]int64{"disk": block}, volume.OpenOptions{Grant: grant})
	if !errors.Is(err, client.ErrGrantUsed) {
		t.Fatalf("a second use of the grant gave %v", err)
	}
}
