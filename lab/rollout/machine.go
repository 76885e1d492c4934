package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/tidemark/tidemark/internal/security/certs"
)

// The stores have no TLS, and their keys are fixed, so a run belongs on a private network.
const (
	storePort = "7400"
	nodePort  = "7401"
	accessKey = "rollout"
	secretKey = "rollout-rollout-rollout"
)

var bucketSettings = fmt.Sprintf("bucket = \"tidemark\"\naccess_key = %q\nsecret_key = %q\n", accessKey, secretKey)

// programs says which version runs, and how.
type programs struct {
	bin, agentFlags string
	profile         int
}

func (p *programs) addFlags(f *flag.FlagSet) {
	f.StringVar(&p.bin, "bin", "bin", "the `folder` that has tidemark and tidemark-lab, of any version")
	f.StringVar(&p.agentFlags, "agent-flags", "--cache-size 4GiB", "the agents' flags, in which {address} stands for the host's address")
	f.IntVar(&p.profile, "profile-s", 0, "profile the agents of hosts 1 and 2 for so many seconds of each phase")
}

// A machine plays one role in a run: a store, a node or a host.
type machine struct {
	*plan
	programs
	key     string
	running *exec.Cmd
}

func runMachine(args []string) {
	m := &machine{plan: &plan{}}
	f := flag.NewFlagSet("machine", flag.ExitOnError)
	m.plan.addFlags(f)
	m.programs.addFlags(f)
	f.StringVar(&m.Machine, "me", "", "this machine's `address`, which one of the three lists has")
	nodes := f.String("nodes", "", "the `addresses` of the catalog's machines, with commas between them")
	stores := f.String("stores", "", "the `addresses` of the stores' machines")
	hosts := f.String("hosts", "", "the `addresses` of the hosts")
	f.StringVar(&m.key, "key", "", "a throwaway master key's `file`, the same on all nodes")
	f.StringVar(&m.Certs, "certs", "", "the `folder` that `rollout certs` has made; without it there is no TLS")
	f.StringVar(&m.Dir, "dir", "", "an empty `folder` for data")
	f.StringVar(&m.Out, "out", "", "the `folder` for results and logs")
	f.Int64Var(&m.Start, "start", 0, "when the run begins, in Unix seconds; the cluster must be up by then")
	f.Parse(args)
	if slices.Contains([]string{m.Machine, *nodes, *stores, *hosts, m.key, m.Dir, m.Out}, "") || m.Start == 0 {
		log.Fatal("give -me, -nodes, -stores, -hosts, -key, -dir, -out and -start")
	}
	m.Nodes, m.Stores = withPort(*nodes, nodePort), withPort(*stores, storePort)
	m.Hosts, m.Host = strings.Count(*hosts, ",")+1, slices.Index(strings.Split(*hosts, ","), m.Machine)
	must(0, m.check())
	if now() > m.phases()[1].from {
		log.Fatal("-start is too long ago")
	}
	m.Dir = must(filepath.Abs(m.Dir))
	if m.Certs != "" {
		m.Certs = must(filepath.Abs(m.Certs))
	}
	must(0, errors.Join(os.MkdirAll(m.Dir, 0o755), os.MkdirAll(m.Out, 0o755)))
	err := m.play()
	m.stop()
	must(0, err)
}

func withPort(addresses, port string) (all []string) {
	for address := range strings.SplitSeq(addresses, ",") {
		all = append(all, net.JoinHostPort(address, port))
	}
	return all
}

