package audit

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
)

// A pool has the newest snapshots, deleted or not, for which users race.
type pool struct {
	mu  sync.Mutex
	ids []string
}

func (p *pool) add(id string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.ids = append(p.ids[max(0, len(p.ids)-7):], id)
}

// drop forgets a deleted snapshot, so that most moves succeed.
func (p *pool) drop(id string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if i := slices.Index(p.ids, id); i >= 0 && len(p.ids) > 1 {
		p.ids = slices.Delete(p.ids, i, i+1)
	}
}

func (p *pool) any() string {
	p.mu.Lock()
	defer p.mu.Unlock()
	return pick(p.ids)
}

// hotName returns one of three names. They change now and then, which keeps
// the history of each short enough for Porcupine.
func (a *audit) hotName() string {
	return fmt.Sprintf("hot/%d:%d", time.Since(a.began)/(10*time.Second), rand.N(3))
}

// raceForNames has users move, read and pin a few names, and delete whatever
// those have just left or are about to point to.
func (a *audit) raceForNames() {
	var targets pool
	for i := range 3 { // holders have different home shards
		holder := a.register(fmt.Sprint("publisher", i), "1")
		publish := func() { targets.add(a.publish(holder, "", nil)) }
		publish()
		a.repeat(60*time.Millisecond, publish)
	}
	for range 4 {
		var sent record
		a.repeat(10*time.Millisecond, func() {
			e := a.moveName(a.hotName(), targets.any())
			sent = append(sent, e)
			if e.Err == "snapshot_deleted" {
				targets.drop(e.Snapshot)
			}
			again := pick(sent)
			again.Op = "replay"
			a.setName(again)
		})
	}
	a.repeat(60*time.Millisecond, func() { a.remove(targets.any()) })
	a.repeat(10*time.Millisecond, func() { a.getName(a.hotName()) })
	a.repeat(10*time.Millisecond, func() { a.listName(a.hotName()) })
	for i := range 6 {
		host := a.host(a.distant, fmt.Sprint("reader", i))
		a.repeat(0, func() { a.pinName(host, a.hotName()) })
	}
}

// slowPins is a network on which a name has time to move between its lookup and the pin.
type slowPins struct{ next http.RoundTripper }

func (s slowPins) RoundTrip(req *http.Request) (*http.Response, error) {
	if req.Header.Get("Upgrade") != "" {
		return nil, errors.New("a trunk would hide the pins")
	}
	if strings.HasSuffix(req.URL.Path, "/Pin") {
		time.Sleep(rand.N(100 * time.Millisecond))
	}
	return s.next.RoundTrip(req)
}

// beginMove begins one move at a time, so that the dates of their tokens tell the rules which was begun later.
func (a *audit) beginMove() string {
	a.beginning.Lock()
	defer a.beginning.Unlock()
	time.Sleep(time.Millisecond) // the unit of those dates
	return a.begun("")
}

func (a *audit) moveName(name, to string) event {
	e := event{Op: "set", Token: a.beginMove(), Name: name, Snapshot: to}
	if rand.N(2) == 0 {
		e.Expected = new(a.getName(name))
	}
	if rand.N(20) == 0 {
		e.Snapshot = ""
	}
	e = a.setName(e)
	if e.Got != "" {
		a.remove(e.Got)
	}
	return e
}

func (a *audit) setName(e event) event {
	var reply struct{ Previous string }
	e = a.begin(e)
	e.Err = a.call("SetName", fields{"token": e.Token, "name": e.Name, "snapshot": e.Snapshot, "expected": e.Expected}, &reply)
	e.Got = reply.Previous
	return a.end(e)
}

func (a *audit) point(name, to string) event {
	return a.setName(event{Op: "set", Token: a.beginMove(), Name: name, Snapshot: to})
}

func (a *audit) getName(name string) string {
	var reply struct{ Snapshot string }
	e := a.begin(event{Op: "get", Name: name})
	e.Err = a.call("GetName", fields{"name": name}, &reply)
	e.Got = reply.Snapshot
	return a.end(e).Got
}

type named struct{ Name, Snapshot string }

// listName reads a name through a listing. No other name starts with it.
func (a *audit) listName(name string) {
	e := a.begin(event{Op: "get", Name: name})
	for _, n := range list[named](a, "ListNames", "names", fields{"prefix": name}) {
		e.Got += n.Snapshot
	}
	a.end(e)
}

func (a *audit) pinName(host *client.Host, name string) {
	e := a.begin(event{Op: "pin", Name: name})
	hold, err := host.Pin(a.ctx, name)
	e.Err = message(err)
	if errors.Is(err, api.NotFound) {
		e.Err = "not_found"
	}
	if err != nil {
		a.end(e)
		return
	}
	e.Got = hold.Snapshot()
	a.end(e)
	a.readAndRelease(hold)
}

func (a *audit) readAndRelease(hold *client.Hold) {
	e := a.begin(event{Op: "read", Snapshot: hold.Snapshot()})
	data, err := hold.Read(a.ctx, 0)
	e.Got, e.Err = string(data), message(errors.Join(err, hold.Release(a.ctx)))
	a.end(e)
}

func message(err error) string {
	if err == nil {
		return ""
	}
	return err.Error()
}

// prune makes six snapshots and two bystanders, and has all but the last two
// pruned. The first has a name, and the second may get one just in time.
func (a *audit) prune(holder string) {
	round := token()
	labels := map[string]string{"round": round, "kind": "cache"}
	all := []string{a.publish(holder, "other", labels), a.publish(holder, "pruned", map[string]string{"round": round})}
	for range 6 {
		all = append(all, a.publish(holder, "pruned", labels))
		time.Sleep(2 * time.Millisecond) // ages are in milliseconds
	}
	a.point(round+":early", all[2])
	run := func(flags ...string) event {
		e := a.begin(event{Op: "prune", Name: strings.Join(flags, " "), List: all})
		e.Output, e.Err = a.command(nil, append(flags, "prune", "--now=true", "--namespace=pruned", "--label=round="+round, "--label=kind=cache")...)
		return e
	}
	survey := func(e event, want []string) {
		e.Want = "left: " + strings.Join(want, " ")
		e.Got = "left: " + strings.Join(slices.DeleteFunc(slices.Clone(all), func(id string) bool {
			return a.call("GetSnapshot", fields{"snapshot": id}, nil) != ""
		}), " ")
		a.end(e)
	}
	survey(run("--keep-last=1", "--dry-run=true"), all)
	survey(run("--older-than=1h", "--yes=true"), all)

	late := make(chan event)
	time.AfterFunc(rand.N(80*time.Millisecond), func() { late <- a.point(round+":late", all[3]) })
	e := run("--keep-last=2", "--yes=true")
	spared := 3
	if (<-late).Err == "" {
		spared++
	}
	survey(e, slices.Concat(all[:spared], all[6:]))
}
