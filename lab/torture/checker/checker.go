// Package checker judges the record of a torture run against the promises in
// docs/reference/guarantees.md. It knows the API's contract and nothing of the catalog,
// and imports no part of the product.
//
// It reads the record once and keeps a few facts about each request, layer,
// hold, snapshot and holder. Then it asks whether any correct system could
// have shown those facts. An attempt with no answer may have taken effect at
// any time after it was sent, or never.
package checker

import (
	"encoding/json"
	"fmt"
	"math"
	"time"

	"github.com/tidemark/tidemark/lab/torture/history"
)

// A Rule is one thing that the checker requires. Its text begins with the number of its promise.
type Rule string

// These are the rules. ../README.md explains the last four.
const (
	Saved        Rule = "P1 saved"                // no layer of an acknowledged snapshot goes before its deletion is sent
	WholeChain   Rule = "P1 whole chain"          // a reply has the whole chain, root first and sealed
	RightBytes   Rule = "P1 right bytes"          // a layer has the bytes that were declared
	Held         Rule = "P2 held"                 // no layer of a hold's chain goes before a release or a fence
	Protected    Rule = "P3 protected or refused" // a request that races with deletion protects its chain, or fails
	SameAnswer   Rule = "P3 same answer"          // a retry gets the first outcome
	TokenWindow  Rule = "P3 token window"         // a token is answered for its window, and never executed later
	Reclaimed    Rule = "P4 reclaimed"            // after the faults, the bucket comes to have only the reachable layers
	LeavesFirst  Rule = "P4 leaves first"         // a parent's DELETE is sent once each child's is confirmed
	OwnKeysOnly  Rule = "P4 own keys only"        // no other object in the bucket is deleted
	Linearizable Rule = "P6 linearizable"         // every answer is current
	RightAnswer  Rule = "P6 right answer"         // a refusal is true
	UniqueIDs    Rule = "P6 unique IDs"           // no ID or key is used twice
	Recovers     Rule = "P6 recovers"             // the cluster serves again, and gets its replicas back
	Consistent   Rule = "P6 consistent"           // the catalog agrees with itself and with the bucket
	NoOperator   Rule = "P6 needs no operator"
	CopyDeletes  Rule = "P1 a copy deletes nothing"
	SurvivesLoss Rule = "P1 survives a recovery"
)

// A Violation is a broken promise.
type Violation struct {
	Rule Rule
	Text string
	// About has the IDs and tokens whose events show what happened.
	About []string
}

// A Verdict is what the checker found, with counts of what it was shown.
type Verdict struct {
	Setting    history.Setting
	Violations []Violation
	// Results counts the events by kind and result.
	Results map[history.Op]map[string]int
	Faults  []history.Event
	End     history.Event // or zero, if the record has none
	// Attempts counts the calls sent, and Acknowledged those that succeeded.
	Attempts, Acknowledged int
	// Histories counts the objects whose history Porcupine checked.
	Histories int
	// Layers counts those made, Linked those on another shard than their
	// parent, and Orphans those uploaded after the store had deleted them.
	Layers, Linked, Orphans int
	// Kept counts the snapshots and holds that had to survive the loss of a majority.
	Kept int
	// LatestRetry is the longest time from a token's first use to a retry that got its outcome.
	LatestRetry time.Duration
}

// never is later than every event.
const never = time.Duration(math.MaxInt64)

type checker struct {
	Verdict
	requests map[string]*request
	things   map[string]*thing
	// current has, by list, the things that no reply has shown to be gone.
	current map[list]map[string]*thing
	boots   map[[2]string]string
	layers  map[string]*layer
	// made has the layers whose AddLayers was answered, parents first.
	made    []*layer
	decoys  map[string]bool
	settled []history.Event
	past    past
}

// Check judges the record in a file.
func Check(path string) (Verdict, error) {
	c := newChecker()
	err := history.Scan(path, func(line []byte) error {
		var e history.Event
		if err := json.Unmarshal(line, &e); err != nil {
			return err
		}
		c.add(&e)
		return nil
	})
	if err != nil {
		return Verdict{}, err
	}
	return c.finish(), nil
}

