package volume_test

import (
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/agent/volume"
)

func TestAnOpenOfASandboxMayDieAtEveryChangeToTheDisk(t *testing.T) {
	r := startRepository(t, 1, 1)
	l, v := newLineage(t, newHost(t, r))
	must(t, v.Close(t.Context()))
	from := client.SandboxOptions{Source: l.newest.Id}
	for _, kind := range []string{"new", "existing"} {
		for _, memory := range []string{"memory", ""} {
			for at, died := int64(1), true; died; at++ {
				name := fmt.Sprintf("default/%s-%s-%d", kind, memory, at)
				h := newHost(t, r)
				if kind == "existing" {
					_, err := r.sdk.CreateSandbox(t.Context(), name, from)
					must(t, err)
				}
				open := func() (err error) {
					o := volume.OpenOptions{Memory: memory}
					if kind == "new" {
						_, err = h.OpenNewSandbox(h.ctx(), "v", name, from, o)
					} else {
						_, err = h.OpenSandbox(h.ctx(), "v", name, 0, o)
					}
					return err
				}
				var count atomic.Int64
				var last atomic.Value
				first := h.life
				die := func(step string) bool {
					if count.Add(1) == at {
						last.Store(step)
						first.die()
					}
					return first.ctx.Err() != nil
				}
				h.refuse.Store(&die)
				err := open()
				if died = h.dead(); !died {
					must(t, err)
					h.kill()
					break
				}
				h.kill()
				h.refuse.Store(nil)
				// The dying Manager writes these past the fault hook, which a killed process could not.
				posthumous, _ := filepath.Glob(filepath.Join(h.dir, "state", "closing.*"))
				for _, path := range posthumous {
					must(t, os.Remove(path))
				}
				h.start()
				if h.Volume("v") == nil {
					if err := open(); err != nil {
						t.Errorf("%s died before %q, and its repeat got: %v", name, last.Load(), err)
					}
				}
				h.kill()
			}
		}
	}
}
