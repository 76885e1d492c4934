package sdk

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/agent/agenttest"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/internal/security/certs"
)

// A sandboxFleet is a secure cluster that serves sandboxes, with some hosts, a scheduler's key and a template.
type sandboxFleet struct {
	*testing.T
	cluster  *local.Cluster
	hosts    []string
	agents   map[string]*agenttest.Agent
	user     settings
	template string // its file "disk" has the text of state 0
}

func startSandboxFleet(t *testing.T, hosts int, changes ...func(*config.Node)) *sandboxFleet {
	return startSandboxFleetWith(t, localtest.Binary(t), hosts, changes...)
}

// startSandboxFleetWith is startSandboxFleet with a choice of the agents' program.
func startSandboxFleetWith(t *testing.T, program string, hosts int, changes ...func(*config.Node)) *sandboxFleet {
	agenttest.NeedFUSE(t)
	f := &sandboxFleet{T: t, agents: map[string]*agenttest.Agent{}}
	f.cluster = localtest.Start(t, local.Options{Nodes: 3, Shards: 3, Secure: true, Configure: func(_ int, c *config.Node) {
		c.CacheMiB = 32
		c.Collector.MarkRest = time.Second
		c.Collector.ReconcileRest = time.Second
		for _, change := range changes {
			change(c)
		}
	}})
	for i := range hosts {
		host := fmt.Sprint("vm-", i+1)
		credential := filepath.Join(t.TempDir(), "host.pem")
		_, err := certs.Issue(f.cluster.Authority(), certs.Order{Role: certs.Host, Name: host}, credential)
		check(t, err)
		f.hosts = append(f.hosts, host)
		agent := agenttest.New(t, f.cluster, "--host", host, "--credential", credential, "--import-from", os.TempDir())
		agent.Command[0] = program
		agent.Launch()
		agent.AwaitReady()
		f.agents[host] = agent
	}
	f.user = settings{
		nodes: f.cluster.File().URLs(), authority: filepath.Join(f.cluster.Authority(), certs.PublicFile), agent: f.agents[f.hosts[0]].Socket(),
		apiKey: f.asAdmin("api-key", "create", "scheduler", "--write", "acme", "--sign-grants"),
	}
	disk := filepath.Join(t.TempDir(), "disk")
	write(t, disk, textOfState(0))
	f.template = f.asAdmin("push", "--namespace", "acme", "disk="+disk)
	return f
}

// textOfState always has the same length, so that one write replaces it.
func textOfState(state int64) string { return fmt.Sprintf("%020d", state) }

// asAdmin runs the command line, and returns the last word that it prints.
func (f *sandboxFleet) asAdmin(args ...string) string {
	f.Helper()
	env := []string{"TIDEMARK_CLUSTER=" + f.cluster.Path(), "TIDEMARK_CREDENTIAL=" + f.cluster.Admin(), "TIDEMARK_STATE=" + f.TempDir()}
	output := run(f, "", env, append([]string{localtest.Binary(f)}, args...)...)
	words := strings.Fields(localtest.WithoutWaits([]byte(output)))
	return words[len(words)-1]
}

// wantEmptyBucket deletes the template, after which every layer must go.
func (f *sandboxFleet) wantEmptyBucket() {
	f.Helper()
	f.asAdmin("rm", f.template, "--now", "--yes")
	store := f.cluster.File().Store
	layers := filepath.Join(store.Dir, store.Bucket, "layers")
	_, err := os.Stat(filepath.Dir(layers))
	check(f, err)
	for deadline := time.Now().Add(2 * timeout); ; time.Sleep(100 * time.Millisecond) {
		var left []string
		_ = filepath.WalkDir(layers, func(path string, entry fs.DirEntry, err error) error { // an empty directory may vanish
			if err == nil && !entry.IsDir() {
				left = append(left, path)
			}
			return nil
		})
		if len(left) == 0 {
			break
		}
		if time.Now().After(deadline) {
			f.Fatalf("the bucket still has %q", left)
		}
	}
	f.asAdmin("fsck")
}

func TestSandboxesInTheSDKs(t *testing.T) {
	f := startSandboxFleet(t, 1)
	for _, name := range []string{"python", "typescript"} {
		l := install(t, name)
		run(t, l.project, f.user.environment(), append(l.program("sandboxes"), f.hosts[0], f.template)...)
	}
	f.wantEmptyBucket()
}
