package sdk

import (
	"crypto/rand"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

// A plainCluster is one node without TLS, and a client of it.
type plainCluster struct {
	t    *testing.T
	url  string
	host *client.Host
}

func startPlainCluster(t *testing.T) plainCluster {
	node := localtest.Start(t, local.Options{Nodes: 1, Shards: 1}).Nodes()[0].URL
	c, err := client.New(client.Config{Nodes: []string{node}})
	check(t, err)
	t.Cleanup(func() { c.Close(t.Context()) })
	host, err := c.Register(t.Context(), "host", "boot")
	check(t, err)
	return plainCluster{t, node, host}
}

func (c plainCluster) publish(namespace, parent string) *api.Snapshot {
	draft, err := c.host.AddLayersIn(c.t.Context(), namespace, parent, client.Bytes("disk", []byte(rand.Text())))
	check(c.t, err)
	snapshot, err := draft.Publish(c.t.Context(), namespace, nil)
	check(c.t, errors.Join(err, draft.Release(c.t.Context())))
	return snapshot
}

// proxy returns the URL of a proxy that asks whether to lose each reply.
func (c plainCluster) proxy(lose func(method string) bool) string {
	p := &proxies{}
	p.inject(func(_ *local.Process, method string) bool { return lose(method) })
	server := httptest.NewServer(p.forward(c.t, nil, c.url, &http.Transport{}))
	c.t.Cleanup(server.Close)
	return server.URL
}

// evaluate runs a program's text, with further variables.
func (l language) evaluate(t *testing.T, nodes []string, text string, variables ...string) string {
	command := []string{"node", "--input-type=module", "--eval", text}
	if l.name == "python" {
		command = []string{"env", "PYTHONPATH=site", python, "-S", "-B", "-c", text}
	}
	return strings.TrimSpace(run(t, l.project, append(settings{nodes: nodes}.environment(), variables...), command...))
}

func TestACreationIsRepeatedAfterItsTemplatesNameHasMoved(t *testing.T) {
	c := startPlainCluster(t)
	for name, program := range map[string]string{
		"python": `
import os, tidemark
try:
    tidemark.Cluster().sandboxes.create("acme/python", "acme/app:latest", token=os.environ["TOKEN"])
except tidemark.TidemarkError as error:
    print(error.reason)`,
		"typescript": `
import { Cluster } from "tidemark";
await new Cluster().sandboxes.create("acme/typescript", "acme/app:latest", { token: process.env.TOKEN }).catch((e) => console.log(e.reason));`,
	} {
		l := install(t, name)
		token := "TOKEN=" + ids.NewToken().String()
		moveAndCreate := func() (refusal string) {
			_, err := c.host.Client().SetName(t.Context(), "acme/app:latest", c.publish("acme", "").Id)
			check(t, err)
			return l.evaluate(t, []string{c.url}, program, token)
		}
		if refusal := moveAndCreate(); refusal != "" {
			t.Fatalf("%s got %s", name, refusal)
		}
		if refusal := moveAndCreate(); refusal != "" {
			t.Errorf("%s has made the sandbox, and its repeat got %s", name, refusal)
		}
		_, err := c.host.Client().SetName(t.Context(), "acme/app:latest", "")
		check(t, err)
		for token, want := range map[string]string{token: "", "TOKEN=" + ids.NewToken().String(): "not_found"} {
			if refusal := l.evaluate(t, []string{c.url}, program, token); refusal != want {
				t.Errorf("without the name, %s got %q, want %q", name, refusal, want)
			}
		}
	}
}

func TestAPruneHidesNoDeletionAfterALostReply(t *testing.T) {
	c := startPlainCluster(t)
	for name, program := range map[string]string{
		"python": `
import tidemark
try:
    print(len(tidemark.Cluster().prune("python", tidemark.RetentionRule(keep_last=1))))
except tidemark.TidemarkError as error:
    print(error.reason)`,
		"typescript": `
import { Cluster } from "tidemark";
await new Cluster().prune("typescript", { keepLast: 1 }).then((all) => console.log(String(all.length)), (e) => console.log(e.reason));`,
	} {
		old := c.publish(name, "")
		c.publish(name, old.Head)
		var isLost atomic.Bool
		node := c.proxy(func(method string) bool { return method == "Prune" && !isLost.Swap(true) })
		told := install(t, name).evaluate(t, []string{node}, program)
		if _, _, err := c.host.Client().Snapshot(t.Context(), old.Id); err != nil && told != "1" && told != "unavailable" {
			t.Errorf("%s has deleted a snapshot, and reports %s", name, told)
		}
	}
}

func TestEventsPassASilentNode(t *testing.T) {
	c := startPlainCluster(t)
	for name, program := range map[string]string{
		"python": `
import tidemark
try:
    next(tidemark.Cluster(timeout=12).events("default", follow=True))
except tidemark.TidemarkError as error:
    print(error)`,
		"typescript": `
import { Cluster } from "tidemark";
await new Cluster({ timeoutMs: 12000 }).events("default", { follow: true }).next().catch((e) => console.log(e.message));`,
	} {
		// The node that is asked first falls silent.
		var silent atomic.Int32
		var nodes []string
		for _, number := range []int32{1, 2} {
			nodes = append(nodes, c.proxy(func(string) bool {
				if silent.CompareAndSwap(0, number); silent.Load() == number {
					<-t.Context().Done()
				}
				return false
			}))
		}
		if failure := install(t, name).evaluate(t, nodes, program); failure != "" {
			t.Errorf("the follower in %s ended: %s", name, failure)
		}
	}
}
