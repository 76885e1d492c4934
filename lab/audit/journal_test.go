package audit

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
)

// TestMain lets the test binary be a host's agent, which the audit kills.
func TestMain(m *testing.M) {
	if os.Getenv("AUDIT_HOST_AGENT") == "" {
		os.Exit(m.Run())
	}
	fmt.Println("failed", hostAgent(context.Background(), os.Args[1], os.Args[2], os.Args[3], os.Args[4:]))
}

// hostAgent recovers, and waits for a line. Then it starts and stops VMs, and
// says what it does with the holds of those that outlive it.
func hostAgent(ctx context.Context, path, holder, snapshot string, nodes []string) error {
	sdk, err := client.New(client.Config{Nodes: nodes, Credential: os.Getenv("TIDEMARK_CREDENTIAL")})
	if err != nil {
		return err
	}
	journal, err := sdk.OpenJournal(ctx, path)
	if err != nil {
		return err
	}
	kept, err := journal.Recover(ctx, func(vm string) bool { return vm == "running" })
	if err != nil {
		return err
	}
	line := "recovered"
	for _, k := range kept {
		if k.Lost || k.Owner != "running" {
			return fmt.Errorf("Recover returned %+v", k)
		}
		line += " " + k.Hold.ID()
	}
	fmt.Println(line)
	if _, err := fmt.Scanln(); err != nil {
		return err
	}
	failed := make(chan error)
	for range 4 {
		go func() { failed <- shortLives(ctx, sdk.Host(holder).Journalled(journal, "stopped"), snapshot) }()
	}
	go func() { failed <- longLives(ctx, sdk.Host(holder).Journalled(journal, "running"), snapshot, kept) }()
	return <-failed
}

func shortLives(ctx context.Context, host *client.Host, snapshot string) error {
	for {
		hold, err := host.Pin(ctx, snapshot)
		if err != nil {
			return err
		}
		draft, err := host.AddLayers(ctx, hold.Head(), client.Bytes("disk", []byte(token())))
		if err != nil {
			return err
		}
		if err := errors.Join(draft.Upload(ctx), draft.Release(ctx), hold.Release(ctx)); err != nil {
			return err
		}
	}
}

func longLives(ctx context.Context, host *client.Host, snapshot string, vms []client.Kept) error {
	for ; ; time.Sleep(5 * time.Millisecond) {
		hold, err := host.Pin(ctx, snapshot)
		if err != nil {
			return err
		}
		fmt.Println("granted", hold.ID())
		for vms = append(vms, client.Kept{Hold: hold}); len(vms) > 16; {
			i := rand.N(len(vms))
			fmt.Println("releasing", vms[i].Hold.ID())
			if err := vms[i].Hold.Release(ctx); err != nil {
				return err
			}
			vms = slices.Delete(vms, i, i+1)
		}
	}
}

// A lifespan says when an agent is killed.
type lifespan int

const (
	whileRecovering lifespan = iota
	whileWorking
	// atTheEnd leaves the agent idle once it has recovered. It still has to answer roll calls, or deletion would wait for its ticket.
	atTheEnd
)

// crashAgents kills one host's agent again and again, also while it recovers.
func (a *audit) crashAgents(host string) {
	holder := a.register(host, "1")
	args := append([]string{filepath.Join(a.dir, host+".journal"), holder, a.publish(holder, "", nil)}, a.nodes...)
	a.users.Go(func() {
		for lived := false; !lived || a.stormy(); lived = true {
			a.agentsLife(holder, args, whileRecovering)
			a.agentsLife(holder, args, whileWorking)
			time.Sleep(50 * time.Millisecond)
		}
		a.users.Add(1) // until it has recovered
		a.background.Go(func() { a.agentsLife(holder, args, atTheEnd) })
	})
}

func (a *audit) agentsLife(holder string, args []string, until lifespan) {
	idle := func() {}
	if until == atTheEnd {
		idle = sync.OnceFunc(a.users.Done)
		defer idle()
	}
	ctx, kill := context.WithCancel(a.working)
	defer kill()
	cmd := exec.CommandContext(ctx, os.Args[0], args...)
	cmd.Env = append(os.Environ(), "AUDIT_HOST_AGENT=1", "TIDEMARK_CREDENTIAL="+a.credential)
	cmd.Stderr = os.Stderr
	in, noInput := cmd.StdinPipe()
	out, noOutput := cmd.StdoutPipe()
	if err := errors.Join(noInput, noOutput, cmd.Start()); err != nil {
		a.note(event{Op: "host agent", Holder: holder, Err: err.Error()})
		return
	}
	if until == whileRecovering {
		time.AfterFunc(rand.N(40*time.Millisecond), kill)
	}
	for lines := bufio.NewScanner(out); lines.Scan(); {
		words := strings.Fields(lines.Text())
		e := a.begin(event{Op: words[0], Holder: holder, List: words[1:]})
		switch e.Op {
		case "failed":
			e.Op, e.Err = "host agent", lines.Text()
		case "recovered":
			e.Got = strings.Join(a.holds(holder), " ")
			if until == atTheEnd {
				idle()
				break
			}
			fmt.Fprintln(in)
			time.AfterFunc(rand.N(150*time.Millisecond), kill)
		}
		a.end(e)
	}
	e := event{Op: "host agent", Holder: holder}
	if err := cmd.Wait(); ctx.Err() == nil {
		e.Err = fmt.Sprint("it ended by itself: ", err)
	}
	a.note(e)
}
