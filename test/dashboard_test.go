//go:build browser

package test

import (
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/internal/security/certs"
	"github.com/tidemark/tidemark/lab/freeport"
)

// A dashboard is deploy/grafana.json, with a Prometheus to put its queries to.
type dashboard struct {
	*world
	prometheus string
	Templating struct {
		List []struct{ Name, Query string }
	}
	Panels []panel
}

type panel struct {
	Title   string
	Targets []struct{ Expr, LegendFormat string }
}

// openDashboard starts Prometheus with deploy/prometheus.yml. A second job scrapes the
// same nodes, so a query that forgets to select its cluster counts double.
func (w *world) openDashboard() *dashboard {
	d := &dashboard{world: w}
	text, err := os.ReadFile("../deploy/grafana.json")
	w.check(err)
	w.check(json.Unmarshal(text, d))

	keyFile := filepath.Join(w.TempDir(), "tidemark.key")
	w.check(os.WriteFile(keyFile, []byte(w.cli(0, "api-key", "create", "prometheus", "--metrics")), 0o600))
	text, err = os.ReadFile("../deploy/prometheus.yml")
	w.check(err)
	alerts, err := filepath.Abs("../deploy/alerts.yml")
	w.check(err)
	settings := strings.NewReplacer(
		"15s", "1s",
		"/usr/share/tidemark/alerts.yml", alerts,
		"/etc/prometheus/authority.crt", filepath.Join(w.cluster.Authority(), certs.PublicFile),
		"/etc/prometheus/tidemark.key", keyFile,
		"catalog-1:7401, catalog-2:7401, catalog-3:7401", strings.ReplaceAll(strings.Join(w.cluster.File().URLs(), ", "), "https://", ""),
	).Replace(string(text))
	_, job, _ := strings.Cut(settings, "scrape_configs:\n")
	settings += strings.Replace(job, "job_name: tidemark", "job_name: another", 1)
	dir := w.TempDir()
	w.check(os.WriteFile(filepath.Join(dir, "prometheus.yml"), []byte(settings), 0o600))

	free, err := freeport.Addresses(1)
	w.check(err)
	d.prometheus = "http://" + free[0]
	cmd := exec.Command("prometheus", "--config.file", dir+"/prometheus.yml", "--storage.tsdb.path", dir+"/data",
		"--web.listen-address", free[0], "--log.level", "warn")
	cmd.Stderr = os.Stderr
	w.check(cmd.Start())
	w.Cleanup(func() {
		_ = cmd.Process.Kill() // it may have failed to start
		_ = cmd.Wait()
	})
	eventually(w, "Prometheus is ready", func() bool {
		resp, err := http.Get(d.prometheus + "/-/ready")
		return err == nil && resp.Body.Close() == nil && resp.StatusCode == http.StatusOK
	})
	return d
}

type series struct {
	Metric map[string]string
	Value  [2]any // the time, and the number as a string
}

// query fills in the variables as Grafana would.
func (d *dashboard) query(expr string) []series {
	d.Helper()
	expr = strings.NewReplacer("$job", "tidemark", "$__rate_interval", "1m").Replace(expr)
	resp, err := http.PostForm(d.prometheus+"/api/v1/query", url.Values{"query": {expr}})
	d.check(err)
	defer resp.Body.Close()
	var reply struct {
		Error string
		Data  struct{ Result []series }
	}
	d.check(json.NewDecoder(resp.Body).Decode(&reply))
	if reply.Error != "" {
		d.Fatalf("%s: %s", expr, reply.Error)
	}
	return reply.Data.Result
}

// total adds up the series of a panel's first query. It is NaN if there is none.
func (d *dashboard) total(title string) float64 {
	i := slices.IndexFunc(d.Panels, func(p panel) bool { return p.Title == title })
	return sumOf(d.query(d.Panels[i].Targets[0].Expr))
}