func (m *machine) play() error {
	role, start := "host", m.startAgent
	switch {
	case slices.Contains(m.Stores, net.JoinHostPort(m.Machine, storePort)):
		role, start = "store", m.startStore
	case slices.Contains(m.Nodes, net.JoinHostPort(m.Machine, nodePort)):
		role, start = "node", m.startNode
	case m.Host < 0:
		return fmt.Errorf("%s is in none of -nodes, -stores and -hosts", m.Machine)
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	go keepSampling(ctx, m.plan, role)
	if err := start(); err != nil {
		return fmt.Errorf("the %s %s did not start; see its log in %s: %w", role, m.Machine, m.Out, err)
	}
	defer time.Sleep(time.Second) // for a last sample
	if role == "host" {
		if m.profile > 0 && (m.Host == 1 || m.Host == 2) {
			go m.profileAgent(m.profile)
		}
		return runGuests(m.plan)
	}
	m.awaitEnd()
	return nil
}

// awaitEnd returns a little after the hosts have emptied the buckets, or have run out of time for that.
func (m *machine) awaitEnd() {
	sleepUntil(m.startOf("delete"))
	for a := newAPI(m.plan, 0); now() < m.startOf("delete")+float64(m.End); time.Sleep(time.Second) {
		objects, _, err := a.listLayers(m.Stores)
		if err == nil && objects == 0 {
			break
		}
	}
	time.Sleep(4 * time.Second)
}

// startStore starts the lab's store, which keeps objects in memory, checks signatures and checksums, and delays each request.
func (m *machine) startStore() error {
	m.write("memory-store.json", fmt.Sprintf(`{"Delay": %d}`, time.Duration(m.DelayMS)*time.Millisecond))
	settings := fmt.Sprintf("listen = \":%s\"\ndir = %q\n%s", storePort, m.Dir+"/objects", bucketSettings)
	m.start("tidemark-lab", "store", "--config", m.write("store.toml", settings))
	return await(func() error { return m.get("http://" + net.JoinHostPort(m.Machine, storePort) + "/healthz") })
}

// startNode starts a node with the product's defaults.
func (m *machine) startNode() error {
	for _, store := range m.Stores {
		if err := await(func() error { return m.get("http://" + store + "/healthz") }); err != nil {
			return err
		}
	}
	me := net.JoinHostPort(m.Machine, nodePort)
	key := m.write("master.key", string(must(os.ReadFile(m.key))))
	settings := fmt.Sprintf("url = %q\nlisten = \":%s\"\ndir = %q\nmaster_key = %q\n", m.urlOf(me), nodePort, m.Dir+"/node", key)
	settings += fmt.Sprintf("founders = [\"%s\"]\n", strings.Join(newAPI(m.plan, 0).nodes, `", "`))
	flags := []string{"--insecure"}
	if m.Certs != "" {
		flags = nil
		settings += fmt.Sprintf("credential = %q\n[access]\ngrants = false\n", credentialIn(m.Certs, certs.Node, m.Machine))
	}
	for _, store := range m.Stores {
		settings += fmt.Sprintf("[[store]]\nurl = %q\n%s", "http://"+store, bucketSettings)
	}
	m.start("tidemark", append([]string{"serve", "--config", m.write("node.toml", settings)}, flags...)...)
	return await(func() error { return m.get(m.urlOf(me) + "/readyz") })
}

// startAgent does not wait for the agent's registration, because the guests repeat their calls.
func (m *machine) startAgent() error {
	must(0, os.MkdirAll(m.Dir+"/volumes", 0o755))
	args := []string{"agent", "--host", m.Machine, "--mount", m.Dir + "/volumes", "--state", m.Dir + "/state", "--cache", m.Dir + "/cache"}
	for _, node := range m.Nodes {
		if err := await(func() error { return m.get(m.urlOf(node) + "/readyz") }); err != nil {
			return err
		}
		args = append(args, "--node", m.urlOf(node))
	}
	if m.Certs != "" {
		args = append(args, "--credential", credentialIn(m.Certs, certs.Host, m.Machine))
	}
	m.start("tidemark", append(args, strings.Fields(strings.ReplaceAll(m.agentFlags, "{address}", m.Machine))...)...)
	return await(func() error {
		_, err := os.Stat(m.Dir + "/state/agent.sock")
		return err
	})
}

func (m *machine) write(name, text string) (path string) {
	path = filepath.Join(m.Dir, name)
	must(0, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func (m *machine) start(program string, args ...string) {
	output := must(os.Create(filepath.Join(m.Out, m.Machine+".log")))
	m.running = exec.Command(must(filepath.Abs(filepath.Join(m.bin, program))), args...)
	m.running.Stdout, m.running.Stderr = output, output
	m.running.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	must(0, m.running.Start())
}

// stop ends the machine's program, and kills it if it is slow.
func (m *machine) stop() {
	if m.running == nil {
		return
	}
	group := -m.running.Process.Pid
	_ = syscall.Kill(group, syscall.SIGTERM) // it may have ended
	timer := time.AfterFunc(3*time.Second, func() { _ = syscall.Kill(group, syscall.SIGKILL) })
	defer timer.Stop()
	_ = m.running.Wait() // the guests have judged it
}

func await(ready func() error) error {
	for began := time.Now(); ; time.Sleep(200 * time.Millisecond) {
		err := ready()
		if err == nil || time.Since(began) > patience {
			return err
		}
	}
}

func (m *machine) get(url string) error {
	client := http.Client{Timeout: 5 * time.Second, Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: m.schedulerTLS()}}
	answer, err := client.Get(url)
	if err != nil {
		return err
	}
	answer.Body.Close()
	if answer.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %s", url, answer.Status)
	}
	return nil
}
