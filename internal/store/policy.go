package store

import (
	_ "embed"
	"strings"
)

//go:embed bucket-policy.json
var policy string

// Policy returns a bucket policy under which only the nodes can delete or overwrite.
func Policy(bucket, nodes, hosts string) []byte {
	return []byte(strings.NewReplacer("BUCKET", bucket, "NODES", nodes, "HOSTS", hosts).Replace(policy))
}
