package test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

func TestStatusWarnsOfKeysThatAreNotReplaced(t *testing.T) {
	t.Parallel()
	bucket, dir := localtest.Bucket(t), t.TempDir()
	keys := fmt.Appendf(nil, `{"Version": 1, "AccessKeyId": %q, "SecretAccessKey": %q, "Expiration": %q}`,
		string(bucket.AccessKey), string(bucket.SecretKey), time.Now().Add(15*time.Minute).UTC().Format(time.RFC3339))
	check(t, os.WriteFile(dir+"/keys", keys, 0o600))
	check(t, os.WriteFile(dir+"/config", []byte("[default]\ncredential_process = cat "+dir+"/keys\n"), 0o600))
	w := enter(t, localtest.Start(t, local.Options{
		Nodes: 1, Shards: 1,
		NodeEnvironment: append(withoutAWS(os.Environ()), "HOME="+dir, "AWS_CONFIG_FILE="+dir+"/config", "AWS_EC2_METADATA_DISABLED=true"),
		Configure:       func(_ int, n *config.Node) { n.Stores = []config.Store{{URL: bucket.URL, Bucket: bucket.Bucket}} },
	}))
	hold := w.pin(w.publish("", 1).Id)
	for range 8 { // A node reports a fault once that has lasted for five seconds.
		status, _ := w.command(localtest.Binary(t), "status").CombinedOutput() // a warning changes its exit code
		if strings.Contains(string(status), "credentials") {
			return
		}
		time.Sleep(time.Second)
	}
	renewed, err := w.sdk.Raw().GetHold(w.ctx, &api.GetHoldRequest{Hold: hold.ID()})
	w.check(err)
	if life := 3 * time.Duration(renewed.GetRenewal().GetAfterMs()) * time.Millisecond; life < 40*time.Minute {
		t.Errorf("a new URL lasts %v, and status says nothing of it", life)
	}
}
