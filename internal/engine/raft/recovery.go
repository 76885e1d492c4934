package raft

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"reflect"
	"slices"
	"sync"

	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
	"github.com/tidemark/tidemark/internal/engine/raft/cluster/gossip"
	"github.com/tidemark/tidemark/internal/ids"
)

// An operator gives an Order to any node, which carries it out for all shards side by side (G18).
// Nothing of it is stored but the claims in the heads. So an order that was interrupted is simply
// given again, and skips the shards that have been recovered.

// An Order is an operator's request to recover the shards that cannot regroup.
type Order struct {
	// Without has the nodes whose processes the operator vouches to have ended.
	Without []string `json:",omitempty"`
	// Only limits the order to some shards.
	Only []ids.Shard `json:",omitempty"`
	// Foreign has the shards whose disks are of another history than the bucket's, although they have a leader.
	Foreign []ids.Shard `json:",omitempty"`
}

// A Step is how far the recovery of a shard has got.
type Step string

// The last three steps are final.
const (
	StepWaiting   Step = "waiting for its replicas"
	StepLoading   Step = "loading from the bucket"
	StepClaiming  Step = "claiming the bucket"
	StepElecting  Step = "electing a leader"
	StepSkipped   Step = "needs no recovery"
	StepRecovered Step = "recovered"
	StepFailed    Step = "failed"
)

// Final reports whether the shard's recovery has ended.
func (s Step) Final() bool { return s == StepSkipped || s == StepRecovered || s == StepFailed }

// ShardRecovery is what a node says of one shard's recovery.
type ShardRecovery struct {
	Shard ids.Shard
	Step  Step
	// Silent has the voters that do not answer, and that the order does not name.
	Silent []string `json:",omitempty"`
	// Loaded says that the rows came from the bucket, and not from the replicas' disks.
	Loaded bool   `json:",omitempty"`
	Error  string `json:",omitempty"`
}

func (s ShardRecovery) String() string {
	text := fmt.Sprintf("shard %d: %s", s.Shard, s.Step)
	switch {
	case s.Step != StepRecovered:
		return text
	case s.Loaded:
		return text + " from the bucket"
	}
	return text + " from its disks"
}

// A recovery is one order that a node carries out.
type recovery struct {
	e *Engine
	Order
	id uint64

	mu     sync.Mutex
	shards map[ids.Shard]ShardRecovery
	placed map[ids.Shard]cluster.Members // the voters that it has chosen
}

type recoveryReport struct {
	ID     uint64
	Shards []ShardRecovery
}

func (r recoveryReport) ended() bool {
	return !slices.ContainsFunc(r.Shards, func(s ShardRecovery) bool { return !s.Step.Final() })
}

func (r *recovery) report() recoveryReport {
	r.mu.Lock()
	defer r.mu.Unlock()
	report := recoveryReport{ID: r.id}
	for _, shard := range slices.Sorted(maps.Keys(r.shards)) {
		report.Shards = append(report.Shards, r.shards[shard])
	}
	return report
}

// planRecovery returns what an order would find. It changes nothing.
func (e *Engine) planRecovery(ctx context.Context, order Order) (*recovery, error) {
	r := &recovery{e: e, Order: order, id: newRun(), shards: map[ids.Shard]ShardRecovery{}, placed: map[ids.Shard]cluster.Members{}}
	shards, err := e.countShards(ctx)
	if err != nil {
		return nil, err
	}
	if len(order.Only) > 0 && slices.Max(order.Only) >= shards {
		return nil, fmt.Errorf("there is no shard %d, since the repository has %d", slices.Max(order.Only), shards)
	}
	var plans sync.WaitGroup
	for shard := range shards {
		if len(order.Only) == 0 || slices.Contains(order.Only, shard) {
			plans.Go(func() { r.of(shard).plan(ctx) })
		}
	}
	plans.Wait()
	return r, nil
}

