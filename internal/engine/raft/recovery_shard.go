package raft

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
	"github.com/tidemark/tidemark/internal/ids"
)

const (
	// recoveryWait is how long a recovery waits for the replicas in reach to say what they hold.
	recoveryWait = 30 * time.Second
	// A recovery of a shard starts over if its head changes or its group finds no leader, but not for ever.
	recoveryTries = 4
	// A node that has not answered within probeTimeout counts as silent.
	probeTimeout = 2 * time.Second
)

var errNoLeader = errors.New("the new group has found no leader; see tidemark status, and run the command again")

// A shardRecovery carries out an order for one shard (G18).
type shardRecovery struct {
	*recovery
	state ShardRecovery
	// triedDisks is set once a claim with the replicas' own logs has found no leader. That can happen
	// if a disk is from before a change of voters. The shard is then loaded from the bucket.
	triedDisks bool
}

func (r *recovery) of(shard ids.Shard) *shardRecovery {
	return &shardRecovery{recovery: r, state: ShardRecovery{Shard: shard}}
}

func (r *shardRecovery) enter(step Step, err error) {
	r.state.Step = step
	if err != nil {
		r.state.Step, r.state.Error = StepFailed, err.Error()
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.shards[r.state.Shard] = r.state
}

func (r *shardRecovery) foreign() bool { return slices.Contains(r.Foreign, r.state.Shard) }

func (r *shardRecovery) serves(view cluster.View) bool {
	return view.Quorate(r.state.Shard) && !r.foreign()
}

func (r *shardRecovery) plan(ctx context.Context) {
	if r.serves(r.e.peers.View()) {
		r.enter(StepSkipped, nil)
		return
	}
	head, err := r.readHead(ctx)
	if head == nil {
		r.enter(StepSkipped, err)
		return
	}
	for began := time.Now(); ; clock.Sleep(ctx, tick) { // Nodes that have just started take a moment to hear each other.
		r.state.Silent = r.silent(r.e.peers.View(), head.Head())
		if len(r.state.Silent) == 0 || time.Since(began) > probeTimeout || ctx.Err() != nil {
			break
		}
	}
	r.enter(StepWaiting, nil)
}

// readHead returns nil if the shard has neither a head nor a need of a leader, and a stand-in if it needs one.
func (r *shardRecovery) readHead(ctx context.Context) (StoredHead, error) {
	shard := r.state.Shard
	head, why := r.e.readHead(ctx, shard)
	if !errors.Is(why, ErrNoHead) {
		return head, why
	}
	if r.e.peers.View().Quorate(shard) { // It is foreign, and there is nothing to load.
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, bucketTimeout)
	defer cancel()
	served, err := r.e.opts.Archive.Founded(ctx, shard)
	view := r.e.peers.View()
	if err != nil || !served && !view.Committed(shard) {
		return nil, err
	}
	return missingHead{view.Members[shard], why}, nil
}

// A missingHead stands in for the head of a shard that has none. Such a shard can be recovered only
// from the disks of a majority, and its claim is only gossiped.
type missingHead struct {
	members cluster.Members
	why     error
}

// Head is final, because no leader could object by changing it.
func (h missingHead) Head() cluster.Head                       { return cluster.Head{Members: h.members, Final: true} }
func (missingHead) Version() string                            { return "" }
func (missingHead) Replaced(context.Context) (bool, error)     { return false, nil }
func (missingHead) Overtaken() *Commit                         { return nil }
func (missingHead) Claimed() cluster.Claim                     { return cluster.Claim{} }
func (missingHead) Claim(context.Context, cluster.Claim) error { return nil }

func (h missingHead) Load(_ context.Context, _, _ func(*engine.Batch) error) (engine.Guard, error) {
	return engine.Guard{}, h.why
}

// silent returns the voters that neither answer nor are named. The head may lack one change of voters.
func (r *shardRecovery) silent(view cluster.View, head cluster.Head) (urls []string) {
	for _, list := range []cluster.Members{head.Members, view.Members[r.state.Shard]} {
		if head.Members.Supersedes(list) {
			continue
		}
		for _, url := range list.Voters {
			if !view.Nodes[url].Live && !slices.Contains(r.Without, url) {
				urls = append(urls, url)
			}
		}
	}
	slices.Sort(urls)
	return slices.Compact(urls)
}

func (r *shardRecovery) run(ctx context.Context) {
	for try := 1; ; try++ {
		step, err := r.try(ctx)
		again := errors.Is(err, errHeadChanged) || errors.Is(err, errNoLeader)
		if again && try < recoveryTries {
			continue
		}
		if errors.Is(err, errHeadChanged) {
			err = errors.New("another cluster keeps writing the shard's log to the bucket; turn it off, or use it instead")
		}
		r.e.opts.Log.Info("the shard's recovery has ended", "shard", r.state.Shard, "loaded", r.state.Loaded, "error", fmt.Sprint(err))
		r.enter(step, err)
		return
	}
}

func (r *shardRecovery) try(ctx context.Context) (Step, error) {
	r.enter(StepWaiting, nil)
	head, err := r.awaitStandstill(ctx)
	if head == nil || err != nil {
		return StepSkipped, err
	}
	if missing, isMissing := head.(missingHead); isMissing {
		return StepFailed, fmt.Errorf("%w, so nothing shows that the disks in reach have all that was acknowledged; "+
			"bring back the others, or see `tidemark salvage --help`", missing.why)
	}
	_, err = r.e.peers.View().ProposeOnOrder(r.state.Shard, head.Head())
	if err == nil && !r.triedDisks && !r.foreign() {
		err = r.keepDisks(ctx, head)
	} else {
		err = r.loadAndClaim(ctx, head)
	}
	if err != nil {
		return StepFailed, err
	}
	return StepRecovered, r.awaitLeader(ctx)
}

// awaitStandstill returns the shard's head, once all replicas in reach have said what they hold and
// cannot regroup by themselves. It returns nil if the shard needs no recovery.
func (r *shardRecovery) awaitStandstill(ctx context.Context) (StoredHead, error) {
	for began := time.Now(); ; {
		head, err := r.readHead(ctx)
		if head == nil || r.serves(r.e.peers.View()) {
			return nil, err
		}
		r.e.learnMembers(r.state.Shard, head.Head())
		view := r.e.peers.View()
		_, headless := head.(missingHead)
		err = r.checkReplicas(view, head.Head())
		overdue := time.Since(began) > r.e.tuning.recoveryWait
		_, whyNot := view.Propose(r.state.Shard, head.Head(), time.Time{})
		regroups := whyNot == nil && !headless && !r.triedDisks
		if err == nil && (!regroups || overdue) {
			return head, r.checkStopped(ctx, head.Head())
		}
		if overdue {
			return nil, err
		}
		if !clock.Sleep(ctx, r.e.opts.PollEvery/4) {
			return nil, ctx.Err()
		}
	}
}

// checkReplicas returns nil if each voter is named by the order, or consents.
func (r *shardRecovery) checkReplicas(view cluster.View, head cluster.Head) error {
	if silent := r.silent(view, head); len(silent) > 0 {
		return fmt.Errorf("%s may still be running; bring that back, or turn it off and name it with --without", strings.Join(silent, " and "))
	}
	for id, url := range view.Members[r.state.Shard].Voters {
		node := view.Nodes[url]
		replica := node.Hosted[r.state.Shard]
		ready := replica.ID == id && replica.Consents || r.foreign()
		if node.Live && !ready {
			return fmt.Errorf("the replica on %s is not ready to regroup; wait for it, or turn that node off and name it with --without", url)
		}
	}
	return nil
}

// checkStopped returns nil unless some node hears one that the order leaves out. Even a node at the
// gate could help the old group to answer again.
func (r *shardRecovery) checkStopped(ctx context.Context, head cluster.Head) error {
	if len(r.Without) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	view := r.e.peers.View()
	asked := slices.DeleteFunc(slices.Collect(maps.Keys(view.Nodes)), func(url string) bool { return !view.Nodes[url].Live })
	for _, url := range head.Members.Voters {
		if _, gossips := view.Nodes[url]; !gossips {
			asked = append(asked, url)
		}
	}
	var calls errgroup.Group
	for _, url := range asked {
		calls.Go(func() error {
			status, _ := StatusOf(ctx, r.e.self.HTTP, url) // a node that does not answer hears nobody
			for _, heard := range status.Hears {
				if slices.Contains(r.Without, heard) && status.Repository == r.e.self.Repository {
					return fmt.Errorf("%s still answers; turn it off, or leave it out of --without", heard)
				}
			}
			return nil
		})
	}
	return calls.Wait()
}

// claim tries again while the bucket fails, as it does on a node that has yet to check it. Giving up would waste the loads.
func (r *shardRecovery) claim(ctx context.Context, head StoredHead, propose func() (cluster.Claim, error)) error {
	for began := time.Now(); ; {
		err := r.e.claim(ctx, r.state.Shard, head, propose)
		if _, ofBucket := errors.AsType[bucketError](err); !ofBucket || time.Since(began) > r.e.tuning.recoveryWait {
			return err
		}
		if !clock.Sleep(ctx, r.e.opts.PollEvery/2) {
			return err
		}
	}
}

// keepDisks makes an ordinary claim, with the operator's word in place of the missing consent.
func (r *shardRecovery) keepDisks(ctx context.Context, head StoredHead) error {
	r.enter(StepClaiming, nil)
	return r.claim(ctx, head, func() (cluster.Claim, error) {
		if err := r.checkStopped(ctx, head.Head()); err != nil {
			return cluster.Claim{}, err
		}
		return r.e.peers.View().ProposeOnOrder(r.state.Shard, head.Head())
	})
}

// loadAndClaim has new voters load the head, and only then claims it. So a damaged log fences no disk.
func (r *shardRecovery) loadAndClaim(ctx context.Context, head StoredHead) error {
	shard := r.state.Shard
	view := r.e.peers.View()
	if url := view.AheadOf(shard, head.Head()); url != "" && !r.foreign() {
		return fmt.Errorf("the disk of %s is from a later start than the bucket knows of, so the bucket is a copy or has been rolled back; "+
			"give the nodes the right bucket, or turn that node off and name it with --without", url)
	}
	r.mu.Lock()
	delete(r.placed, shard)
	homes := view.Homes(shard, head.Head().Members, r.placed)
	r.placed[shard] = cluster.BootstrapConfig(homes)
	r.mu.Unlock()
	if len(homes) == 0 {
		return errors.New("no node can take a replica; free some disk space, or add a node")
	}
	r.state.Loaded = true
	r.enter(StepLoading, nil)
	runs, err := r.loadOn(ctx, homes, head)
	if err == nil {
		r.enter(StepClaiming, nil)
		err = r.claim(ctx, head, func() (cluster.Claim, error) {
			return r.e.peers.View().ProposeLoaded(shard, head.Head(), runs), r.checkStopped(ctx, head.Head())
		})
	}
	if err != nil {
		r.abandonLoads(ctx, homes)
	}
	return err
}

// loadOn returns the run of each node's load, once all have finished.
func (r *shardRecovery) loadOn(ctx context.Context, homes []string, head StoredHead) (map[string]uint64, error) {
	var mu sync.Mutex
	runs := map[string]uint64{}
	loads, loading := errgroup.WithContext(ctx)
	for _, home := range homes {
		loads.Go(func() error {
			run, err := r.awaitLoad(loading, home, head.Version())
			mu.Lock()
			defer mu.Unlock()
			runs[home] = run
			return err
		})
	}
	err := loads.Wait()
	if err == nil {
		return runs, nil
	}
	// A missing object may have been trimmed, so it is damage only if the head is unchanged.
	if now, readErr := r.e.readHead(ctx, r.state.Shard); readErr == nil && now.Version() != head.Version() {
		return nil, errHeadChanged
	}
	return nil, err
}

func (r *shardRecovery) awaitLoad(ctx context.Context, home, version string) (run uint64, _ error) {
	for {
		var report loadReport
		call, cancel := context.WithTimeout(ctx, bucketTimeout)
		err := r.e.self.Call(call, http.MethodPost, fmt.Sprint(home, loadPath, r.state.Shard, "?head=", url.QueryEscape(version)), &report)
		cancel()
		if err == nil && report.Error != "" {
			err = fmt.Errorf("%s could not load it, and nothing was changed: %s", home, report.Error)
		}
		if err != nil || report.Run != 0 {
			return report.Run, err
		}
	}
}

func (r *shardRecovery) abandonLoads(ctx context.Context, homes []string) {
	ctx, cancel := context.WithTimeout(ctx, bucketTimeout)
	defer cancel()
	for _, home := range homes {
		// If this fails, the node deletes the rows at its next load or its next start.
		_ = r.e.self.Call(ctx, http.MethodDelete, fmt.Sprint(home, loadPath, r.state.Shard), new(struct{}))
	}
}

// awaitLeader waits until the group that was just claimed has a leader.
func (r *shardRecovery) awaitLeader(ctx context.Context) error {
	r.enter(StepElecting, nil)
	group := r.e.peers.View().Group(r.state.Shard)
	for began := time.Now(); ctx.Err() == nil && time.Since(began) < r.e.tuning.recoveryWait; {
		changed := r.e.peers.Changed()
		if _, term := r.e.peers.View().Leader(r.state.Shard); cluster.Group(term) >= group {
			return nil
		}
		pause(ctx, changed)
	}
	r.triedDisks = !r.state.Loaded
	return errNoLeader
}
