package cluster

import (
	"fmt"
	"strings"
	"testing"
)

var (
	shippedEnd = Position{FirstTerm(4) + 2, 10}
	beyondEnd  = Position{shippedEnd.Term, 12}
)

func changed(r Replica, change func(*Replica)) Replica {
	change(&r)
	return r
}

// headOver returns a view of the voters a, b and c, of which only the first few answer, and their head.
func headOver(replicas ...Replica) (View, Head) {
	live := map[string]Replica{}
	for i, r := range replicas {
		r.Run += uint64(i + 1)
		live[string(rune('a'+i))] = r
	}
	v := shardOn("a b c", live)
	return v, Head{Group: 4, End: shippedEnd, Members: v.Members[0]}
}

func TestWhoMayClaim(t *testing.T) {
	sound := Replica{State: Waiting, Consents: true, Log: shippedEnd, Term: shippedEnd.Term}
	old := changed(sound, func(r *Replica) { r.Log = Position{shippedEnd.Term - 1, 50} })
	empty := Replica{State: Waiting, Consents: true}
	refilling := changed(sound, func(r *Replica) { r.Refill = beyondEnd })
	led := changed(sound, func(r *Replica) { r.State, r.Consents = Running, false })
	keeper := changed(sound, func(r *Replica) { r.KeptSince = 3 })
	unaware := changed(sound, func(r *Replica) { r.Learner = true })
	stranded := changed(unaware, func(r *Replica) { r.Log = beyondEnd })
	rowsAhead := changed(old, func(r *Replica) { r.Applied = beyondEnd })
	heardMore := changed(sound, func(r *Replica) { r.Group = 8 })
	others := func(h *Head) { h.Others = true }
	for _, test := range []struct {
		name     string
		replicas []Replica
		head     func(*Head)
		want     string
	}{
		{"a majority", []Replica{sound, old}, nil, "group 5, kept since 0"},
		{"a minority", []Replica{sound}, nil, "waiting for b and c"},
		{"a replica that has a leader", []Replica{sound, led}, nil, "waiting for b and c"},
		{"longer logs of an earlier term", []Replica{old, old, old}, nil, "the bucket has entry 10"},
		{"a log that cannot stand", []Replica{old, old, unaware}, nil, "the bucket has entry 10"},
		{"rows ahead of every log", []Replica{sound, sound, rowsAhead}, nil, "entry 12 was committed"},
		{"an empty disk", []Replica{sound, empty}, nil, "waiting for c"},
		{"a disk that is being refilled", []Replica{sound, refilling, empty}, nil, "most replicas have lost their logs"},
		{"a commit that only a removed replica has", []Replica{sound, stranded, empty}, nil, "most replicas have lost their logs"},
		{"a later group was heard of", []Replica{sound, heardMore}, nil, "group 9"},
		{"others need every voter", []Replica{sound, sound}, others, "waiting for c"},
		{"of which one may be empty", []Replica{sound, sound, empty}, others, "group 5"},
		{"unless the head is final", []Replica{sound, sound}, func(h *Head) { h.Others, h.Final = true, true }, "group 5, kept since 0"},
		{"or a majority has kept its logs", []Replica{keeper, keeper}, others, "group 5, kept since 4"},
		{"one keeper proves nothing", []Replica{keeper, sound, sound}, nil, "group 5, kept since 0"},
		{"nor do keepers across a claim", []Replica{keeper, keeper}, func(h *Head) { h.Group++ }, "group 6, kept since 0"},
	} {
		v, head := headOver(test.replicas...)
		if test.head != nil {
			test.head(&head)
		}
		claim, err := v.Propose(0, head, asked)
		got := fmt.Sprintf("group %d, kept since %d", claim.Head.Group, claim.KeptSince)
		if err != nil {
			got = err.Error()
		}
		if !strings.HasPrefix(got, test.want) {
			t.Errorf("%s: got %s, want %s", test.name, got, test.want)
		}
	}
}

