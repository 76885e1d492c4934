package test

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

func TestStatusWarnsOfKeysThatAreNotReplaced(t *testing.T) {
	t.Parallel()
	bucket, dir := localtest.Bucket(t), t.TempDir()
	end := time.Now().Add(15 * time.Minute).UTC().Format(time.RFC3339)
	keys := fmt.Appendf(nil, `{"Version": 1, "AccessKeyId": %q, "SecretAccessKey": %q, "Expiration": %q}`,
		string(bucket.AccessKey), string(bucket.SecretKey), end)
	check(t, os.WriteFile(dir+"/keys", keys, 0o600))
	check(t, os.WriteFile(dir+"/config", []byte("[default]\ncredential_process = cat "+dir+"/keys\n"), 0o600))
	w := enter(t, localtest.Start(t, local.Options{
		Nodes: 1, Shards: 1,
		NodeEnvironment: append(withoutAWS(os.Environ()), "HOME="+dir, "AWS_CONFIG_FILE="+dir+"/config", "AWS_EC2_METADATA_DISABLED=true"),
		Configure:       func(_ int, n *config.Node) { n.Stores = []config.Store{{URL: bucket.URL, Bucket: bucket.Bucket}} },
	}))
	w.pin(w.publish("", 1).Id)
	w.waitForStatus(1, "the newest credentials end at "+end)
}
