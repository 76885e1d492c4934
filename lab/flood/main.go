// Flood measures how much one busy host or tenant delays another. It starts a cluster with grants,
// and lets a quiet tenant pin and add layers at a fixed rate. Meanwhile it runs one flood of
// requests after another, each in a process of its own. Give the nodes few cores, or no flood can
// saturate them:
//
//	go run ./lab/flood -binary bin/tidemark -node-cores 2
//
// Each row has the quiet tenant's times, the longest stall of the machine itself, and the cores that
// the nodes used.
package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"maps"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/security/certs"
	"github.com/tidemark/tidemark/lab/latency"
)

var (
	binary     = flag.String("binary", "bin/tidemark", "the nodes' program")
	nodeCores  = flag.String("node-cores", "2", "GOMAXPROCS for each node")
	floodCores = flag.String("flood-cores", "4", "GOMAXPROCS for the flood")
	shards     = flag.Int("shards", 4, "how many shards; with 1, the tenants always share theirs")
	duration   = flag.Duration("duration", 5*time.Second, "how long to measure beside each flood")
	names      = flag.String("floods", strings.Join(slices.Sorted(maps.Keys(floods)), ","), "the floods to run in turn; join those to run at once with +, or say thief for all of one machine")
	quietRate  = flag.Int("quiet-rate", 100, "how many sandboxes the quiet tenant starts each second, on a host for each hundred")
	ownHost    = flag.Bool("own-host", false, "flood from a host that has a sandbox of the quiet tenant")
	child      = flag.String("child", "", "run this flood, on the stage that is on standard input")
)

// A stage is what a tenant's processes need to reach the cluster. The flood's process reads it as
// JSON.
type stage struct {
	Nodes     []string
	Authority string
	Dir       string
	Namespace string
	APIKey    string
	// Snapshot is the tenant's own, and 58 layers deep.
	Snapshot string
}

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	run := measureAll
	if *child != "" {
		run = runFlood
	}
	if err := run(ctx); err != nil {
		log.Print(err)
		os.Exit(1)
	}
}

func measureAll(ctx context.Context) (err error) {
	dir, err := os.MkdirTemp("", "tidemark-flood-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	os.Setenv("GOMAXPROCS", *nodeCores)
	cluster, err := local.Start(ctx, local.Options{Binary: *binary, Dir: dir, Nodes: 3, Shards: *shards, Secure: true})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Close()) }()
	quiet, err := newStage(ctx, cluster, dir, "quiet")
	if err != nil {
		return err
	}
	busy, err := newStage(ctx, cluster, dir, "busy")
	if err != nil {
		return err
	}
	hosts := make([]machine, max(*quietRate/100, 1))
	for i := range hosts {
		hosts[i], err = quiet.newHost(ctx)
		if err != nil {
			return err
		}
	}
	if *ownHost {
		busy = quiet
	}
	fmt.Printf("%-10s %7s %7s %7s %7s %8s %6s  %s\n", "flood", "p50 ms", "p99 ms", "max ms", "failed", "stall ms", "cores", "the flood's answers each second")
	for name := range strings.SplitSeq(*names, ",") {
		if err := measureBeside(ctx, name, cluster, busy, quiet, hosts); err != nil {
			return err
		}
	}
	return nil
}

func newStage(ctx context.Context, cluster *local.Cluster, dir, namespace string) (stage, error) {
	s := stage{Nodes: cluster.File().URLs(), Authority: cluster.Authority(), Dir: dir, Namespace: namespace}
	admin, err := client.Config{Credential: cluster.Admin()}.HTTP()
	if err != nil {
		return s, err
	}
	key := &api.ApiKey{Name: namespace, Write: []string{namespace}, SignsGrants: true}
	made, err := api.NewAccessServiceClient(admin, s.Nodes[0]).CreateApiKey(ctx, &api.CreateApiKeyRequest{Key: key})
	if err != nil {
		return s, err
	}
	s.APIKey = made.Secret
	user, err := client.New(s.asUser())
	if err != nil {
		return s, err
	}
	defer user.Close(ctx)
	host, err := user.Register(ctx, "setup", "1")
	if err != nil {
		return s, err
	}
	draft, err := host.AddLayers(ctx, "", layers(58)...)
	if err != nil {
		return s, err
	}
	const listed = 1000 // a full page
	for i := range listed {
		snapshot, err := draft.Publish(ctx, "", map[string]string{"copy": fmt.Sprint(i)})
		if err != nil {
			return s, err
		}
		s.Snapshot = snapshot.Id
		if _, err := user.SetName(ctx, fmt.Sprintf("%s/app:%d", namespace, i), snapshot.Id); err != nil {
			return s, err
		}
	}
	if namespace == "busy" {
		err = publishLargePage(ctx, draft)
	}
	return s, errors.Join(err, draft.Release(ctx))
}

