package test

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

// TestMain lets the test binary stand in for a host agent, to be killed.
func TestMain(m *testing.M) {
	if os.Getenv("PLAY_HOST_AGENT") == "" {
		os.Exit(m.Run())
	}
	fmt.Fprintln(os.Stderr, hostAgent(os.Args[1], os.Args[2]))
	os.Exit(1)
}

// hostAgent recovers, starts one more VM that stays, and then starts and stops
// others as fast as it can. It prints the holds of those that stay.
func hostAgent(path, snapshot string) error {
	ctx := context.Background()
	sdk, err := client.New(client.Config{Nodes: []string{os.Getenv("NODE")}})
	if err != nil {
		return err
	}
	journal, err := sdk.OpenJournal(ctx, path)
	if err != nil {
		return err
	}
	kept, err := journal.Recover(ctx, stays)
	if err != nil {
		return err
	}
	host := sdk.Host(os.Getenv("TIDEMARK_HOLDER"))
	hold, err := host.Journalled(journal, "stays").Pin(ctx, snapshot)
	if err != nil {
		return err
	}
	// The kill may land when no VM has a hold. This one makes sure that there is something to recover.
	if _, err := host.Journalled(journal, "ends").Pin(ctx, snapshot); err != nil {
		return err
	}
	for _, k := range kept {
		fmt.Print(k.Hold.ID(), " ")
	}
	fmt.Println(hold.ID())
	failed := make(chan error)
	for vm := range 16 {
		go func() { failed <- churn(ctx, host.Journalled(journal, fmt.Sprint("vm", vm)), snapshot) }()
	}
	return <-failed
}

func stays(owner string) bool { return owner == "stays" }

func churn(ctx context.Context, host *client.Host, snapshot string) error {
	for {
		hold, err := host.Pin(ctx, snapshot)
		if err != nil {
			return err
		}
		draft, err := host.AddLayers(ctx, hold.Head(), randomLayers(1)...)
		if err != nil {
			return err
		}
		if err := errors.Join(draft.Release(ctx), hold.Release(ctx)); err != nil {
			return err
		}
	}
}

func (w *world) openJournal(sdk *client.Client, path string) *client.Journal {
	w.Helper()
	journal, err := sdk.OpenJournal(w.ctx, path)
	w.check(err)
	w.Cleanup(func() { w.check(journal.Close()) })
	return journal
}

func (w *world) wantHolds(host *client.Host, want ...string) {
	w.Helper()
	if got := w.holds(host); !slices.Equal(slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(want))) {
		w.Fatalf("the holder has the holds %v, want %v", got, want)
	}
}

// killedHostAgent kills an agent at work again and again, once with a node.
func killedHostAgent(w *world) {
	s := w.publish("", 2)
	path := filepath.Join(w.TempDir(), "journal")
	var staying []string
	for life := range 6 {
		agent := w.command(os.Args[0], path, s.Id)
		agent.Env = append(agent.Env, "PLAY_HOST_AGENT=1")
		agent.Stderr = os.Stderr
		out, err := agent.StdoutPipe()
		w.check(errors.Join(err, agent.Start()))
		line, err := bufio.NewReader(out).ReadString('\n')
		w.check(err)
		holds := strings.Fields(line)
		w.expect(slices.Equal(holds[:len(holds)-1], staying), line)
		staying = holds
		_, err = w.sdk.OpenJournal(w.ctx, path)
		w.wantError(err, client.ErrJournalInUse)

		idle := len(staying) + 1 // one more hold is there only to be recovered
		eventually(w, "the agent is busy", func() bool { return len(w.holds(w.host)) > idle+4 })
		if life == 3 {
			leader := w.leadingNode(shardOf(s.Id))
			leader.Kill()
			w.kill(agent)
			w.restart(leader)
		} else {
			w.kill(agent)
		}
	}
	w.delete(s)
	w.expect(len(w.holds(w.host)) > len(staying), "the agent to leave nothing behind")
	kept, err := w.openJournal(w.sdk, path).Recover(w.ctx, stays)
	w.check(err)
	w.wantHolds(w.host, staying...)
	w.waitForMarks()
	for _, k := range kept {
		w.check(errors.Join(readAll(w.ctx, k.Hold), k.Hold.Release(w.ctx)))
	}
	w.waitUntilGone(s.layers...)
}

func (w *world) kill(cmd *exec.Cmd) {
	w.Helper()
	w.check(cmd.Process.Kill())
	_ = cmd.Wait() // it says that it was killed
	w.expect(cmd.ProcessState.ExitCode() == -1, cmd.ProcessState)
}

// A snare is a network that, once it is set, keeps a copy of each request for a
// hold and never answers it. It delivers Pins at once, and AddLayers not yet.
type snare struct {
	set    chan struct{}
	caught chan *http.Request
}

func (s snare) RoundTrip(req *http.Request) (*http.Response, error) {
	call := path.Base(req.URL.Path)
	if req.Method != http.MethodPost {
		return nil, errors.New("no trunks")
	}
	select {
	case <-s.set:
	default:
		call = ""
	}
	if call != "Pin" && call != "AddLayers" {
		return http.DefaultTransport.RoundTrip(req)
	}
	body, _ := io.ReadAll(req.Body)
	late := req.Clone(context.Background())
	late.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(body)), nil }
	req.Body, _ = late.GetBody()
	if call == "Pin" {
		if resp, err := http.DefaultTransport.RoundTrip(req); err == nil {
			resp.Body.Close()
		}
	}
	s.caught <- late
	<-req.Context().Done()
	return nil, req.Context().Err()
}

