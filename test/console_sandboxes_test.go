//go:build browser

package test

import (
	"fmt"
	"testing"

	"github.com/tidemark/tidemark/internal/config"
)

func TestConsoleShowsSandboxes(t *testing.T) {
	t.Parallel()
	w := enter(t, startClusterWithSandboxes(t, config.EngineRaft, false))
	box := w.newSandbox(w.publish("", 1), 1)
	writer := w.openSandbox(w.register("vm-17", "1"), box.Name, 0)
	writer.save("")
	head := writer.save("")

	page := w.browse(w.cluster.Nodes()[0].URL, "")
	page.goTo("#/tenant?name=" + w.namespace())
	page.waitFor("#sandboxes", fmt.Sprintf(`%s\s+2\s+%s\s+vm-17`, box.Name, head.Id))
	page.click("#sandboxes a", box.Name)
	page.waitFor("#sandbox", fmt.Sprintf(`Generation\s+%d\s`, writer.Generation))
	page.waitForRows("#sandbox", 2)
	page.click("#sandbox a", head.Id)
	page.waitFor("#snapshot", "Checkpoint 2 of "+box.Id)
}
