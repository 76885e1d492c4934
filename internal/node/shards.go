package node

import (
	"context"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/tidemark/tidemark/internal/base/dirs"
	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/config"
)

// A repository whose founder does not set shards gets enough for a cluster many times its size. Each shard in use
// costs processor time and writes to the bucket, so the others sleep until there are nodes for them.
// journal/how-many-shards.md has the measurements.
const (
	shardsPerFounder   = 20
	mostDefaultShards  = 256
	shardsInUsePerNode = 2
)

// shardsToFound returns the number of shards for a new repository's marker, or 0 if the settings decide.
func shardsToFound(c config.Node) int {
	if !c.ShardsUnset || c.Engine == config.EnginePostgres {
		return 0
	}
	return min(shardsPerFounder*len(c.Founders), mostDefaultShards)
}

func shardsPath(c config.Node) string { return filepath.Join(c.Dir, "shards") }

// shardsFile has a checksum, because shards that were founded by mistake could never be removed.
func shardsFile(number string) string {
	return fmt.Sprintf("%s %08x\n", number, crc32.ChecksumIEEE([]byte(number)))
}

// rememberShards keeps the marker's number, so that the node can restart while the store is down.
func rememberShards(c config.Node, shards int) error {
	if shards == 0 {
		return nil
	}
	return dirs.WriteFile(shardsPath(c), []byte(shardsFile(strconv.Itoa(shards))))
}

// recallShards returns 0 if the file is missing or damaged. The node then learns of the shards from the others.
func recallShards(c config.Node) int {
	text, _ := os.ReadFile(shardsPath(c))
	number, _, _ := strings.Cut(string(text), " ")
	if string(text) != shardsFile(number) {
		return 0
	}
	shards, _ := strconv.Atoi(number)
	return shards
}

// adoptFoundedShards gives a node that does not set shards the repository's number. It returns the task that
// then brings them into use as nodes are added.
func (n *node) adoptFoundedShards() []task.Task {
	founded, least := recallShards(n.config), n.config.Shards
	if !n.config.ShardsUnset || founded <= least {
		return nil
	}
	n.config.Shards = founded
	use := func(nodes int) { n.shardsInUse.Store(int32(max(least, shardsInUsePerNode*nodes))) }
	use(len(n.config.Founders))
	return []task.Task{{Name: "bring shards into use", Step: func(context.Context) (time.Duration, error) {
		use(len(n.engine.Nodes()))
		return time.Second, nil
	}}}
}
