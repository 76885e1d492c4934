package sdk

import (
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