func TestWhenOthersWaitForARemovedVoter(t *testing.T) {
	sound := Replica{State: Waiting, Consents: true, Log: beyondEnd, Term: beyondEnd.Term}
	old := changed(sound, func(r *Replica) { r.Log = shippedEnd })
	running := changed(sound, func(r *Replica) { r.State = Running })
	aware := changed(sound, func(r *Replica) { r.Learner = true })
	ahead := changed(aware, func(r *Replica) { r.Log.Index++ })
	empty := Replica{State: Waiting, Consents: true}
	for _, test := range []struct {
		name     string
		voters   string // the head's, of which the last is removed
		replicas []Replica
		list     func(*Members)
		want     string
	}{
		{"three remain", "a b c d", []Replica{sound, sound, sound}, nil, "3 runs"},
		{"four remain", "a b c d e", []Replica{sound, sound, sound, sound}, nil, "4 runs"},
		{"one log has the removal", "a b c d", []Replica{sound, old, empty}, nil, "3 runs"},
		{"only two remain", "a b c", []Replica{sound, sound}, nil, "waiting for c,"},
		{"and the third consents", "a b c", []Replica{sound, sound, aware}, nil, "3 runs"},
		{"but it still runs", "a b c", []Replica{sound, sound, running}, nil, "waiting for c to hear"},
		{"but its log is ahead", "a b c", []Replica{sound, sound, ahead}, nil, "only the removed replica on c"},
		{"another voter is absent", "a b c d e", []Replica{sound, sound, sound}, nil, "waiting for d,"},
		{"two disks are empty", "a b c d", []Replica{sound, empty, empty}, nil, "waiting for d,"},
		{"no log has the removal", "a b c d", []Replica{old, old, old}, func(m *Members) { m.Term = 0 }, "waiting for d,"},
		{"the logs are a deposed leader's", "a b c d", []Replica{sound, sound, sound}, func(m *Members) { m.Term++ }, "waiting for d,"},
		{"the removal is a deposed group's", "a b c d", []Replica{sound, sound, sound}, func(m *Members) { m.Term = FirstTerm(3) }, "waiting for d,"},
	} {
		urls := strings.Fields(test.voters)
		live := map[string]Replica{}
		for i, r := range test.replicas {
			live[urls[i]] = r
		}
		v := shardOn(test.voters, live)
		head := Head{Group: 4, End: shippedEnd, Members: v.Members[0].AsOf(shippedEnd.Term), Others: true}
		list := BootstrapConfig(urls[:len(urls)-1])
		list.Term, list.Version = shippedEnd.Term, shippedEnd.Index+1
		if test.list != nil {
			test.list(&list)
		}
		v.Members[0] = list
		claim, err := v.Propose(0, head, asked)
		got := fmt.Sprint(len(claim.Runs), " runs")
		if err != nil {
			got = err.Error()
		}
		if !strings.HasPrefix(got, test.want) {
			t.Errorf("%s: got %s, want %s", test.name, got, test.want)
		}
		if _, err := v.ProposeOnOrder(0, head); err != nil {
			t.Errorf("%s: a recovery cannot keep the disks: %v", test.name, err)
		}
	}
}

func TestAPassWaitsForTheLastReportOfEachRun(t *testing.T) {
	before := Replica{State: Waiting, Consents: true, Log: shippedEnd, Group: 4}
	v, head := headOver(before, before)
	claim, err := v.Propose(0, head, asked)
	if err != nil {
		t.Fatal(err)
	}
	reported := changed(before, func(r *Replica) { r.Group = claim.Head.Group })
	for name, second := range map[string]Replica{
		"has not heard of the claim": before,
		"is closing its files":       changed(reported, func(r *Replica) { r.State = Opening }),
		"has restarted":              changed(reported, func(r *Replica) { r.Run = 100 }),
	} {
		v, _ = headOver(reported, second)
		if pass, ready := v.PassFor(0, claim); ready {
			t.Errorf("a run that %s: got the pass %v", name, pass)
		}
	}
	v, _ = headOver(reported, changed(reported, func(r *Replica) { r.Log = beyondEnd }))
	if pass, ready := v.PassFor(0, claim); !ready || pass != (Pass{Term: FirstTerm(5), Floor: beyondEnd, Claimed: true}) {
		t.Errorf("a log that has grown since its consent: got %v, %v", pass, ready)
	}
}

func TestAListOfALaterGroupOutranksALongerHistory(t *testing.T) {
	v, head := headOver()
	lost := head.Members.AsOf(shippedEnd.Term)
	lost.Version = 1000
	members := v.ProposeLoaded(0, head, map[string]uint64{"a": 7, "d": 8}).Head.Members
	if !members.Supersedes(lost) || lost.Supersedes(members) {
		t.Errorf("%+v does not outrank %+v", members, lost)
	}
	for id := range members.Voters {
		if id < head.Members.NextID() || id >= members.NextID() {
			t.Errorf("the ID %d may be given twice", id)
		}
	}
}
