package checker

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	h "github.com/tidemark/tidemark/lab/torture/history"
)

var began = time.UnixMilli(1 << 40)

// token returns a token that was made when the run began.
func token(n int) string { return fmt.Sprintf("01000000-0000-7000-8000-%012d", n) }

func key(layer string) string { return "layers/repo/0/a/" + layer }

func described(id, parent, state string) h.Layer {
	return h.Layer{ID: id, Parent: parent, Spec: h.Spec{Kind: "disk", Size: 1, SHA256: "ab"}, Key: key(id), State: state}
}

var (
	chain    = h.Extend(h.Extend("", described("root", "", h.Sealed)), described("leaf", "root", h.Sealed))
	snapshot = h.Thing{ID: "snap", Token: token(2), Owner: "red", Layer: "leaf"}
	hold     = h.Thing{ID: "hold", Token: token(3), Owner: "holder", Layer: "leaf"}
)

// A story is a record whose events have names, so that a test can spoil one.
type story map[string]*h.Event

// at adds an event that starts at a second and takes half of one.
func (s story) at(second float64, name string, e h.Event) {
	if e.Result == "" {
		e.Result = h.OK
	}
	s[name] = &e
	s.move(name, second)
}

func (s story) move(name string, second float64) {
	s[name].Start = time.Duration(second * float64(time.Second))
	s[name].End = s[name].Start + time.Second/2
}

// again repeats an event at another time, and returns the copy.
func (s story) again(name string, second float64) *h.Event {
	e := *s[name]
	e.Things = slices.Clone(e.Things)
	e.Layers = slices.Clone(e.Layers)
	name = fmt.Sprint(name, second)
	s.at(second, name, e)
	return s[name]
}

// refuse turns an event into a refusal.
func refuse(e *h.Event, reason string) *h.Event {
	e.Result = reason
	e.Things = nil
	e.Layers = nil
	e.Chain = ""
	return e
}

// pinAt adds another pin of the leaf, which succeeds, and its release.
func (s story) pinAt(second float64) *h.Event {
	s.at(second, "other pin", h.Event{Op: h.Pin, Token: token(9), Holder: "holder", Layer: "leaf", Chain: chain,
		Things: []h.Thing{{ID: "other", Token: token(9), Owner: "holder", Layer: "leaf"}}})
	s.at(second+1, "other release", h.Event{Op: h.Release, Hold: "other"})
	return s["other pin"]
}

func (s story) refusedPinAt(second float64, reason string) *h.Event {
	defer delete(s, "other release")
	return refuse(s.pinAt(second), reason)
}

