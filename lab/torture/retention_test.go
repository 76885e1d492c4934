package torture

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/lab/torture/history"
	"github.com/tidemark/tidemark/lab/torture/workload"
)

// A host's publish is delayed past a failover, and past two checkpoints of its successor. A rule that
// keeps one snapshot must delete the successor's first, and must not delete its second.
func TestALatePublishUnderARuleDeletesNothingNewer(t *testing.T) {
	o := small(t)
	o.TokenWindow = time.Hour
	stage(t, o, func(ctx context.Context, r *run, stale *workload.Session) error {
		const namespace = "ruled"
		// prepare returns a publish that has yet to be sent. Its host keeps the hold, as a running VM does.
		prepare := func(s *workload.Session, step int64) history.Event {
			built, _ := s.Build(nil, 1)
			s.Pin(built.Head)
			request := s.Request(history.Publish, built.Head)
			request.Name, request.Writer, request.Step = namespace, "vm", step
			return request
		}
		delayed := prepare(stale, 3)
		successor := r.users.Session(ctx, stale.Register("successor", "scene"))
		first := successor.Call(prepare(successor, 1)).Live()
		if !r.injector.FailOver(ctx, r.cluster.Nodes()[0].Name) {
			return errors.New("the cluster did not recover from the loss of a node")
		}
		time.Sleep(2 * time.Second) // clocks that differ by less than a second may both be right
		second := successor.Call(prepare(successor, 2)).Live()
		late := stale.Call(delayed).Live()
		if first == "" || second == "" || late == "" {
			return errors.New("a publish was refused")
		}

		// To the checker, the rule is a deletion that has got no answer. It allows no other snapshot to go.
		for _, id := range []string{first, late} {
			r.record.Add(history.Event{Op: history.DeleteSnapshot, Snapshot: id, Start: r.record.Now(), Result: history.Unavailable})
		}
		tenants := api.NewTenantServiceClient(r.users.HTTP(), r.cluster.File().URLs()[0])
		keepOne := &api.RetentionRule{KeepLast: 1, AcrossLabels: true} // the workload gives each snapshot a label of its own
		rule := &api.SetRetentionRequest{Token: ids.NewToken().String(), Namespace: namespace, Rule: keepOne, SkipTrash: true}
		err := await(ctx, "the rule is set", func() bool {
			_, err := tenants.BeginChange(ctx, &api.BeginChangeRequest{Token: rule.Token})
			if err == nil {
				_, err = tenants.SetRetention(ctx, rule)
			}
			return err == nil
		})
		if err != nil {
			return err
		}
		exists := func(id string) bool { return stale.Call(history.Event{Op: history.GetSnapshot, Snapshot: id}).OK() }
		err = await(ctx, "the rule deletes the successor's first snapshot", func() bool { return !exists(first) })
		time.Sleep(2 * time.Second) // for the rest of that pass
		if !exists(second) {
			err = errors.Join(err, fmt.Errorf("%s was deleted in favour of the late %s", second, late))
		}
		for _, id := range []string{first, second, late} {
			stale.Delete(workload.Snapshot{ID: id})
		}
		return err
	})
}
