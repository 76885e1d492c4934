package localstore

import (
	_ "embed"
	"strings"
)

//go:embed bucket-policy.json
var policyTemplate string

// bucketPolicy returns a bucket policy under which only the nodes can delete or overwrite.
func bucketPolicy(bucket, nodes, hosts string) []byte {
	return []byte(strings.NewReplacer("BUCKET", bucket, "NODES", nodes, "HOSTS", hosts).Replace(policyTemplate))
}
