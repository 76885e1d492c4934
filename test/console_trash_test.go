//go:build browser

package test

import (
	"testing"
	"time"
)

func TestConsoleShowsTheTrash(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 1, 2, time.Hour))
	s := w.publish("", 1)
	w.check(w.sdk.MoveName(w.ctx, "image:1", "", s.Id))
	w.cli(0, "rm", "--yes", "image:1")

	page := w.browse(w.cluster.Nodes()[0].URL, "")
	page.goTo("#/tenant?name=" + w.namespace())
	page.waitFor("#trash", "(?s)"+s.Id+".*image:1")
	page.click("#trash a", s.Id)
	page.waitFor("#snapshot", "tidemark undelete "+s.Id)
}
