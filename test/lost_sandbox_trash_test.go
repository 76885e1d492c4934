package test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
)

func TestALostSandboxInTheTrashRaisesNoAlarm(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 1, 1, time.Hour))
	template := w.publish("", 1)
	withBase, withHead := w.newSandbox(template, 0), w.newSandbox(template, 0)
	writer := w.openSandbox(w.host, withHead.Name, 0)
	writer.save(writer.opened)
	w.cli(0, "sandbox", "delete", withBase.Name) // before the loss
	w.loseTopLayer(template.Snapshot)
	w.cli(5, "fsck")
	w.cli(0, "gc", "accept-loss", "--yes")
	w.cli(0, "gc", "resume")
	w.waitForStatus(1, withHead.Name)
	box := ask(w, w.sdk.Raw().GetSandbox, &api.GetSandboxRequest{Sandbox: withHead.Id}).Sandbox
	w.cli(0, "sandbox", "delete", withHead.Name, "--take-over", fmt.Sprint(box.Generation))
	w.cli(0, "fsck")
	w.waitForStatus(0, "All is well")

	w.cli(0, "sandbox", "undelete", withBase.Id)
	w.waitForStatus(1, withBase.Name)
	w.wantText(w.cli(5, "fsck"), "has lost its base")
}
