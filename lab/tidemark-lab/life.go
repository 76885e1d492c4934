package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"runtime/debug"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/tidemark/tidemark/internal/cli"
	"github.com/tidemark/tidemark/lab/bench/flood"
	"github.com/tidemark/tidemark/lab/bench/life"
)

// lifeCommand is bench life, which has a subcommand for each case.
func lifeCommand() *cobra.Command {
	cmd := caseCommand(life.Case{Name: "life", About: "Offer sandboxes' lives, and other traffic that a cluster handles badly"})
	cmd.Long = `Life starts a cluster with TLS, grants, quotas and a retention rule, and offers it the
loads and events of a case. Without a case, give --load or --at. Every answer is checked.
lab/bench/README.md has the method. The cases are sized for nodes that have four cores between them.

It fails if a promise was broken, or a process that it started has crashed.`
	cmd.Example = `  taskset -c 4-11 tidemark-lab bench life overload --node-cores 0-3 --json
  tidemark-lab bench life storm --scale 0.1 --node-binary OLD/tidemark
  tidemark-lab bench life --load life=100,200 --load pin=50 --at 5s:kill=1`
	for _, c := range life.Cases {
		cmd.AddCommand(caseCommand(c))
	}
	cmd.AddCommand(&cobra.Command{
		Use: life.FloodCommand[len(life.FloodCommand)-1], Hidden: true, Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error { return flood.Serve(cmd.Context(), args[0]) },
	})
	return cmd
}

type lifeFlags struct {
	life.Options
	loads, events []string
	scale         float64
	json          bool
}

func caseCommand(c life.Case) *cobra.Command {
	f := &lifeFlags{Options: life.Options{Case: c.WithDefaults()}}
	f.Steps = c.Steps // The default follows from the loads, which the flags may change.
	cmd := &cobra.Command{
		Use: c.Name, Short: c.About, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := f.complete(cmd); err != nil {
				return fmt.Errorf("%w: %v", cli.ErrUsage, err)
			}
			return f.run(cmd)
		},
	}
	flags := cmd.Flags()
	flags.StringArrayVar(&f.loads, "load", nil, "add or replace a load, as `NAME=RATE,RATE...`, with a rate for each step: life, start (a life that forks and opens in one call), fork, checkpoint, name, hot or pin")
	flags.StringArrayVar(&f.events, "at", nil, "add an event, as `TIME:VERB=N`: kill, start, freeze-store, thaw-store, freeze-leader, crowd-leader, storm or purge")
	flags.StringSliceVar(&f.Floods, "floods", f.Floods, "the floods to run in turn; join those to run at once with +, or say thief for all of one machine")
	flags.BoolVar(&f.FloodAsBystander, "flood-as-bystander", false, "flood from a host that has a sandbox of the tenant whose pins are measured")
	flags.Float64Var(&f.scale, "scale", 1, "multiply the case's rates, sandboxes and storms by this")
	flags.DurationVar(&f.Step, "step", f.Step, "how long each step lasts")
	flags.IntVar(&f.Steps, "steps", f.Steps, "how many steps (default one for each rate)")
	flags.DurationVar(&f.Rest, "rest", f.Rest, "how long to wait before the first step")
	flags.DurationVar(&f.Patience, "patience", f.Patience, "how long each call may take")
	flags.IntVar(&f.Hosts, "hosts", f.Hosts, "how many hosts")
	flags.IntVar(&f.Schedulers, "schedulers", f.Schedulers, "how many schedulers, each with its own API key")
	flags.IntVar(&f.Open, "open", f.Open, "how many sandboxes stay open, for the load checkpoint")
	flags.IntVar(&f.Doomed, "doomed", f.Doomed, "how many sandboxes to make for the event purge")

	flags.IntVar(&f.Nodes, "nodes", f.Nodes, "how many nodes to start")
	flags.IntVar(&f.Shards, "shards", f.Shards, "how many shards")
	flags.BoolVar(&f.Zones, "zones", f.Zones, "put the nodes in three zones")
	flags.StringVar(&f.NodeCores, "node-cores", "", "confine the nodes to these cores, such as 0-3, or 0/1/2/3 for one each")
	flags.StringVar(&f.NodeBinary, "node-binary", "", "the `path` of the program that runs the nodes, such as an earlier version's (default this one)")
	flags.StringVar((*string)(&f.Store), "store-like", string(f.Store), "imitate s3 or s3-unsplit, in place of a store that takes 20 ms for everything")
	flags.StringVar(&f.Profiles, "profiles", "", "save the nodes' logs, and their CPU profiles of each step, to this `directory`")
	flags.BoolVar(&f.json, "json", false, "end with one line of JSON")

	// The flags that bench passes down are those of the standard workload.
	cmd.SetUsageTemplate(strings.Replace(cmd.UsageTemplate(), "if .HasAvailableInheritedFlags", "if false", 1))
	return cmd
}

// complete works out the case from the flags.
func (f *lifeFlags) complete(cmd *cobra.Command) (err error) {
	cmd.InheritedFlags().VisitAll(func(flag *pflag.Flag) {
		if flag.Changed {
			err = fmt.Errorf("--%s is for the standard workload, and not for life", flag.Name)
		}
	})
	if err != nil {
		return err
	}
	if !(f.scale > 0 && f.scale <= 1000) {
		return errors.New("scale: use a factor above 0, and up to 1000")
	}
	f.Case = f.Scaled(f.scale)
	loads := map[string][]float64{}
	maps.Copy(loads, f.Loads)
	for _, load := range f.loads {
		name, rates, _ := strings.Cut(load, "=")
		loads[name] = nil
		for text := range strings.SplitSeq(rates, ",") {
			rate, err := strconv.ParseFloat(text, 64)
			if err != nil {
				return fmt.Errorf("load: %q is not like life=100,200", load)
			}
			loads[name] = append(loads[name], rate)
		}
	}
	f.Loads = loads
	for _, text := range f.events {
		event, err := life.ParseEvent(text)
		if err != nil {
			return fmt.Errorf("at: %w", err)
		}
		f.Events = append(f.Events, event)
	}
	if cmd.HasSubCommands() && len(f.Loads)+len(f.Events) == 0 {
		return errors.New("name a case, or give --load or --at")
	}
	f.Steps = f.WithDefaults().Steps
	return f.Validate()
}

func (f *lifeFlags) run(cmd *cobra.Command) error {
	// A collection would delay all hosts at once.
	debug.SetGCPercent(400)
	debug.SetMemoryLimit(8 << 30)
	f.Progress = cmd.OutOrStdout()
	if f.json {
		f.Progress = cmd.ErrOrStderr()
	}
	result, err := life.Run(cmd.Context(), f.Options)
	if result == nil {
		return err
	}
	result.Print(f.Progress)
	if f.json {
		err = errors.Join(err, json.NewEncoder(cmd.OutOrStdout()).Encode(result))
	}
	if result.Violations > 0 {
		err = errors.Join(err, fmt.Errorf("%d violations; the first few are described above", result.Violations))
	}
	return err
}
