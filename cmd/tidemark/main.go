// Command tidemark is the product: a node, a local cluster, the client
// and the host's agent. Its commands are in internal/cli.
package main

import "github.com/tidemark/tidemark/internal/cli"

func main() { cli.Main() }
