//go:build large

package realvm

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"testing"
	"time"
)

var (
	seed        = flag.Uint64("seed", 1, "varies the stress test")
	stressVMs   = flag.Int("vms", 2, "how many VMs the stress test runs at once")
	stressSteps = flag.Int("checkpoints", 14, "how many checkpoints the stress test takes of each VM")
)

// Guests rewrite random pages all the time, while their owners meddle. Every checkpoint is resumed and verified.
func TestFirecrackerUnderStress(t *testing.T) {
	r := newFirecrackerRig(t)
	r.run("Calm", func(r rig) { r.stress(false) })
	r.run("Kills", func(r rig) { r.stress(true) })
}

func (r rig) stress(withKills bool) {
	h := r.newHost()
	if withKills {
		h.needSurvivableKills()
	}
	var lives sync.WaitGroup
	defer lives.Wait()
	// A kill follows the start of some checkpoints, so that a slow machine still completes others.
	begun := make(chan struct{})
	for i := range *stressVMs {
		lives.Go(func() {
			r.run(fmt.Sprint("vm", i), func(r rig) {
				o := owner{name: fmt.Sprint("vm", i), random: rand.New(rand.NewPCG(*seed, uint64(i))), begun: begun}
				o.live(host{r, h.Agent})
			})
		})
	}
	go func() {
		lives.Wait()
		close(begun)
	}()
	random := rand.New(rand.NewPCG(*seed, uint64(*stressVMs)))
	seen, kills := 0, 0
	for range begun {
		seen++
		if withKills && seen%2 == 1 {
			time.Sleep(time.Duration(random.IntN(300)) * time.Millisecond)
			h.KillServer()
			kills++
		}
	}
	r.t.Logf("%d checkpoints, and %d kills of the agent's server", *stressVMs**stressSteps, kills)
}

// An owner runs one VM after another, each a fork of the last.
type owner struct {
	firecracker
	name   string
	random *rand.Rand
	begun  chan<- struct{}
}

// These are what an owner does around a checkpoint.
const (
	nothing       = "nothing"
	ownDiff       = "a diff of its own"
	ownFull       = "a full snapshot of its own"
	diffInVolume  = "a diff into the volume"
	briefPause    = "a brief pause"
	lastingPause  = "a pause that lasts through the checkpoint"
	racingRequest = "a snapshot or a resume during the checkpoint"
)

func (o *owner) live(h host) {
	h.create(o.name, map[string]int64{"memory": 128 * mib})
	o.firecracker = h.runFirecracker(o.name)
	o.write(0, 16*mib)
	o.churn(64 * mib)
	acts := []string{nothing, ownDiff, ownFull, diffInVolume, briefPause, lastingPause, racingRequest}
	for step := range *stressSteps {
		if step%len(acts) == 0 {
			o.random.Shuffle(len(acts), func(i, j int) { acts[i], acts[j] = acts[j], acts[i] })
		}
		act := acts[step%len(acts)]
		o.t.Logf("checkpoint %d of %s, with %s", step, o.request.Name, act)
		least := o.writes()
		snapshot := o.checkpointWith(act)
		most := o.writes()

		resume := func(h host) firecracker {
			volume := fmt.Sprint(o.name, "-", step)
			h.open(volume, snapshot)
			h.wantMoment(volume, least, most)
			fork := h.runFirecracker(volume)
			fork.verify()
			return fork
		}
		switch step % 5 {
		case 1:
			o.run("cold", func(r rig) { resume(r.newHost()) })
		case 2:
			fork := resume(h)
			o.close(true)
			o.firecracker = fork
		default:
			resume(h).close(true)
		}
	}
	o.verify()
}

func (o *owner) checkpointWith(act string) string {
	dir := o.tempDir()
	defer os.RemoveAll(dir)
	switch act {
	case ownDiff:
		o.check(o.tryOwnSnapshot(snapshotInto(dir, "Diff")))
	case ownFull:
		o.check(o.tryOwnSnapshot(snapshotInto(dir, "Full")))
	case diffInVolume:
		o.check(o.tryOwnSnapshot(snapshotInto(o.dir, "Diff")))
	case briefPause:
		o.setPaused(true)
		o.setPaused(false)
	case lastingPause:
		o.setPaused(true)
	}
	select {
	case o.begun <- struct{}{}:
	default: // a kill is under way already
	}
	if act == racingRequest {
		return o.race(dir)
	}
	var snapshot string
	if act == lastingPause {
		snapshot = o.checkpointPaused(nil, func() { o.wantState("Paused") })
		o.wantState("Paused")
		o.setPaused(false)
	} else {
		snapshot = o.checkpoint(nil)
	}
	o.wantState("Running")
	return snapshot
}

// race disturbs a checkpoint, which must then be right or refused. After a refusal, the next must succeed.
func (o *owner) race(dir string) string {
	delay := time.Duration(o.random.IntN(100)) * time.Millisecond
	takesSnapshot := o.random.IntN(2) == 0
	var racer sync.WaitGroup
	racer.Go(func() {
		time.Sleep(delay)
		// The agent may disturb these requests in turn.
		if takesSnapshot {
			_ = o.tryOwnSnapshot(snapshotInto(dir, "Diff"))
		} else {
			_ = o.trySetPaused(false)
		}
	})
	resp, err := o.tryCheckpoint(nil)
	racer.Wait()
	// The agent leaves a VM paused if it has found it so.
	o.setPaused(false)
	if err != nil {
		o.t.Log("refused:", err)
		return o.checkpoint(nil)
	}
	return resp.Snapshot.Id
}