func layers(n int) []client.Source {
	return slices.Repeat([]client.Source{client.Bytes("disk", []byte("flood"))}, n)
}

func (s stage) asUser() client.Config {
	return client.Config{Nodes: s.Nodes, APIKey: s.APIKey, Authority: filepath.Join(s.Authority, certs.PublicFile)}
}

// A machine is a host with a certificate of its own.
type machine struct {
	*client.Host
	name   string
	config client.Config
}

func (s stage) newHost(ctx context.Context) (machine, error) {
	m := machine{name: fmt.Sprint(s.Namespace, time.Now().UnixNano())}
	m.config = client.Config{Nodes: s.Nodes, Credential: filepath.Join(s.Dir, m.name+".pem")}
	if _, err := certs.Issue(s.Authority, certs.Order{Role: certs.Host, Name: m.name}, m.config.Credential); err != nil {
		return m, err
	}
	c, err := client.New(m.config)
	if err != nil {
		return m, err
	}
	m.Host, err = c.Register(ctx, m.name, "1")
	return m, err
}

// schedule pins the tenant's snapshot on a machine.
func (s stage) schedule(ctx context.Context, m machine, labels map[string]string) (*client.Hold, error) {
	signer, err := client.NewSigner(s.APIKey)
	if err != nil {
		return nil, err
	}
	grant, err := signer.Sign(client.Grant{Host: m.name, Snapshot: s.Snapshot, Namespace: s.Namespace, Labels: labels, Deadline: time.Now().Add(time.Hour)})
	if err != nil {
		return nil, err
	}
	return m.WithGrant(grant).Pin(ctx, s.Snapshot)
}

func measureBeside(ctx context.Context, name string, cluster *local.Cluster, busy, quiet stage, hosts []machine) error {
	const rampUp = time.Second
	stopFlood, err := startFlood(ctx, name, busy)
	if err != nil {
		return err
	}
	time.Sleep(rampUp)
	stopProbe := probeMachine(quiet.Dir)
	cpuBefore := cpuSeconds(cluster.Nodes())
	began := time.Now()
	calls := quiet.measure(ctx, hosts)
	cores := (cpuSeconds(cluster.Nodes()) - cpuBefore) / time.Since(began).Seconds()
	stall, probeErr := stopProbe()
	answers, err := stopFlood()
	fmt.Printf("%-10s %7.1f %7.1f %7.1f %7d %8d %6.1f  %s", name,
		calls.Times.Millis(0.5), calls.Times.Millis(0.99), calls.Times.Millis(1), calls.Failures, stall.Milliseconds(), cores, answers)
	return errors.Join(err, probeErr)
}

// startFlood returns once the flood has begun. Stopping it returns its count of answers.
func startFlood(ctx context.Context, name string, s stage) (stop func() (string, error), err error) {
	flood := exec.CommandContext(ctx, os.Args[0], "-child", name)
	flood.Env = append(os.Environ(), "GOMAXPROCS="+*floodCores)
	flood.Stderr = os.Stderr
	input, err := flood.StdinPipe()
	if err != nil {
		return nil, err
	}
	output, err := flood.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := flood.Start(); err != nil {
		return nil, err
	}
	lines := bufio.NewReader(output)
	stop = func() (string, error) {
		input.Close()
		answers, err := lines.ReadString('\n')
		return answers, errors.Join(err, flood.Wait())
	}
	err = json.NewEncoder(input).Encode(s)
	if err == nil {
		_, err = lines.ReadString('\n')
	}
	if err != nil {
		_, stopErr := stop()
		return nil, errors.Join(err, stopErr)
	}
	return stop, nil
}

// measure starts sandboxes at a fixed rate, and times each one's Pin and AddLayers.
func (s stage) measure(ctx context.Context, hosts []machine) *latency.Recorder {
	var calls latency.Recorder
	sandboxes := int(duration.Seconds() * float64(*quietRate))
	latency.OpenLoop(sandboxes, *duration, func(i int, due time.Time) {
		m := hosts[i%len(hosts)]
		ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
		defer cancel()
		hold, err := s.schedule(ctx, m, nil)
		calls.Record(due, err)
		if err != nil {
			return
		}
		defer hold.Release(ctx)
		sent := time.Now()
		draft, err := m.Citing(hold.ID()).AddLayers(ctx, hold.Head(), layers(1)...)
		calls.Record(sent, err)
		if err == nil {
			_ = draft.Release(ctx) // the SDK goes on trying
		}
	})
	return &calls
}
