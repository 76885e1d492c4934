// Benchvm measures resumes and checkpoints of a real VM, beside the same VM on
// local files. `make bench-vm` runs it, and lab/benchvm/README.md explains its results.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/lab/testbed"
)

type scenario struct {
	name         string
	needsSandbox bool // it uses bench.snapshot
	run          func(*bench, context.Context) error
}

var scenarios = []scenario{
	{"long", false, (*bench).long},
	{"move", false, (*bench).move},
	{"turns", true, (*bench).turns},
	{"branch", true, (*bench).branch},
	{"tail", true, (*bench).tail},
	{"resume", true, (*bench).resume},
	{"template", true, (*bench).template},
	{"evict", true, (*bench).evict},
	{"disk", true, (*bench).diskThroughput},
	{"pause", true, (*bench).pause},
	{"requests", true, (*bench).requests},
	{"forks", true, (*bench).forks},
	{"crowd", true, (*bench).crowd},
	{"relatives", true, (*bench).relatives},
	{"age", true, (*bench).age},
	{"others", true, (*bench).others},
	{"deep", false, (*bench).deep},
	{"writes", false, (*bench).writes},
	{"files", false, (*bench).files},
}

// A bench is one run of this program.
type bench struct {
	*testbed.Testbed
	results results

	rounds, generations  int
	crowdSize, forkCount int
	checkpoints          int
	pushBinary, data     string
	plain                bool

	// snapshot is the sandbox's newest checkpoint. No VM has been resumed from it yet.
	snapshot string
	seed     int
}

func main() {
	b := &bench{}
	var options testbed.Options
	flag.StringVar(&options.Binary, "tidemark", "bin/tidemark", "the tidemark program")
	flag.StringVar(&options.Other, "other", "", "another tidemark program, such as an older one, to measure instead")
	flag.StringVar(&options.KernelFlags, "kernel-flags", "", "more flags for the guest's kernel, such as init_on_free=0")
	flag.StringVar(&options.Image, "guest", ".tools/vm", "the directory that lab/guest/image/build.sh filled")
	flag.StringVar(&b.pushBinary, "push", "", "another tidemark program, such as an older one, for the pause with stop and push")
	agentFlags := flag.String("agent-flags", "", "more flags for each agent")
	firstCore := flag.Int("first-core", 0, "the first of the cores that the host gets")
	coreCount := flag.Int("cores", 4, "how many cores the host gets")
	flag.StringVar(&b.data, "data", "/usr/lib", "a directory, of whose archive the scenario files takes up to 512 MiB")
	flag.IntVar(&b.rounds, "rounds", 10, "how often each thing is measured")
	flag.IntVar(&b.generations, "generations", 5, "how many checkpoints the sandbox makes, each on a new host, before anything is measured")
	flag.IntVar(&b.crowdSize, "crowd", 20, "how many sandboxes are resumed at once; each needs 2 GiB of memory and of TMPDIR")
	flag.IntVar(&b.forkCount, "forks", 50, "how many forks are resumed on one host")
	flag.IntVar(&b.checkpoints, "checkpoints", 2500, "how many checkpoints the sandbox makes as it ages")
	flag.BoolVar(&b.plain, "plain", false, "the scenario turns saves plain snapshots, and no sandbox")
	flag.IntVar(&b.seed, "seed", 1, "chooses the guest's work")
	flag.Parse()
	options.AgentFlags = strings.Fields(*agentFlags)

	testbed.Main(func(ctx context.Context) (err error) {
		chosen, err := choose(flag.Args())
		if err != nil {
			return err
		}
		options.Cores = cores(*firstCore, *coreCount)
		err = avoidCores(*firstCore, *coreCount)
		if err != nil {
			return err
		}
		b.Testbed, err = testbed.Start(ctx, options)
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, b.Close()) }()
		defer b.results.print(os.Stdout)
		for _, s := range chosen {
			if s.needsSandbox && b.snapshot == "" {
				err = b.makeSandbox(ctx)
			}
			if err != nil {
				return err
			}
			if err := s.run(b, ctx); err != nil {
				return err
			}
		}
		return nil
	})
}

func choose(names []string) ([]scenario, error) {
	if len(names) == 0 {
		return scenarios, nil
	}
	var chosen []scenario
	for _, name := range names {
		i := slices.IndexFunc(scenarios, func(s scenario) bool { return s.name == name })
		if i < 0 {
			return nil, fmt.Errorf("there is no scenario %q; lab/benchvm/README.md lists them", name)
		}
		chosen = append(chosen, scenarios[i])
	}
	return chosen, nil
}

// cores returns a list for taskset, which ignores those that the machine lacks.
func cores(first, count int) string {
	return fmt.Sprintf("%d-%d", first, first+count-1)
}

// avoidCores keeps this program, and so the cluster and its store, off the
// host's cores, if the machine has enough others.
func avoidCores(first, count int) error {
	var others unix.CPUSet
	err := unix.SchedGetaffinity(0, &others)
	if err != nil {
		return err
	}
	for core := first; core < first+count; core++ {
		others.Clear(core)
	}
	if others.Count() < 2 {
		fmt.Fprintln(os.Stderr, "This machine has too few cores, so the store competes with the host.")
		return nil
	}
	threads, err := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		var id int
		_, _ = fmt.Sscan(thread.Name(), &id)
		_ = unix.SchedSetaffinity(id, &others) // the thread may have ended
	}
	return err
}
