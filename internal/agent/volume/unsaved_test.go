package volume_test

import (
	"errors"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/volume"
)

// The files equal the base again, but not the checkpoint whose caller has gone.
func TestACloseWaitsForTheOutcomeOfACheckpoint(t *testing.T) {
	t.Parallel()
	h := newHost(t, startRepository(t, 1, 1))
	v := create(t, h, "sandbox", map[string]int64{"disk": 1})
	publish(t, h, v)
	_, err := v.CreateFile("lock")
	must(t, err)
	refuse := func(step string) bool { return step == "link a snapshot" }
	h.refuse.Store(&refuse)
	checkpoint, err := v.Freeze()
	must(t, err)
	if _, err := checkpoint.Publish(h.ctx(), volume.PublishOptions{}); err == nil {
		t.Fatal("the checkpoint has an outcome")
	}
	must(t, v.RemoveFile("lock"))
	if err := v.Unsaved.StopIfNone(h.ctx(), ""); err == nil {
		t.Fatal("the removal counts as saved")
	}
	h.refuse.Store(nil)
	if err := v.Unsaved.StopIfNone(h.ctx(), ""); !errors.Is(err, api.UnsavedWrites) {
		t.Fatalf("after the outcome, a close says: %v", err)
	}
	publish(t, h, v)
	must(t, v.Unsaved.StopIfNone(h.ctx(), ""))
}