func sumOf(all []series) float64 {
	if len(all) == 0 {
		return math.NaN()
	}
	var sum float64
	for _, s := range all {
		value, _ := strconv.ParseFloat(s.Value[1].(string), 64)
		sum += value
	}
	return sum
}

func (d *dashboard) waitFor(title string, want float64) {
	d.Helper()
	eventually(d, fmt.Sprintf("%q shows %v", title, want), func() bool { return d.total(title) == want })
}

// waitForEveryQuery also checks that each series has the labels that its legend uses.
func (d *dashboard) waitForEveryQuery() {
	for _, p := range d.Panels {
		for _, target := range p.Targets {
			selectors := regexp.MustCompile(`\b(?:tidemark_\w+|process_\w+|up\b)(\{job="\$job")?`)
			for _, selector := range selectors.FindAllStringSubmatch(target.Expr, -1) {
				d.expect(selector[1] != "", "a query that does not select its cluster: "+target.Expr)
			}
			var found []series
			eventually(d, target.Expr+" has a value", func() bool {
				found = d.query(target.Expr)
				return !math.IsNaN(sumOf(found))
			})
			for _, label := range regexp.MustCompile(`{{(\w+)}}`).FindAllStringSubmatch(target.LegendFormat, -1) {
				d.expect(found[0].Metric[label[1]] != "", p.Title+" to lack the label "+label[1])
			}
		}
	}
}

func TestDashboard(t *testing.T) {
	w := enter(t, localtest.Start(t, local.Options{Nodes: 3, Shards: 3, Secure: true, Configure: func(_ int, c *config.Node) {
		c.CacheMiB = 32
	}}))
	d := w.openDashboard()
	stop := w.churn()
	eventually(w, "errors have a rate", func() bool {
		_, err := w.sdk.Resolve(w.ctx, "no:such")
		w.wantError(err, api.NotFound)
		return d.total("Errors") > 0
	})
	d.waitForEveryQuery()
	for _, title := range []string{"Calls by method", "Reclaimed", "Latency of Pin and AddLayers", "Memory"} {
		eventually(w, title+" is above zero", func() bool { return d.total(title) > 0 })
	}
	clusters := regexp.MustCompile(`^label_values\((\w+), job\)$`).FindStringSubmatch(d.Templating.List[1].Query)
	w.expect(len(d.query("count by (job) ("+clusters[1]+")")) == 2, "other clusters to choose from")
	stop()

	var snapshots float64
	for _, err := range w.sdk.Snapshots(w.ctx, w.namespace()) {
		w.check(err)
		snapshots++
	}
	showsTheTruth := func() {
		w.Helper()
		d.waitFor("Snapshots", snapshots)
		d.waitFor("Stored", snapshots*64*1024)
		d.waitFor("Snapshots by tenant", snapshots)
		d.waitFor("Stored bytes by tenant", snapshots*64*1024)
		d.waitFor("Shards led", 3)
		d.waitFor("Shards without a leader", 0)
	}
	showsTheTruth()
	for _, title := range []string{"Nodes down", "Problems", "Shards not deleting", "Silent hosts", "Replicas that are not ready"} {
		d.waitFor(title, 0)
	}
	_, err := w.sdk.SetQuota(w.ctx, client.NamespaceScope(w.namespace()), &api.Quota{Snapshots: new(int64(snapshots))})
	w.check(err)
	d.waitFor("Tenants at a quota", 1)
	ask(w, w.sdk.Raw().PauseCollector, &api.PauseCollectorRequest{Shard: 1, Reason: "a test"})
	d.waitFor("Shards not deleting", 1)

	// A shard's metrics move to another node, and must be counted neither twice nor not at all.
	w.leadingNode(0).Kill()
	d.waitFor("Nodes down", 1)
	showsTheTruth()
	w.leadingNode(0).Kill()
	d.waitFor("Nodes down", 2)
	d.waitFor("Shards without a leader", 3)
}
