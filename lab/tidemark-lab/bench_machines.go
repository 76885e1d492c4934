package main

import (
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/lab/bench"
)

func (f *benchFlags) merge() *cobra.Command {
	var pattern string
	cmd := &cobra.Command{
		Use: "merge FILE...", Short: "Judge together the --out files of a run's parts", Args: cobra.MinimumNArgs(1),
		Example: "  tidemark-lab bench merge --where --store-delay 20ms --samples '*.samples' [1-8].json",
		RunE: func(cmd *cobra.Command, paths []string) error {
			record, err := bench.Merge(paths)
			if err != nil {
				return err
			}
			files, err := filepath.Glob(pattern)
			if err != nil {
				return err
			}
			samples, err := bench.ReadSamples(files)
			if err != nil {
				return err
			}
			record.AddSamples(samples)
			record.PrintWindows(cmd.ErrOrStderr())
			return f.report(cmd, record)
		},
	}
	cmd.Flags().StringVar(&pattern, "samples", "", "a `pattern` for the files that bench sample has written")
	return cmd
}

func sampleCommand() *cobra.Command {
	var m bench.Machine
	cmd := &cobra.Command{
		Use: "sample", Short: "Print this machine's counters each second, for merge", Args: cobra.NoArgs,
		Example: "  tidemark-lab bench sample --device eth0 --pid 123 --node https://a:7401 --echo-on :7399 --echo-to b:7399,c:7399 > a.samples",
		RunE: func(cmd *cobra.Command, _ []string) error {
			return bench.SampleMachine(cmd.Context(), m, cmd.OutOrStdout())
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&m.Device, "device", "eth0", "the network interface whose packets to count")
	flags.IntVar(&m.PID, "pid", 0, "the process of the node or the store that runs here")
	flags.StringVar(&m.Node, "node", "", "the `URL` of that node")
	flags.StringVar(&m.Store, "store", "", "the `URL` of that store")
	flags.StringVar(&m.EchoOn, "echo-on", "127.0.0.1:0", "the `address` on which to answer other samplers' echoes")
	flags.StringSliceVar(&m.EchoTo, "echo-to", nil, "the `addresses` of some other samplers")
	return cmd
}