func newChecker() *checker {
	c := &checker{Verdict: Verdict{Results: map[history.Op]map[string]int{}}, decoys: map[string]bool{}}
	c.forget()
	return c
}

// forget discards what has been collected, so that the next part of the record is checked by
// itself.
func (c *checker) forget() {
	c.requests = map[string]*request{}
	c.things = map[string]*thing{}
	c.current = map[list]map[string]*thing{}
	c.boots = map[[2]string]string{}
	c.layers = map[string]*layer{}
	c.made = nil
	c.settled = nil
}

func (c *checker) add(e *history.Event) {
	c.count(e)
	switch e.Op {
	case history.Begin:
		c.Setting = *e.Setting
	case history.End:
		c.End = *e
	case history.Fault:
		c.Faults = append(c.Faults, *e)
	case history.Pin, history.AddLayers, history.Publish:
		c.addAttempt(e)
	case history.RegisterHost:
		c.addRegistration(e)
	case history.Release:
		c.addEnding(e, holdKind, e.Hold)
	case history.DeleteSnapshot:
		c.addEnding(e, snapshotKind, e.Snapshot)
	case history.FenceHost:
		c.addEnding(e, holderKind, e.Holder)
	case history.GetSnapshot:
		c.addGetSnapshot(e)
	case history.ListHolds:
		c.addListing(e, list{holdKind, e.Holder})
	case history.ListSnapshots:
		c.addListing(e, list{snapshotKind, e.Name})
	case history.ListHolders:
		c.addListing(e, list{holderKind, e.Name})
	case history.Seal:
		c.addSeal(e)
	case history.GetLayer:
		c.addGetLayer(e)
	case history.Upload:
		c.addUpload(e)
	case history.Read:
		c.addRead(e)
	case history.Delete:
		c.addDelete(e)
	case history.Denial:
		// A false 404 excuses nothing.
	case history.Loss:
		c.addLoss()
	case history.Survey:
		c.addSurvey(e)
	case history.Discard:
		c.past = past{used: c.past.used}
	default:
		c.addAudit(e)
	}
}

func (c *checker) count(e *history.Event) {
	if c.Results[e.Op] == nil {
		c.Results[e.Op] = map[string]int{}
	}
	c.Results[e.Op][e.Result]++
	if e.IsCall() {
		c.Attempts++
		if e.Result == history.OK {
			c.Acknowledged++
		}
	}
}

// finish makes the checks that need the whole record. Their order matters: the requests say which
// holds and snapshots were made, and those say which layers were needed.
func (c *checker) finish() Verdict {
	for _, r := range c.requests {
		c.finishRequest(r)
	}
	for _, t := range c.things {
		c.finishThing(t)
	}
	c.finishLayers()
	for i := range c.settled {
		c.finishAudit(&c.settled[i])
	}
	return c.Verdict
}

// fail notes a violation. Its arguments of type id say what it is about.
func (c *checker) fail(rule Rule, format string, args ...any) {
	v := Violation{Rule: rule}
	for i, arg := range args {
		switch arg := arg.(type) {
		case id:
			if arg != "" {
				v.About = append(v.About, string(arg))
			}
		case time.Duration:
			args[i] = seconds(arg)
		}
	}
	v.Text = fmt.Sprintf(format, args...)
	c.Violations = append(c.Violations, v)
}

// An id is an ID or a token in the text of a violation.
type id string

// seconds formats a time of the record.
func seconds(t time.Duration) string {
	if t == never {
		return "the end"
	}
	return fmt.Sprintf("%.6fs", t.Seconds())
}

// unexpected reports an answer that the contract never allows for this call.
func (c *checker) unexpected(e *history.Event, about string) {
	if e.Answered() {
		c.fail(RightAnswer, "%s of %s was answered %q at %s: %s", e.Op, id(about), e.Result, e.End, e.Detail)
	}
}
