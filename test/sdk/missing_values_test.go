package sdk

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

// Each program makes calls in which a variable was not set, and fails unless the SDK refuses them all.
// It then changes a rule that a caller whose clock is a little ahead has just changed.
var missingValues = map[string]struct{ file, text string }{
	"python": {"missing.py", `import time, uuid
from tidemark import Cluster, RetentionRule, new_token
from tidemark.errors import TokenExpiredError

cluster = Cluster()
for call in [
    lambda: cluster.set_retention("ci", RetentionRule(older_than_ms=1, labels={"kind": None})),
    lambda: cluster.set_retention("ci", RetentionRule(older_than_ms=1, labels=None)),
    lambda: cluster.set_retention("ci", RetentionRule(older_than_ms=1, keep_last=None)),
    lambda: cluster.set_retention("ci", RetentionRule(keep_last=1, per_label=None)),
    lambda: cluster.set_retention(None, RetentionRule(keep_last=1)),
    lambda: cluster.set_retention("", RetentionRule(keep_last=1)),
    lambda: list(cluster.list_snapshots(None)),
    lambda: list(cluster.list_snapshots("ci", labels={"kind": None})),
]:
    try:
        call()
    except (TypeError, ValueError):
        continue
    raise SystemExit(f"the call in line {call.__code__.co_firstlineno} was not refused")

cluster.set_retention("race", None, token=str(uuid.UUID(int=uuid.UUID(new_token()).int + (300 << 80))))
began = time.monotonic()
try:
    cluster.set_retention("race", None)
except TokenExpiredError:
    assert time.monotonic() - began > 1, "it gave up at once"
`},
	"typescript": {"missing.js", `import assert from "node:assert";
import { Cluster, newToken } from "tidemark";

const cluster = new Cluster();
const unset = process.env.NOT_SET;
for (const call of [
  () => cluster.setRetention("ci", { olderThanMs: 1, labels: { kind: unset } }),
  () => cluster.setRetention("ci", { olderThanMs: 1, labels: new Map([["kind", "scratch"]]) }),
  () => cluster.setRetention("ci", { olderThanMs: 1, labels: unset }),
  () => cluster.setRetention("ci", { olderThanMs: 1, keepLast: unset }),
  () => cluster.setRetention("ci", { keepLast: 1, perLabel: unset }),
  () => cluster.setRetention(unset, { keepLast: 1 }),
  () => cluster.setRetention("", { keepLast: 1 }),
  () => cluster.listSnapshots(unset).next(),
  () => cluster.listSnapshots("ci", { labels: { kind: unset } }).next(),
]) {
  await assert.rejects(call, TypeError, call.toString());
}

const ahead = (Date.now() + 300).toString(16).padStart(12, "0");
await cluster.setRetention("race", null, { token: ahead.slice(0, 8) + "-" + ahead.slice(8) + newToken().slice(13) });
const began = performance.now();
await cluster.setRetention("race", null).catch((error) => assert(performance.now() - began > 1000, error));
`},
}

// A value that is missing must not make a rule or a listing about more snapshots than its caller meant.
func TestAMissingValueWidensNoRule(t *testing.T) {
	cluster := localtest.Start(t, local.Options{Nodes: 1, Shards: 1})
	sdk, err := client.New(client.Config{Nodes: cluster.File().URLs()})
	check(t, err)
	defer sdk.Close(t.Context())
	for name, program := range missingValues {
		t.Run(name, func(t *testing.T) {
			l := install(t, name)
			write(t, filepath.Join(l.project, program.file), program.text)
			run(t, l.project, []string{"TIDEMARK_NODE=" + strings.Join(cluster.File().URLs(), ",")}, l.program("missing")...)
			for namespace, err := range sdk.Namespaces(t.Context(), "") {
				check(t, err)
				if namespace.Retention != nil {
					t.Errorf("%s has got the rule {%v}", namespace.Name, namespace.Retention)
				}
			}
		})
	}
}