// goodStory is the whole life of a chain of two layers.
func goodStory() story {
	s := story{}
	layers := []h.Layer{described("root", "", h.Open), described("leaf", "root", h.Open)}
	s.at(0, "begin", h.Event{Op: h.Begin, Setting: &h.Setting{Began: began, Repository: "repo", TokenWindow: time.Minute, StoreWatched: true}})
	s.at(1, "decoy", h.Event{Op: h.Decoy, Keys: []string{key("decoy")}})
	s.at(2, "register", h.Event{Op: h.RegisterHost, Name: "host", Boot: "1", Things: []h.Thing{{ID: "holder"}}})
	s.at(4, "add", h.Event{Op: h.AddLayers, Token: token(1), Holder: "holder", Specs: []h.Spec{layers[0].Spec, layers[1].Spec},
		Layers: layers, Things: []h.Thing{{ID: "draft", Token: token(1), Owner: "holder", Layer: "leaf"}}})
	s.at(6, "upload root", h.Event{Op: h.Upload, Layer: "root"})
	s.at(8, "upload leaf", h.Event{Op: h.Upload, Layer: "leaf"})
	s.at(10, "publish", h.Event{Op: h.Publish, Token: token(2), Holder: "holder", Layer: "leaf", Name: "red", Things: []h.Thing{snapshot}})
	s.at(12, "release draft", h.Event{Op: h.Release, Hold: "draft"})
	s.at(14, "get", h.Event{Op: h.GetSnapshot, Snapshot: "snap", Things: []h.Thing{snapshot}, Chain: chain})
	s.at(15, "list", h.Event{Op: h.ListSnapshots, Name: "red", Things: []h.Thing{snapshot}})
	s.at(16, "full bucket", h.Event{Op: h.Bucket, Keys: []string{key("root"), key("leaf"), key("decoy")}})
	s.at(20, "pin", h.Event{Op: h.Pin, Token: token(3), Holder: "holder", Snapshot: "snap", Things: []h.Thing{hold}, Chain: chain})
	s.at(30, "delete", h.Event{Op: h.DeleteSnapshot, Snapshot: "snap"})
	s.at(34, "holds", h.Event{Op: h.ListHolds, Holder: "holder", Things: []h.Thing{hold}})
	s.at(36, "read", h.Event{Op: h.Read, Layer: "leaf"})
	s.at(40, "release", h.Event{Op: h.Release, Hold: "hold"})
	s.at(50, "sweep leaf", h.Event{Op: h.Delete, Keys: []string{key("leaf")}, Confirmed: []string{key("leaf")}})
	s.at(52, "sweep root", h.Event{Op: h.Delete, Keys: []string{key("root")}, Confirmed: []string{key("root")}})
	s.at(70, "fence", h.Event{Op: h.FenceHost, Holder: "holder"})
	s.at(80, "empty bucket", h.Event{Op: h.Bucket, Keys: []string{key("decoy")}})
	return s
}

var holder = h.Thing{ID: "holder"}

// loseTheLastHold is lose for a chain that only a hold of the last seconds keeps.
func (s story) loseTheLastHold() {
	s.lose(3)
	s.at(22, "delete", h.Event{Op: h.DeleteSnapshot, Snapshot: "snap"})
	s["survey"].Things = []h.Thing{holder}
}

// lose ends the story with the loss of a majority, from logs that have all before a
// second. The snapshot and the hold are live then, and are swept after a discard.
func (s story) lose(logsEnd float64) {
	for _, name := range []string{"delete", "holds", "read", "release", "fence"} {
		delete(s, name)
	}
	s.at(logsEnd, "loss", h.Event{Op: h.Loss})
	s["loss"].End = 25 * time.Second
	s.at(30, "survey", h.Event{Op: h.Survey, Things: []h.Thing{holder, snapshot, hold}, Keys: []string{key("root"), key("leaf")}})
	s.at(45, "discard", h.Event{Op: h.Discard})
}

// refuseSeal has the uploaded chain called not sealed, and the store deny its root at a second.
func (s story) refuseSeal(denial float64) {
	s.at(9, "seal", h.Event{Op: h.Seal, Layer: "leaf", Result: layerNotSealed})
	s.at(denial, "denial", h.Event{Op: h.Denial, Keys: []string{key("root")}})
}

func (s story) judge(t *testing.T) []Violation {
	path := filepath.Join(t.TempDir(), "history")
	record, err := h.Create(path)
	if err != nil {
		t.Fatal(err)
	}
	var events []h.Event
	for _, e := range s {
		events = append(events, *e)
	}
	slices.SortFunc(events, func(a, b h.Event) int { return int(a.End - b.End) })
	for _, e := range events {
		record.Add(e)
	}
	if err := record.Close(); err != nil {
		t.Fatal(err)
	}
	verdict, err := Check(path)
	if err != nil {
		t.Fatal(err)
	}
	return verdict.Violations
}

