package sim

import (
	"context"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
)

// A naming is one SetName request, with its outcome.
type naming struct {
	req     *api.SetNameRequest
	outcome string // the reason that it was refused, or what it replaced

	// Unless it is refused, it takes effect between these two moments.
	arrived, done moment
	refused       bool

	// If it calls BeginChange, it gets its place in the order between these two moments.
	beginArrived, begun moment
}

var snapshotNames = []string{"a:latest", "b:latest", "c:latest"}

// unbegunName is changed by callers that do not call BeginChange, and state what they replace instead.
const unbegunName = "a:latest"

// rename points a name at a snapshot, often just as that is being deleted, and
// then deletes what the name pointed to.
func (w *world) rename() {
	to := w.anySnapshot()
	if to == nil {
		return
	}
	name := oneOf(w, snapshotNames...)
	old := w.oracle.lastNamed[name]
	if w.chance(0.6) {
		w.client(w.upTo(8*maxHop), func() {
			w.try(w.end(to))
			w.try(w.getName(name))
		})
	}
	w.try(w.setName(w.newNaming(name, to)))
	w.try(w.getName(name))
	if w.chance(0.4) { // the same race again, on a snapshot that has an intent
		w.try(w.setName(w.newNaming(name, nil)))
		w.client(w.upTo(8*maxHop), func() {
			w.try(w.end(to))
			w.try(w.getName(name))
		})
		w.sleep(w.upTo(8 * maxHop))
		w.try(w.setName(w.newNaming(name, to)))
		w.try(w.getName(name))
	}
	if old != nil {
		w.try(w.end(old))
	}
	if w.chance(0.3) {
		w.try(w.setName(pickRecent(w, w.oracle.namings)))
	}
}

func (w *world) newNaming(name string, to *ref) *naming {
	date := startTime.Add(w.now)
	if name != unbegunName {
		date = date.Add(w.upTo(maxSlow)) // so that dates cannot keep the order
	}
	token := ids.TokenAt(date.UnixMilli(), clientShard, w.rand.Uint64()>>2)
	s := &naming{req: &api.SetNameRequest{Token: token.String(), Name: name}}
	if to != nil {
		s.req.Snapshot = to.name
		to.nameAsked = true
		if old := w.oracle.lastNamed[name]; old != nil && w.chance(0.3) {
			s.req.Expected = &old.name
		}
		w.oracle.lastNamed[name] = to
	}
	if name != unbegunName {
		w.try(w.beginChange(s))
	} else if s.req.Expected == nil {
		s.req.Expected = new(w.readName(name))
	}
	w.oracle.namings = append(w.oracle.namings, s)
	return s
}

// readName returns what a name points to, or "" if it is not set or there is no answer.
func (w *world) readName(name string) string {
	var snapshot string
	w.try(clientCall{0, saying("GetName %s", name), func(n *node, _ moment) error {
		reply, err := n.GetName(context.Background(), &api.GetNameRequest{Name: name})
		if err == nil {
			snapshot = reply.Snapshot
		}
		return err
	}})
	return snapshot
}

func (w *world) beginChange(s *naming) clientCall {
	return clientCall{0, saying("BeginChange %s", s.req.Token), func(n *node, _ moment) error {
		w.note(&s.beginArrived)
		_, err := n.BeginChange(context.Background(), &api.BeginChangeRequest{Token: s.req.Token, IgnoreDate: true})
		if w.expect("BeginChange", err) {
			w.note(&s.begun)
		}
		return err
	}}
}

// tookEffect checks that a naming has undone none that was begun after it.
func (o *oracle) tookEffect(s *naming) {
	for _, later := range o.namings {
		if later.done.before(s.begun) {
			continue // It was over by then, even if the network has delayed its BeginChange.
		}
		if later.req.Name == s.req.Name && s.begun.before(later.beginArrived) && later.done.before(s.arrived) && s.begun.before(s.arrived) {
			o.w.breach("late naming: %s has undone %s, which was begun after it", s.req.Token, later.req.Token)
		}
	}
}