// countShards also asks the bucket, because new nodes may have been configured with too few.
func (e *Engine) countShards(ctx context.Context) (ids.Shard, error) {
	for count := ids.Shard(e.Shards()); count < ids.MaxShards; count++ {
		if _, err := e.readHead(ctx, count); errors.Is(err, ErrNoHead) {
			return count, nil
		} else if err != nil {
			return 0, fmt.Errorf("a recovery needs the bucket; mend the store, and run the command again: %w", err)
		}
	}
	return ids.MaxShards, nil
}

// beginRecovery starts to carry out an order, unless that is under way already.
func (e *Engine) beginRecovery(ctx context.Context, order Order) (*recovery, error) {
	previous := e.recovery.Load()
	if previous != nil && !previous.report().ended() {
		if !reflect.DeepEqual(previous.Order, order) {
			return nil, errOtherRecovery
		}
		return previous, nil
	}
	r, err := e.planRecovery(ctx, order)
	if err != nil {
		return nil, err
	}
	if !e.recovery.CompareAndSwap(previous, r) {
		return nil, errOtherRecovery
	}
	e.opts.Log.Warn("recovering, on an operator's order", "without", order.Without)
	for _, planned := range r.report().Shards {
		if !planned.Step.Final() {
			e.background.Go(func() { r.of(planned.Shard).run(e.background.ctx) })
		}
	}
	return r, nil
}

var errOtherRecovery = errors.New("this node is carrying out another recovery; wait for it, and run the command again")

// serveRecovery plans an order for a GET, and begins it for a POST.
func (e *Engine) serveRecovery(w http.ResponseWriter, req *http.Request) {
	var order Order
	if err := json.Unmarshal([]byte(req.FormValue("order")), &order); err != nil {
		http.Error(w, "the order cannot be read: "+err.Error(), http.StatusBadRequest)
		return
	}
	do := e.planRecovery
	if req.Method == http.MethodPost {
		do = e.beginRecovery
	}
	r, err := do(req.Context(), order)
	if err != nil {
		gossip.Answer(w, nil, err)
		return
	}
	gossip.Answer(w, r.report(), nil)
}

func (e *Engine) serveRecoveryReport(w http.ResponseWriter, req *http.Request) {
	r := e.recovery.Load()
	if r == nil || req.PathValue("id") != fmt.Sprint(r.id) {
		gossip.Answer(w, nil, errors.New("the node has restarted since the recovery began"))
		return
	}
	gossip.Answer(w, r.report(), nil)
}

// An Operator gives orders to one node. The client may be nil.
type Operator struct {
	HTTP       *http.Client
	Node       string
	Repository ids.Repository // as the node's Status has it
}

func (o Operator) call(ctx context.Context, method, rest string) (report recoveryReport, err error) {
	err = gossip.Caller{Repository: o.Repository, HTTP: o.HTTP}.Call(ctx, method, o.Node+recoveryPath+rest, &report)
	return report, err
}

func (order Order) query() string {
	text, _ := json.Marshal(order) // this cannot fail for these field types
	return "?order=" + url.QueryEscape(string(text))
}

// Plan returns what an order would find, and changes nothing. The shards to recover are at StepWaiting.
func (o Operator) Plan(ctx context.Context, order Order) ([]ShardRecovery, error) {
	report, err := o.call(ctx, http.MethodGet, order.query())
	return report.Shards, err
}

// Recover gives an order, and tells progress of each step until the recovery has ended. It fails if any
// shard's does. The node goes on even if ctx ends.
func (o Operator) Recover(ctx context.Context, order Order, progress func(ShardRecovery)) error {
	told := map[ids.Shard]Step{}
	var failures error
	report, err := o.call(ctx, http.MethodPost, order.query())
	for ; err == nil; report, err = o.call(ctx, http.MethodGet, fmt.Sprint("/", report.ID)) {
		for _, s := range report.Shards {
			if told[s.Shard] == s.Step {
				continue
			}
			told[s.Shard] = s.Step
			progress(s)
			if s.Step == StepFailed {
				failures = errors.Join(failures, fmt.Errorf("shard %d: %s", s.Shard, s.Error))
			}
		}
		if report.ended() {
			return failures
		}
		clock.Sleep(ctx, tick)
	}
	return fmt.Errorf("%w; run the command again, which goes on where this one has stopped", err)
}
