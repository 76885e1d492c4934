package audit

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	// silence is both hosts.suspect_after and hosts.fence_agent.after.
	silence      = 3 * time.Second
	agentTimeout = time.Second
)

// A host's name starts with its part.
const (
	living   = "living"   // it never stops sending heartbeats
	napping  = "napping"  // it stops and goes on, and the agent cannot reach it
	dying    = "dying"    // it stops for good, but its VM reads on
	rebooted = "rebooted" // it stops for good, and has a newer life
	mute     = "mute"     // it sends none
)

// fenceAgent is the webhook. It fails in each way that must not fence.
func (a *audit) fenceAgent(w http.ResponseWriter, r *http.Request) {
	var told struct{ Host, Holder string }
	_ = json.NewDecoder(r.Body).Decode(&told) // the rules object to an unknown holder
	e := a.begin(event{Op: "agent", Name: told.Host, Holder: told.Holder, Got: token()})
	e.Err = pick([]string{"500", "false", "garbage", "late"})
	if strings.HasPrefix(told.Host, dying) && rand.N(2) == 0 {
		e.Err = ""
	}
	a.end(e)
	switch e.Err {
	case "500":
		w.WriteHeader(http.StatusInternalServerError)
	case "garbage":
		fmt.Fprint(w, "ok")
		return
	case "late":
		<-r.Context().Done()
		return
	}
	fmt.Fprintf(w, `{"fenced": %v, "evidence": %q}`, e.Err != "false", e.Got)
}

// watchHosts has enough living hosts that the silent ones are a minority.
func (a *audit) watchHosts() {
	for i := range 6 {
		holder := a.register(fmt.Sprint(living, i), "1")
		a.background.Go(func() { a.shout(holder) })
	}
	for i := range 2 {
		host := a.sdk.Host(a.register(fmt.Sprint(living, "-sdk", i), "1"))
		a.background.Go(func() { _ = host.KeepAlive(a.working) }) // the rules see if it ends early
	}
	quiet := map[string]string{}
	for _, part := range []string{mute, rebooted, napping} {
		holder := a.register(part, "1")
		var reply struct{ Hold withID }
		a.must("Pin", fields{"token": token(), "holder": holder, "snapshot": a.publish(holder, "", nil)}, &reply)
		quiet[holder] = reply.Hold.ID
		switch part {
		case rebooted:
			a.register(part, "2")
			a.beat(holder)
		case napping:
			a.repeat(0, func() { a.nap(holder) })
		}
	}
	a.repeat(200*time.Millisecond, func() {
		a.look("")
		for holder, hold := range quiet {
			a.lookAtHolds(holder, hold)
		}
	})
	a.repeat(0, a.die)
}

// shout sends each heartbeat to every node, so a leader that can hear does.
func (a *audit) shout(holder string) {
	var tries sync.WaitGroup
	defer tries.Wait()
	for ; a.working.Err() == nil; time.Sleep(silence / 8) {
		for _, node := range a.nodes {
			tries.Go(func() { a.try(a.https, silence, node, "Heartbeat", fields{"holder": holder}, nil) })
		}
	}
}

func (a *audit) beat(holder string) {
	e := a.begin(event{Op: "beat", Holder: holder})
	e.Err = a.call("Heartbeat", fields{"holder": holder}, nil)
	a.end(e)
}

// look notes the state of a host's lives, or of all hosts, and returns the last.
func (a *audit) look(host string) (state string) {
	e := a.begin(event{Op: "look"})
	for _, h := range list[holder](a, "ListHolders", "holders", fields{"host": host}) {
		e.Holder, e.Name, e.List, e.Got = h.ID, h.Host, nil, "fine"
		switch {
		case h.Fenced:
			e.Got = "fenced"
			e.List = strings.Fields(h.FenceReason)
		case h.Suspect:
			e.Got = "suspect"
		}
		a.end(e)
	}
	return e.Got
}

func (a *audit) lookAtHolds(holder string, holds ...string) (held bool) {
	inOrder := func(ids []string) string { return strings.Join(slices.Sorted(slices.Values(ids)), " ") }
	e := a.begin(event{Op: "holds", Holder: holder, Want: inOrder(holds)})
	e.Got = inOrder(a.holds(holder))
	return a.end(e).Got != ""
}

// nap is silent until it is a suspect, and then wakes.
func (a *audit) nap(holder string) {
	a.beat(holder)
	a.await("a silent host is a suspect", func() bool { return a.look(napping) == "suspect" })
	a.beat(holder)
	a.look(napping)
}

// die has a host fall silent while its VM reads a deleted snapshot, until the
// fence has ended its hold and the bytes are gone.
func (a *audit) die() {
	name := dying + token()
	holder := a.register(name, "1")
	l := a.newLineage(false)
	l.stored = true
	l.push(nil)
	vm := l.open(holder, -1) // a cache may have all of it, and never miss the layers
	cached := l.open(holder, 256<<10)
	if vm == nil || cached == nil {
		return
	}
	defer vm.close()
	defer cached.close()
	a.remove(l.snapshot)
	a.beat(holder)
	a.await("a dead host is fenced, and its layers go", func() bool {
		cached.read()
		reads := vm.read()
		holds := a.lookAtHolds(holder, vm.hold.ID(), cached.hold.ID())
		return a.look(name) == "fenced" && !holds && !reads
	})
	for range 10 {
		cached.read()
	}
	e := a.begin(event{Op: "zombie", Holder: holder, Want: "holder_fenced holder_fenced"})
	e.Got = a.call("Heartbeat", fields{"holder": holder}, nil) + " " +
		a.call("Pin", fields{"token": token(), "holder": holder, "layer": vm.hold.Head()}, nil)
	a.end(e)
}
