// Command tidemark-lab is the product with the tools that measure and break it.
// It adds the commands bench and torture, and its nodes accept the [testing]
// settings. It is never packaged.
package main

import "github.com/tidemark/tidemark/internal/cli"

func main() { cli.LabMain(benchCommand(), tortureCommand()) }