func (w *world) setName(s *naming) clientCall {
	return clientCall{0, saying("SetName %s %s to %q", s.req.Token, s.req.Name, s.req.Snapshot), func(n *node, asked moment) error {
		w.note(&s.arrived)
		reply, err := n.SetName(context.Background(), s.req)
		reason := reasonOf(err)
		switch {
		case reason.Retryable(), reason == api.TokenExpired:
			return err
		case reason == api.SnapshotDeleted, reason == api.NotFound:
			w.reach(namingLost)
			w.oracle.stands(w.oracle.refNames[s.req.Snapshot], false, asked)
		case s.req.Expected == nil || reason != api.NameMoved:
			if w.expect("SetName", err) && s.req.Expected != nil && *s.req.Expected != reply.Previous {
				w.breach("wrong swap: %s expected %s, and replaced %q", s.req.Token, *s.req.Expected, reply.Previous)
			}
		}
		outcome := fmt.Sprintf("%s %q", string(reason), reply.GetPrevious())
		if s.outcome != "" && s.outcome != outcome {
			w.breach("one token, two results: SetName %s got %s, and then %s", s.req.Token, s.outcome, outcome)
		}
		s.outcome = outcome
		s.refused = err != nil
		if err == nil && s.done == 0 {
			w.oracle.named(s.req.Name, reply.Previous, s.arrived, s)
			w.oracle.tookEffect(s)
			w.note(&s.done)
		}
		return err
	}}
}

// named checks an answer which says that a name points to a snapshot, or to nothing if to is "".
// The call arrived at the moment asked. Some naming, other than the call itself, must have asked
// for that value, and it must be possible that no later naming had replaced it yet.
func (o *oracle) named(name, to string, asked moment, call *naming) {
	var latest moment // the last arrival among the namings that were done by then
	for _, s := range o.namings {
		if s.req.Name == name && s.done.before(asked) {
			latest = max(latest, s.arrived)
		}
	}
	explains := func(s *naming) bool {
		return s != call && s.req.Name == name && s.req.Snapshot == to && s.arrived != 0 && !s.refused && !s.done.before(latest)
	}
	switch {
	case to == "" && latest == 0, slices.ContainsFunc(o.namings, explains):
	case to == "":
		o.w.breach("name lost: %s points to nothing, and nobody has removed it since it was set", name)
	default:
		o.w.breach("wrong name: %s points to %s, which it was never set to, or has been moved from", name, to)
	}
}

// listed checks a listing of all names.
func (o *oracle) listed(told []*api.Name, asked moment) {
	to := map[string]string{}
	for _, n := range told {
		to[n.Name] = n.Snapshot
	}
	for _, name := range snapshotNames {
		o.named(name, to[name], asked, nil)
	}
}

// getName checks the answer, and that the name does not point to a deleted snapshot (I11).
func (w *world) getName(name string) clientCall {
	return clientCall{0, saying("GetName %s", name), func(n *node, asked moment) error {
		reply, err := n.resolve(name)
		if reasonOf(err) == api.NotFound {
			w.oracle.named(name, "", asked, nil)
		} else if w.expect("GetName", err) {
			if w.oracle.refNames[reply.Snapshot].ended.before(asked) {
				w.breach("dangling name: %s points to %s, which is deleted", name, reply.Snapshot)
			}
			w.oracle.named(name, reply.Snapshot, asked, nil)
		}
		return err
	}}
}

// removeNames removes every name, so that the snapshots which they protected can be deleted. It
// first requires each name's snapshot to exist.
func (w *world) removeNames() {
	if len(w.oracle.namings) == 0 {
		return
	}
	w.eventually(func() string {
		var listed []*api.Name
		w.retryUntilAnswered(clientCall{0, saying("ListNames"), func(n *node, asked moment) error {
			reply, err := n.ListNames(context.Background(), &api.ListNamesRequest{})
			if err == nil {
				listed = reply.Names
				w.oracle.listed(listed, asked)
			}
			return err
		}})
		for _, n := range listed {
			w.retryUntilAnswered(w.getSnapshot(w.oracle.refNames[n.Snapshot]))
			w.retryUntilAnswered(w.getName(n.Name))
			// A token may expire on its way, so each try has a new one.
			w.once(settingSlowClocks(w.setName(w.newNaming(n.Name, nil))))
		}
		if len(listed) > 0 {
			return "no progress: " + listed[0].Name + " cannot be removed"
		}
		return ""
	})
}
