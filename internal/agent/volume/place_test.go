package volume_test

import (
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/agent/volume"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/security/certs"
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

// A grant makes only one hold, so the repeat must get that one.
func TestAGrantOutlivesAnOpenThatDiesAtAnyChangeToTheDisk(t *testing.T) {
	r := startRepositoryWith(t, local.Options{Nodes: 1, Shards: 1, Secure: true, Configure: func(_ int, n *config.Node) { n.Access.Grants = true }})
	dir := t.TempDir()
	must(t, r.command(t, "certs", "issue", "host", "web", "--dir", r.Authority(), "--out", dir+"/host.pem"))
	credential, err := certs.Load(dir + "/host.pem")
	must(t, err)
	r.hostTLS = credential.ClientTLS()
	must(t, os.WriteFile(dir+"/memory", noise(block), 0o600))
	pushed := r.wordsOf(t, "push", "memory="+dir+"/memory")
	source := pushed[len(pushed)-1]
	created := r.wordsOf(t, "api-key", "create", "scheduler", "--write", "default", "--sign-grants")
	signer, err := client.NewSigner(created[len(created)-1])
	must(t, err)
	for _, isSandbox := range []bool{false, true} {
		for at, died := int64(1), true; died; at++ {
			terms := client.Grant{Host: "web", Snapshot: source, Namespace: "default", Deadline: time.Now().Add(time.Hour)}
			if isSandbox {
				terms.Snapshot, terms.NewSandbox, terms.Source = "", fmt.Sprint("default/box-", at), source
			}
			o := volume.OpenOptions{Memory: "memory"}
			o.Grant, err = signer.Sign(terms)
			must(t, err)
			h := newHost(t, r)
			open := func() (*volume.Volume, error) {
				if isSandbox {
					return h.OpenNewSandbox(h.ctx(), "v", "", client.SandboxOptions{}, o)
				}
				return h.Open(h.ctx(), "v", "", o)
			}
			var count atomic.Int64
			first := h.life
			die := func(string) bool {
				if count.Add(1) == at {
					first.die()
				}
				return first.ctx.Err() != nil
			}
			h.refuse.Store(&die)
			_, err := open()
			if died = h.dead(); !died {
				must(t, err)
				h.kill()
				break
			}
			h.kill()
			h.refuse.Store(nil)
			// The dying Manager notes its close past the fault hook, which a killed process could not.
			for _, pattern := range []string{"closing.*", "released*"} {
				posthumous, _ := filepath.Glob(filepath.Join(h.dir, "state", pattern))
				for _, path := range posthumous {
					must(t, os.RemoveAll(path))
				}
			}
			h.start()
			v := h.Volume("v")
			if v == nil {
				if v, err = open(); err != nil {
					t.Fatalf("an open of %+v died before change %d, and its repeat got: %v", terms, at, err)
				}
			}
			write(t, v, "memory", noise(block), 0)
			publish(t, h, v)
			must(t, v.Close(h.ctx()))
			h.awaitClean()
			h.kill()
		}
	}
}