// requestsOnTheirWay ends a client whose requests are in the network, and has
// them arrive after its successor has recovered.
func requestsOnTheirWay(w *world) {
	s := w.publish("", 1)
	path := filepath.Join(w.TempDir(), "journal")
	network := snare{make(chan struct{}), make(chan *http.Request, 100)}
	sdk, err := client.New(client.Config{Nodes: w.cluster.File().URLs(), NodeHTTP: &http.Client{Transport: network}})
	w.check(err)
	journal := w.openJournal(sdk, path)
	host := sdk.Host(w.host.ID())
	draft, err := host.Journalled(journal, "stays").AddLayers(w.ctx, s.Head, randomLayers(1)...)
	w.check(err)
	published, err := draft.Publish(w.ctx, w.namespace(), nil)
	w.check(err)

	close(network.set)
	var callers sync.WaitGroup
	callers.Go(func() { _, _ = host.Journalled(journal, "dead").Pin(w.ctx, s.Id) })
	callers.Go(func() { _, _ = host.Journalled(journal, "dead").AddLayers(w.ctx, s.Head, randomLayers(1)...) })
	late := []*http.Request{<-network.caught, <-network.caught}
	w.check(journal.Close()) // first, so that it learns no more than if the process had died
	w.expect(sdk.Close(w.within(time.Millisecond)) != nil, "the requests to be settled")
	callers.Wait()

	kept, err := w.openJournal(w.sdk, path).Recover(w.ctx, stays)
	w.check(err)
	for _, req := range late {
		eventually(w, "the late request is answered", func() bool {
			req.Body, _ = req.GetBody()
			status, _ := w.do(req)
			return status == http.StatusOK
		})
	}
	w.wantHolds(w.host, draft.ID())
	again, err := kept[0].Draft.Publish(w.ctx, w.namespace(), nil)
	w.check(errors.Join(err, kept[0].Draft.Release(w.ctx)))
	w.expect(again.Id == published.Id, "a second snapshot")
}

// interruptedCommands stops runs of the CLI while the store keeps them waiting.
func interruptedCommands(w *world, stallTransfers stall) {
	s := w.publish("", 1)
	var own *client.Host
	file := filepath.Join(w.TempDir(), "copy")
	read := []string{"read", s.Head, file}
	command := func(args ...string) *exec.Cmd {
		cmd := w.command(localtest.Binary(w), args...)
		cmd.Env = append(cmd.Env, "TIDEMARK_HOLDER=")
		return cmd
	}
	begin := func(args ...string) (cmd *exec.Cmd, hold string) {
		before := w.holds(own)
		cmd = command(args...)
		w.check(cmd.Start())
		eventually(w, "the command has its hold", func() bool {
			fresh := slices.DeleteFunc(w.holds(own), func(h string) bool { return slices.Contains(before, h) })
			hold = strings.Join(fresh, " ")
			return hold != ""
		})
		return cmd, hold
	}
	w.run(command(read...), 0)
	machine, err := os.Hostname()
	w.check(err)
	own = w.sdk.Host(w.jq(`.[0].id`, "holders", machine+"/cli"))
	given := w.jq(`.[0].hold.id`, "pin", s.Id, "--holder", own.ID()) // the user's now, so no run may touch it

	endStall := stallTransfers()
	defer endStall()
	patient, patientHold := begin(read...)
	for _, args := range [][]string{read, {"add", "disk=" + file, "--holder", own.ID()}} {
		killed, killedHold := begin(args...)
		w.kill(killed)
		w.wantHolds(own, given, patientHold, killedHold)
	}
	interrupted, interruptedHold := begin(read...)
	w.wantHolds(own, given, patientHold, interruptedHold)
	w.check(interrupted.Process.Signal(syscall.SIGINT))
	w.expect(interrupted.Wait() != nil, "success")
	w.wantHolds(own, given, patientHold)
	endStall()
	w.check(patient.Wait())
	w.wantHolds(own, given)
	left, _ := filepath.Glob(filepath.Join(filepath.Dir(w.cluster.Path()), "state", "*", "*", "*"))
	w.expect(len(left) == 0, left)
}

// fencedZombie has a host go on after its fence, once its layers are gone.
func fencedZombie(w *world) {
	s := w.publish("", 1)
	path := filepath.Join(w.TempDir(), "journal")
	journal := w.openJournal(w.sdk, path)
	hold, err := w.host.Journalled(journal, "stays").Pin(w.ctx, s.Id)
	w.check(err)
	w.check(errors.Join(readAll(w.ctx, hold), journal.Close()))
	w.delete(s)
	w.check(w.sdk.Fence(w.ctx, w.host.ID(), "test"))
	w.waitUntilGone(s.layers...)
	w.wantError(readAll(w.ctx, hold), client.ErrReleased)
	w.wantError(w.host.KeepAlive(w.ctx), api.HolderFenced)
	w.wantText(w.cli(4, "heartbeat"), "holder_fenced")
	kept, err := w.openJournal(w.sdk, path).Recover(w.ctx, stays)
	w.expect(err == nil && len(kept) == 1 && kept[0].Lost && kept[0].Owner == "stays", kept)
}
