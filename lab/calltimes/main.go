// Calltimes is the Go client of run.sh.
package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"log"
	"os"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/client/agentclient"
	"github.com/tidemark/tidemark/internal/local/clusterfile"
)

var ctx, purge = context.Background(), client.SandboxDeletion{Mode: api.TrashMode_TRASH_MODE_PURGE}

func must[T any](result T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return result
}

func timed[T any](what string, call func() (T, error)) T {
	began := time.Now()
	result := must(call())
	fmt.Println(time.Since(began).Seconds()*1000, what)
	return result
}

func names(prefix string, count int) (all []string) {
	for n := range count {
		all = append(all, fmt.Sprint(prefix, "-", n+1))
	}
	return all
}

func main() {
	key, authority := os.Getenv("TIDEMARK_API_KEY"), os.Getenv("TIDEMARK_AUTHORITY")
	nodes := must(clusterfile.Load(os.Getenv("TIDEMARK_CLUSTER"))).URLs()
	cluster := must(client.New(client.Config{Nodes: nodes, APIKey: key, Authority: authority}))
	host := must(agentclient.NewRemote(agentclient.Remote{URL: os.Getenv("TIDEMARK_AGENT"), APIKey: key, Authority: authority}))
	must(cluster.Sandbox(ctx, "rl/start"))
	must(host.ListVolumes(ctx, &api.ListVolumesRequest{}))
	box, volume := "rl/"+os.Args[1], "rl@"+os.Args[1]
	timeSandboxes(cluster, box)
	opened := timed("run", func() (*api.Volume, error) {
		terms := client.Grant{Host: "vm", NewSandbox: box, Source: must(cluster.SandboxID(ctx, "rl/start")), MayRollBack: true, Deadline: time.Now().Add(time.Hour)}
		opened := must(host.OpenVolume(ctx, &api.OpenVolumeRequest{Name: volume, Grant: must(must(client.NewSigner(key)).Sign(terms))}))
		_, err := host.StartVm(ctx, &api.StartVmRequest{Name: volume, Machine: "counter"})
		return opened.Volume, err
	})
	timeVolume(host, volume, opened.Path)
	must(cluster.DeleteSandbox(ctx, must(cluster.Sandbox(ctx, box)), purge))
}

func timeSandboxes(cluster *client.Client, name string) {
	create := func(what string, names []string, o client.SandboxOptions) {
		timed(what, func() (any, error) { return cluster.CreateSandboxes(ctx, names, o) })
	}
	list := func(what string, q client.SandboxQuery) []*api.Sandbox {
		return timed(what, func() (found []*api.Sandbox, _ error) {
			for box, err := range cluster.FindSandboxes(ctx, q) {
				found = append(found, must(box, err))
			}
			return found, nil
		})
	}
	labels := map[string]string{"only": name}
	create("create 1", []string{name}, client.SandboxOptions{Source: "rl/start", Labels: labels})
	one := list("list 1 by label", client.SandboxQuery{Namespace: "rl", Labels: labels})
	create("create 1,000", names(name, 1000), client.SandboxOptions{Source: name})
	many := list("list 1,000 by parent", client.SandboxQuery{Namespace: "rl", Parent: name})
	if len(one) != 1 || len(many) != 1000 {
		log.Fatalf("the listings have %d and %d sandboxes", len(one), len(many))
	}
	timed("delete 1,000", func() (any, error) { return cluster.DeleteSandboxes(ctx, many, purge) })
	timed("delete 1", func() (any, error) { return cluster.DeleteSandboxes(ctx, one, purge) })
}

func timeVolume(host *agentclient.Client, name, path string) {
	timed("ask 1 byte", func() (any, error) { return host.AskVm(ctx, &api.AskVmRequest{Name: name, Question: "x"}) })
	timed("ask 32 KiB", func() (any, error) {
		return host.AskVm(ctx, &api.AskVmRequest{Name: name, Question: strings.Repeat("x", 32<<10)})
	})
	timed("pause", func() (any, error) { return host.SetVmPaused(ctx, &api.SetVmPausedRequest{Name: name, Paused: true}) })
	timed("unpause", func() (any, error) { return host.SetVmPaused(ctx, &api.SetVmPausedRequest{Name: name}) })
	capture := func(size string, bytes int) string {
		file, data := must(os.OpenFile(path+"/data", os.O_WRONLY, 0)), make([]byte, bytes)
		rand.Read(data)
		must(file.Write(data))
		must(0, file.Close())
		step := timed("capture "+size, func() (*agentclient.Capture, error) {
			return host.Capture(ctx, &api.CheckpointVolumeRequest{Name: name})
		})
		timed("durable "+size, func() (any, error) { return step.Durable(ctx) })
		return step.Token
	}
	capture("4 KiB", 4<<10)
	step := capture("64 MiB", 64<<20)
	fork := func(what string, children []string) {
		req := &api.ForkVolumeRequest{Checkpoint: &api.CheckpointVolumeRequest{Name: name}}
		for _, child := range children {
			req.Children = append(req.Children, &api.Fork{Name: child})
		}
		timed(what, func() (any, error) { return host.ForkVolume(ctx, req) })
	}
	forks := names(name, 257)
	fork("fork 1", forks[:1])
	fork("fork 256", forks[1:])
	discard := func(name string) error {
		_, err := host.CloseVolume(ctx, &api.CloseVolumeRequest{Name: name, Discard: true})
		return err
	}
	timed("close 257, eight at once", func() (any, error) {
		var closing errgroup.Group
		closing.SetLimit(8)
		for _, child := range forks {
			closing.Go(func() error { return discard(child) })
		}
		return nil, closing.Wait()
	})
	timed("roll back", func() (any, error) {
		return host.RollBackVolume(ctx, &api.RollBackVolumeRequest{Name: name, To: &api.RollBackVolumeRequest_Capture{Capture: step}})
	})
	timed("start", func() (any, error) { return host.StartVm(ctx, &api.StartVmRequest{Name: name, Machine: "counter"}) })
	timed("stop", func() (any, error) { return host.StopVm(ctx, &api.StopVmRequest{Name: name}) })
	must(0, discard(name))
}
