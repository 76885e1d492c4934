package main

import (
	"cmp"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
)

// isolated begins a command that has processes and mounts of its own, and whose processes all end with it.
var isolated = []string{"unshare", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"}

// runLocal gives each machine namespaces of its own and a capped link, runs them all, and prints the report.
func runLocal(args []string) {
	p, version := &plan{}, &programs{}
	f := flag.NewFlagSet("local", flag.ExitOnError)
	p.addFlags(f)
	version.addFlags(f)
	var shared []string // the flags that the machines take too
	f.VisitAll(func(each *flag.Flag) { shared = append(shared, each.Name) })
	f.IntVar(&p.Hosts, "hosts", 3, "how many hosts there are")
	nodes := f.Int("nodes", 3, "how many nodes")
	stores := f.Int("stores", 1, "how many stores")
	startup := f.Int64("startup-s", 8, "seconds for starting the cluster")
	withTLS := f.Bool("tls", true, "give nodes and hosts credentials")
	work := f.String("dir", "", "a new `folder` for data, which is deleted, and for results, which stay")
	f.Parse(args)
	must(0, p.check())
	if *work == "" || min(*nodes, *stores) < 1 || max(*nodes, *stores, p.Hosts) > 250 {
		log.Fatal("give -dir, and 1 to 250 machines of each kind")
	}
	if os.Getpid() != 1 {
		outer := append(isolated, "--net", must(os.Executable()), "local")
		log.Fatal(syscall.Exec(must(exec.LookPath(outer[0])), append(outer, args...), os.Environ()))
	}

	must(0, os.Mkdir(*work, 0o755))
	out, data, key := filepath.Join(*work, "results"), filepath.Join(*work, "data"), filepath.Join(*work, "master.key")
	execute(filepath.Join(version.bin, "tidemark"), "keys", "add", key)
	makeSwitch()
	lists := map[string][]string{
		"nodes":  plugIn(1, *nodes, p.LinkMiB),
		"stores": plugIn(2, *stores, p.StoreLinkMiB),
		"hosts":  plugIn(hostsSubnet, p.Hosts, p.LinkMiB),
	}
	common := []string{"-key", key, "-out", out}
	if *withTLS {
		dir := filepath.Join(data, "certs")
		makeCerts(dir, lists["nodes"], lists["hosts"])
		common = append(common, "-certs", dir)
	}
	p.Start = int64(now()) + *startup
	if p.Cut > 0 {
		go cutLinks(p)
	}
	common = append(common, "-start", fmt.Sprint(p.Start))
	for name, addresses := range lists {
		common = append(common, "-"+name, strings.Join(addresses, ","))
	}
	for _, name := range shared {
		common = append(common, "-"+name+"="+f.Lookup(name).Value.String())
	}
	var all sync.WaitGroup
	for _, addresses := range lists {
		for _, address := range addresses {
			all.Go(func() { runIsolated(address, append([]string{"-dir", filepath.Join(data, address)}, common...)) })
		}
	}
	all.Wait()
	must(0, os.RemoveAll(data))
	printReport(out, 0)
}

// runIsolated runs one machine. An agent keeps notes in /dev/shm, so each machine gets its own.
func runIsolated(address string, flags []string) {
	args := append([]string{"netns", "exec", address}, isolated...)
	if !strings.HasPrefix(address, fmt.Sprintf("10.0.%d.", hostsSubnet)) {
		// Agents run at -10. A store that they starved of the shared cores would look like a full link.
		args = append(args, "nice", "-n", "-15")
	}
	args = append(args, "sh", "-c", `mount -t tmpfs tmpfs /dev/shm && exec "$@"`, "-", must(os.Executable()), "machine", "-me", address)
	cmd := exec.Command("ip", append(args, flags...)...)
	cmd.Stdout, cmd.Stderr = os.Stderr, os.Stderr
	if err := cmd.Run(); err != nil {
		log.Print(address, ": ", err) // the report says what is missing
	}
}

const hostsSubnet = 3

func portOf(subnet, machine int) string { return fmt.Sprintf("port%d-%d", subnet, machine) }

// cutLinks makes some hosts fall silent in the fan-out, as if they had lost their power.
func cutLinks(p *plan) {
	set := func(state string) {
		for i := p.Hosts - p.Cut + 1; i <= p.Hosts; i++ {
			execute("ip", "link", "set", portOf(hostsSubnet, i), state)
		}
	}
	sleepUntil(p.startOf("fanout") + 1)
	set("down")
	sleepUntil(p.startOf("step1"))
	set("up")
}

func makeSwitch() {
	must(0, os.MkdirAll("/run/netns", 0o755))
	must(0, syscall.Mount("tmpfs", "/run/netns", "tmpfs", 0, ""))
	execute("ip", "link", "add", "name", "switch", "up", "type", "bridge")
}

// plugIn makes a network namespace for each of some machines, and returns their addresses, which name the namespaces too.
func plugIn(subnet, count int, mibPerSecond float64) (addresses []string) {
	limit := []string{"root", "tbf", "rate", fmt.Sprintf("%.0fbps", mibPerSecond*mib), "burst", "512kb", "latency", "20ms"}
	for i := 1; i <= count; i++ {
		address, port := fmt.Sprintf("10.0.%d.%d", subnet, i), portOf(subnet, i)
		execute("ip", "netns", "add", address)
		execute("ip", "link", "add", "name", port, "up", "master", "switch", "type", "veth", "peer", "name", "eth0", "netns", address)
		execute("ip", "-n", address, "address", "add", address+"/16", "dev", "eth0")
		execute("ip", "-n", address, "link", "set", "eth0", "up")
		execute("ip", "-n", address, "link", "set", "lo", "up")
		execute("tc", append([]string{"qdisc", "add", "dev", port}, limit...)...)
		execute("tc", append([]string{"-n", address, "qdisc", "add", "dev", "eth0"}, limit...)...)
		addresses = append(addresses, address)
	}
	return addresses
}

func execute(program string, args ...string) {
	output, err := exec.Command(program, args...).CombinedOutput()
	if err != nil {
		log.Fatalf("%s %s: %s", program, strings.Join(args, " "), cmp.Or(string(output), err.Error()))
	}
}