var allowed = map[string]func(story){
	"the plain story":               func(story) {},
	"a pin that beats the sweep":    func(s story) { s.pinAt(45) },
	"a pin that loses to the sweep": func(s story) { s.refusedPinAt(45, layerCondemned) },
	"a probe of one bucket is deleted": func(s story) {
		s.at(53, "probe", h.Event{Op: h.Delete, Keys: []string{"tidemark/probes/ABCDEFGHIJKLMNOPQRSTUVWXYZ-1"}})
	},
	"a retry after the release": func(s story) {
		e := s.again("pin", 60)
		e.Things[0].Gone = true
		e.Chain = ""
	},
	"a token that expires after its hold": func(s story) { refuse(s.again("pin", 65), tokenExpired) },
	"a release whose reply is lost":       func(s story) { s["release"].Result = h.Unavailable },
	"a fence in place of the release": func(s story) {
		delete(s, "release")
		s.move("fence", 40)
	},
	"a zombie that finds its layer gone":   func(s story) { s.again("read", 55).Result = h.Missing },
	"a DELETE that is repeated much later": func(s story) { s.again("sweep leaf", 75) },
	"a loss that keeps everything":         func(s story) { s.lose(22) },
	"a deletion that takes effect long after its only attempt gave up": func(s story) {
		s["delete"].Result = h.Unavailable
		s.again("get", 33)
		refuse(s.again("get", 38), snapshotDeleted)
	},
	"a pin granted on a lost attempt, and heard of after the deletion": func(s story) {
		s.again("pin", 32)
		refuse(s["pin"], h.Unavailable)
	},
}

func TestAcceptsWhatACorrectSystemCanDo(t *testing.T) {
	for name, change := range allowed {
		t.Run(name, func(t *testing.T) {
			s := goodStory()
			change(s)
			if violations := s.judge(t); len(violations) > 0 {
				t.Errorf("got %v", violations)
			}
		})
	}
}

