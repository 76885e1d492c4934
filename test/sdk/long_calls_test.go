package sdk

import (
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestAPruneOutlastsTheListingOfALargeNamespace(t *testing.T) {
	c := startPlainCluster(t)
	for name, program := range map[string]string{
		"python": `
import tidemark
try:
    print(len(tidemark.Cluster().prune("python", tidemark.RetentionRule(keep_last=1), dry_run=True)))
except tidemark.TidemarkError as error:
    print(error.reason)`,
		"typescript": `
import { Cluster } from "tidemark";
await new Cluster().prune("typescript", { keepLast: 1 }, { dryRun: true }).then((all) => console.log(String(all.length)), (e) => console.log(e.reason));`,
	} {
		c.publish(name, c.publish(name, "").Head)
		node := c.proxy(func(method string) bool {
			if method == "Prune" {
				time.Sleep(40 * time.Second) // A node lists for this long at most.
			}
			return false
		})
		if told := install(t, name).evaluate(t, []string{node}, program); told != "1" {
			t.Errorf("one snapshot is due, and %s reports %s", name, told)
		}
	}
}

// A short call is given up after 2, 4 and 8 s, and then has only 16 of its 30 s left.
func TestCallsThatWaitForEveryShardAreNotGivenUp(t *testing.T) {
	for name, program := range map[string]string{
		"python": `
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
import tidemark
c = tidemark.Cluster()
calls = [
    lambda: c.set_retention("a", tidemark.RetentionRule(keep_last=1)),
    lambda: c.set_quota("b", tidemark.Quota(snapshots=1)),
    lambda: c.set_trash("c", timedelta(hours=1)),
    lambda: c.tenants.get_namespace(tidemark.messages.GetNamespaceRequest(namespace="d", fresh=True)),
]
with ThreadPoolExecutor(len(calls)) as pool:
    print(*[call.exception() or "ok" for call in [pool.submit(call) for call in calls]])`,
		"typescript": `
import { Cluster } from "tidemark";
const c = new Cluster();
const calls = [
  c.setRetention("a", { keepLast: 1 }),
  c.setQuota("b", { snapshots: 1 }),
  c.setTrash("c", 3_600_000),
  c.tenants.getNamespace({ namespace: "d", fresh: true }),
];
console.log((await Promise.allSettled(calls)).map((call) => call.reason ?? "ok").join(" "));`,
	} {
		l := install(t, name)
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			node := startPlainCluster(t).proxy(func(method string) bool {
				if slices.Contains([]string{"SetRetention", "SetQuota", "SetTrash", "GetNamespace"}, method) {
					time.Sleep(17 * time.Second)
				}
				return false
			})
			if told := l.evaluate(t, []string{node}, program); told != "ok ok ok ok" {
				t.Errorf("the four calls ended with: %s", told)
			}
		})
	}
}

// The other SDKs lack AdminService, and so its long calls.
func TestTheSDKsAgreeOnWhichCallsAreLong(t *testing.T) {
	sources, err := filepath.Glob("../../client/route/*.go")
	check(t, err)
	var inGo []string
	for _, source := range sources {
		for _, method := range strings.Split(read(t, source), "\nfunc (r *Router) ")[1:] {
			body, _, _ := strings.Cut(method, "\n}")
			isLong := strings.Contains(body, "allShards") || strings.Contains(body, "long: true")
			if name, _, _ := strings.Cut(body, "("); isLong && !strings.Contains(body, "AdminServiceClient") {
				inGo = append(inGo, name)
			}
		}
	}
	slices.Sort(inGo)
	for source, lists := range map[string]string{
		"../../sdk/python/src/tidemark/_transport.py": `(?m)^_LONG_\w+ = .*`,
		"../../sdk/typescript/src/transport.ts":       `(?m)^const long\w+ = .*`,
	} {
		declared := strings.Join(regexp.MustCompile(lists).FindAllString(read(t, source), -1), "\n")
		var calls []string
		for _, call := range regexp.MustCompile(`[/(|]([A-Z]\w+)`).FindAllStringSubmatch(declared, -1) {
			calls = append(calls, call[1])
		}
		slices.Sort(calls)
		if len(calls) == 0 || !slices.Equal(calls, inGo) {
			t.Errorf("%s has the long calls %v, and Go has %v", source, calls, inGo)
		}
	}
}
