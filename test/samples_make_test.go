package test

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

var makeSamples = flag.Bool("make-samples", false, "make the samples of stored data that testdata lacks")

// TestMakeSamples never replaces an archive, since users' data is not made again either.
func TestMakeSamples(t *testing.T) {
	for _, s := range samples {
		if _, err := os.Stat(s.archive()); err == nil {
			continue
		}
		if !*makeSamples {
			t.Fatalf("%s is missing; run this test with -make-samples", s.archive())
		}
		t.Run(s.name(), s.make)
	}
}

func (s sample) make(t *testing.T) {
	t.Parallel()
	s.reservePorts(t)
	dir := t.TempDir()
	u := beginUpgradeWith(t, localtest.BinaryAt(t, s.commit), local.Options{Dir: dir, Engine: s.engine, Port: s.port})
	u.format = s.format
	if s.past != usual {
		u.neverWaitForTheStore()
	}
	since12 := u.fillSince12()
	u.fillBeforeUpgrade()
	text, err := json.MarshalIndent(u.sampleContents(since12), "", "\t")
	u.check(err)
	u.check(os.WriteFile(filepath.Join(dir, sampleContentsName), text, 0o600))

	if s.past == neverWaitedKilled {
		u.killAll()
	}
	for _, node := range u.cluster.Nodes() {
		node.Stop()
	}
	kept := []string{sampleContentsName, "plan.json", "master.key", "store1", "node1", "node2", "node3"}
	if s.engine == config.EnginePostgres {
		url := u.cluster.DatabaseURL(u.cluster.Databases()[0])
		dump := u.run(exec.Command("pg_dump", "--schema=tidemark", "--inserts", "--no-owner", url), 0)
		dump = regexp.MustCompile(`(?m)^\\.*`).ReplaceAllString(dump, "") // commands of psql, which are not SQL
		u.check(os.WriteFile(filepath.Join(dir, sampleDumpName), []byte(dump), 0o600))
		kept = append(kept, sampleDumpName)
		u.freeDatabasePorts(filepath.Join(dir, "plan.json"))
	}
	u.check(u.cluster.Close())
	// The files are dated back, since a restore may wait for the requests of a cluster that has only just stopped.
	mustRun(t, exec.Command("tar", slices.Concat([]string{"--sparse", "--mtime=1 hour ago", "-czf", s.archive(), "-C", dir}, kept)...))
}

// neverWaitForTheStore restarts the nodes with a setting that row format 12 was the last to have.
func (u *upgrade) neverWaitForTheStore() {
	for _, node := range u.cluster.Nodes() {
		node.Stop()
		settings, err := os.ReadFile(node.Config)
		u.check(err)
		u.check(os.WriteFile(node.Config, append([]byte("wait_for_store = \"never\"\n"), settings...), 0o600))
		u.restart(node)
	}
}

// freeDatabasePorts lets the databases take any ports at their next start.
func (u *upgrade) freeDatabasePorts(plan string) {
	text, err := os.ReadFile(plan)
	u.check(err)
	text = regexp.MustCompile(`"database_ports":\[.*?\]`).ReplaceAll(text, []byte(`"database_ports":[0,0,0]`))
	u.check(os.WriteFile(plan, text, 0o600))
}

func (u *upgrade) sampleContents(since12 storedSince12) sampleContents {
	c := sampleContents{
		Backup: u.backup, Namespaces: []string{u.namespace(), u.tenant.namespace, "default", "sandbox", namespaceSince12},
		Files: u.files, Disk: u.disk, Since11: u.since11, Since12: since12,
		APIKey: u.tenant.secret, Tenant: u.tenant.namespace, Fenced: u.fenced.ID(),
		Holder: u.host.ID(), PinToken: u.pinRequest.Token, PinHold: u.pinned.Id, Hold: u.hold.ID(),
	}
	layers := slices.Clone(u.held.layers)
	for _, s := range u.linked {
		c.Family = append(c.Family, s.Id)
		layers = append(layers, s.layers...)
	}
	for _, l := range layers {
		c.Objects = append(c.Objects, l.Key)
	}
	c.Catalog = u.describeCatalog(c.Namespaces)
	u.host = u.sdk.Host("") // so that no holder is left out
	c.Holders = u.describeHolders()
	c.Made = time.Now()
	return c
}