var forbidden = map[Rule]map[string]func(story){
	Saved: {
		"a published layer is missing from the bucket": func(s story) {
			s["full bucket"].Keys = []string{key("leaf"), key("decoy")}
			s.move("release", 25)
		},
		"a published chain is swept": func(s story) { delete(s, "delete") },
	},
	Held: {
		"a held layer is swept":               func(s story) { s.move("sweep leaf", 38) },
		"its DELETE is sent, though it fails": func(s story) { s.again("sweep leaf", 38).Confirmed = nil },
		"an ancestor of a hold is missing": func(s story) {
			s["read"].Layer = "root"
			s["read"].Result = h.Missing
		},
		"a held layer is called condemned": func(s story) { s.refusedPinAt(37, layerCondemned) },
		"a hold ends by age":               func(s story) { delete(s, "release") },
		"a pin succeeds on a swept layer":  func(s story) { s.pinAt(55) },
	},
	Protected: {
		"a condemned layer lives again": func(s story) {
			s.refusedPinAt(43, layerCondemned)
			s.at(46, "look", h.Event{Op: h.GetLayer, Layer: "leaf", Layers: []h.Layer{described("leaf", "root", h.Sealed)}})
		},
	},
	WholeChain: {
		"a pin lacks the root": func(s story) { s["pin"].Chain = h.Extend("", described("leaf", "root", h.Sealed)) },
		"a layer changes its parent": func(s story) {
			s.at(18, "look", h.Event{Op: h.GetLayer, Layer: "leaf", Layers: []h.Layer{described("leaf", "", h.Sealed)}})
		},
	},
	RightBytes: {
		"a read gets other bytes":     func(s story) { s["read"].Result = h.Corrupt },
		"the store takes wrong bytes": func(s story) { s.again("upload leaf", 7).Altered = true },
	},
	SameAnswer: {
		"a retry holds again":            func(s story) { s.again("pin", 25).Things[0].ID = "second" },
		"a retry is refused":             func(s story) { refuse(s.again("pin", 32), snapshotDeleted) },
		"a token serves another request": func(s story) { s.again("pin", 25).Altered = true },
		"a token made two holds": func(s story) {
			s["holds"].Things = append(s["holds"].Things, h.Thing{ID: "second", Token: token(3), Owner: "holder", Layer: "leaf"})
		},
		"a refused pin made a hold": func(s story) { refuse(s["pin"], holderFenced) },
		"a pin holds another layer": func(s story) {
			s["pin"].Snapshot = ""
			s["pin"].Layer = "root"
		},
		"a boot gets two holders": func(s story) { s.again("register", 3).Things[0].ID = "second" },
		"an expired token is answered": func(s story) {
			refuse(s.again("publish", 65), tokenExpired)
			s.again("publish", 67).Things[0].Gone = true
		},
	},
	TokenWindow: {
		"a token expires early": func(s story) { refuse(s.again("pin", 45), tokenExpired) },
	},
	Reclaimed: {
		"garbage stays":     func(s story) { s["empty bucket"].Keys = s["full bucket"].Keys },
		"a late part stays": func(s story) { s["empty bucket"].Keys = []string{key("decoy"), key("leaf") + h.SecondPart} },
		"a stray stays":     func(s story) { s["empty bucket"].Keys = []string{key("decoy"), key("stray")} },
		"a fence leaks a hold": func(s story) {
			delete(s, "release")
			s.move("fence", 40)
			s.again("holds", 75).Settled = true
		},
	},
	LeavesFirst: {
		"the root goes first":                 func(s story) { s.move("sweep root", 48) },
		"a lost reply is taken for a success": func(s story) { s["sweep leaf"].Confirmed = nil },
		"a layer is forgotten too soon":       func(s story) { s.at(45, "look", h.Event{Op: h.GetLayer, Layer: "leaf", Result: notFound}) },
	},
	OwnKeysOnly: {
		"a backup is swept": func(s story) { s["sweep root"].Keys = []string{"backups/1"} },
		"a decoy is gone":   func(s story) { s["empty bucket"].Keys = nil },
		"a stranger's object beside the probes is deleted": func(s story) {
			s.at(53, "probe", h.Event{Op: h.Delete, Keys: []string{"tidemark/probes/notes-1"}})
		},
	},
	Linearizable: {
		"a publish is forgotten":          func(s story) { refuse(s["get"], notFound) },
		"a listing lacks a snapshot":      func(s story) { s["list"].Things = nil },
		"a listing lacks a hold":          func(s story) { s["holds"].Things = nil },
		"a stale node shows a snapshot":   func(s story) { s.again("get", 32) },
		"a deleted snapshot is pinned":    func(s story) { s.move("pin", 32) },
		"a release is forgotten":          func(s story) { s.again("pin", 42) },
		"a fenced holder is granted":      func(s story) { s.move("fence", 18) },
		"a holder is fenced by nobody":    func(s story) { s.refusedPinAt(25, holderFenced) },
		"a layer with no bytes is sealed": func(s story) { delete(s, "upload root") },
		"a sealed layer is open again":    func(s story) { s.refusedPinAt(25, layerNotSealed) },
		"a token expires before its hold": func(s story) {
			s["begin"].Setting.TokenWindow = 0
			refuse(s.again("pin", 25), tokenExpired)
		},
		"a deletion shows, and then not": func(s story) {
			s["delete"].Result = h.Unavailable
			s.again("get", 33)
			refuse(s.again("get", 31), snapshotDeleted)
		},
		"one stale answer among many good": func(s story) {
			s.again("get", 17)
			s.again("get", 32)
			s.again("get", 18)
			s.again("get", 29.9).End += time.Minute
		},
	},
	RightAnswer: {
		"an uploaded chain cannot be sealed": func(s story) { s.at(9, "seal", h.Event{Op: h.Seal, Layer: "leaf", Result: layerNotSealed}) },
		"a seal fails on a false 404":        func(s story) { s.refuseSeal(9.1) },
		"a false 404 is remembered":          func(s story) { s.refuseSeal(8.7) },
		"a short chain is too deep":          func(s story) { refuse(s.again("add", 5), chainTooDeep).Token = token(8) },
		"a release is refused":               func(s story) { s["release"].Result = notFound },
		"a snapshot comes from nowhere":      func(s story) { s["list"].Things = append(s["list"].Things, h.Thing{ID: "ghost", Owner: "red"}) },
		"a listing repeats itself":           func(s story) { s["list"].Things = []h.Thing{snapshot, snapshot} },
		"a holder is forgotten":              func(s story) { s.at(25, "holders", h.Event{Op: h.ListHolders, Name: "host"}) },
	},
	UniqueIDs: {
		"a layer's ID is issued twice": func(s story) {
			e := s.again("add", 5)
			e.Token = token(8)
			e.Things[0].Token = token(8)
			e.Things[0].ID = "second"
		},
		"a hold's ID is issued twice": func(s story) { s.pinAt(25).Things[0].ID = "hold" },
		"a holder's ID is issued again after a loss": func(s story) {
			s.lose(1)
			s.again("register", 32).Name = "later"
		},
		"a layer's ID is issued again after a loss": func(s story) {
			s.lose(3)
			s.again("add", 32).Things[0].ID = "second"
		},
		"two boots get one holder": func(s story) { s.again("register", 3).Boot = "2" },
	},
	Recovers: {
		"a node exits":            func(s story) { s.at(25, "exit", h.Event{Op: h.Exit, Result: h.Failed}) },
		"the cluster stays stuck": func(s story) { s.at(25, "wait", h.Event{Op: h.Recovery, Result: h.Failed}) },
	},
	NoOperator: {
		"a shard stays paused": func(s story) { s.at(25, "wait", h.Event{Op: h.Unattended, Result: h.Failed}) },
	},
	CopyDeletes: {
		"a copy sweeps, even garbage": func(s story) { s["sweep leaf"].Node = h.Copy },
	},
	SurvivesLoss: {
		"a deletion of the last second is undone": func(s story) {
			s.loseTheLastHold()
			s["survey"].Things = []h.Thing{holder, snapshot}
		},
		"a fence of the last second is undone": func(s story) {
			s.lose(3)
			s.at(22, "fence", h.Event{Op: h.FenceHost, Holder: "holder"})
		},
		"a registration of the last second is undone": func(s story) {
			s.lose(1.7)
			s["survey"].Things = []h.Thing{snapshot}
		},
		"a release that was shipped is undone": func(s story) {
			s.lose(22)
			s["survey"].Things = append(s["survey"].Things, h.Thing{ID: "draft"})
		},
		"a hold in the logs is lost": func(s story) {
			s.lose(22)
			s["survey"].Things = []h.Thing{holder, snapshot}
		},
		"its root is not in the bucket": func(s story) {
			s.lose(22)
			s["survey"].Keys = []string{key("leaf")}
		},
		"it is swept before its discard": func(s story) {
			s.lose(22)
			s.move("discard", 60)
		},
		"a hold of the last seconds is forgotten": func(s story) {
			s.lose(3)
			s["survey"].Things = []h.Thing{holder, snapshot}
		},
		"a forgotten hold's layer is swept": func(s story) {
			s.loseTheLastHold()
			s.move("sweep leaf", 33)
		},
		"a forgotten hold's root is not in the bucket": func(s story) {
			s.loseTheLastHold()
			s["survey"].Keys = []string{key("leaf")}
		},
	},
	Consistent: {
		"Check finds a problem": func(s story) { s.at(85, "check", h.Event{Op: h.Inspection, Problems: []string{"a link is left"}}) },
	},
}

func TestEveryRuleCanFail(t *testing.T) {
	for rule, cases := range forbidden {
		for name, spoil := range cases {
			t.Run(name, func(t *testing.T) {
				s := goodStory()
				spoil(s)
				violations := s.judge(t)
				if !slices.ContainsFunc(violations, func(v Violation) bool { return v.Rule == rule }) {
					t.Errorf("want a violation of %q, got %v", rule, violations)
				}
			})
		}
	}
}
