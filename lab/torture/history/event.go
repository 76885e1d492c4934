// Package history is the record of a torture run: what clients sent and got,
// what the store was asked to do, and which faults were made. It is all that
// the checker sees.
package history

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"path"
	"strings"
	"time"
)

// An Op says what kind of event this is.
type Op string

// Each of these is one attempt at a call of the API. A listing is one event for all its pages.
const (
	RegisterHost   Op = "RegisterHost"
	ListHolders    Op = "ListHolders"
	FenceHost      Op = "FenceHost"
	Pin            Op = "Pin"
	Release        Op = "Release"
	ListHolds      Op = "ListHolds"
	AddLayers      Op = "AddLayers"
	Seal           Op = "Seal"
	GetLayer       Op = "GetLayer"
	Publish        Op = "Publish"
	DeleteSnapshot Op = "DeleteSnapshot"
	GetSnapshot    Op = "GetSnapshot"
	ListSnapshots  Op = "ListSnapshots"
)

// These events happen at the store.
const (
	// Upload is one attempt to PUT a layer's bytes.
	Upload Op = "upload"
	// Read is a download of the whole chain that ends in Layer. If it failed, Layer is the layer
	// that could not be read, and the times are those of its GET.
	Read Op = "read"
	// Delete is a DELETE of Keys that reached the store's proxy at Start. At
	// End the sender was told that those in Confirmed are gone.
	Delete Op = "delete"
	// Decoy is an object that is not a layer of this repository.
	Decoy Op = "decoy"
	// Denial is a 404 that the proxy gave a node for the one key in Keys, without asking the store.
	Denial Op = "denial"
	// Untimely is a reply whose URLs the Node signed by a wrong clock. The call is repeated.
	Untimely Op = "untimely"
)

// Copy is the Node of a Delete that a copy of the cluster sent.
const Copy = "copy"

// These are the steps of a run that loses a majority's disks.
const (
	// Loss divides the record. All that was acknowledged before its Start is in the
	// bucket. No call from before its End is ever sent again.
	Loss Op = "loss"
	// Survey has the Things from before the loss that are listed, and the Keys of every object.
	Survey Op = "survey"
	// Discard comes just before the test ends all snapshots and holds from before the loss.
	Discard Op = "discard"
)

// These are what the test itself did and saw.
const (
	// Begin is the first event, and has the Setting.
	Begin Op = "begin"
	// End is the last. If it failed, Detail is what kept the run from finishing.
	End   Op = "end"
	Fault Op = "fault"
	// Exit is a process that ended although the test did not kill it.
	Exit Op = "exit"
	// Recovery is a wait, with no fault in the way, for the cluster to serve.
	Recovery Op = "recovery"
	// Unattended is a wait, with no fault in the way, for every shard to own the bucket and collect.
	Unattended Op = "unattended"
	// Unsynced is a try to get a write confirmed while no node can sync. It has failed if one was.
	Unsynced Op = "unsynced"
	// Bucket lists the Keys of every object, once the collector has had its time.
	Bucket Op = "bucket"
	// Inspection has the Problems that a shard reports about itself.
	Inspection Op = "inspection"
)

// Results other than these are the API's reasons, such as "layer_condemned".
const (
	OK = "ok"
	// Unavailable and Overloaded leave the outcome open.
	Unavailable = "unavailable"
	Overloaded  = "overloaded"
	// Missing and Corrupt are for a Read, and Refused is for an Upload.
	Missing = "missing"
	Corrupt = "corrupt"
	Refused = "refused"
	// Failed is an Exit that nothing excuses, or a Recovery that never came.
	Failed = "failed"
)

// An Event is one line of the record. Its times count from the start of the
// run, on the one monotonic clock of the process that runs the test.
type Event struct {
	Op    Op            `json:"op"`
	Start time.Duration `json:"start"`
	End   time.Duration `json:"end"`
	Node  string        `json:"node,omitempty"`

	Token  string `json:"token,omitempty"`
	Holder string `json:"holder,omitempty"`
	// Name is the namespace, the host, or the kind of fault.
	Name     string `json:"name,omitempty"`
	Boot     string `json:"boot,omitempty"`
	Snapshot string `json:"snapshot,omitempty"`
	Hold     string `json:"hold,omitempty"`
	// Layer is the target, the parent or the head.
	Layer string `json:"layer,omitempty"`
	Specs []Spec `json:"specs,omitempty"`
	// Altered marks a request that reuses another request's token, or an upload of the wrong bytes.
	Altered bool `json:"altered,omitempty"`
	// Uploaded marks a Seal or a Publish that says that the store has confirmed the uploads of its chain.
	Uploaded bool `json:"uploaded,omitempty"`
	// Writer and Step make a Publish a checkpoint of a running VM.
	Writer string `json:"writer,omitempty"`
	Step   int64  `json:"step,omitempty"`
	// Settled marks a listing made after the cluster has had time to catch up.
	Settled bool `json:"settled,omitempty"`

	Result string `json:"result,omitempty"`
	Detail string `json:"detail,omitempty"`
	// Things has the one thing that a call returned, or those that it listed.
	Things []Thing `json:"things,omitempty"`
	Layers []Layer `json:"layers,omitempty"`
	// Chain is the digest of a returned chain; see Extend.
	Chain string `json:"chain,omitempty"`

	Keys      []string `json:"keys,omitempty"`
	Confirmed []string `json:"confirmed,omitempty"`
	Problems  []string `json:"problems,omitempty"`
	Setting   *Setting `json:"setting,omitempty"`
}

// Setting is what the checker must know about the run.
type Setting struct {
	// Command makes the same run again.
	Command    string    `json:"command"`
	Began      time.Time `json:"began"`
	Repository string    `json:"repository"`
	// TokenWindow is zero if it is not known.
	TokenWindow time.Duration `json:"token_window"`
	// StoreWatched says that the record has every DELETE.
	StoreWatched bool `json:"store_watched"`
	// Storms says that the run was to make faults at random.
	Storms bool `json:"storms"`
}

// A Thing is a hold, a snapshot or a holder, as a reply described it.
type Thing struct {
	ID string `json:"id"`
	// Token is that of the request which made it. A snapshot has it in a label. For a holder, this
	// is the boot ID.
	Token string `json:"token,omitempty"`
	// Owner is a hold's holder, a snapshot's namespace, or a holder's host.
	Owner string `json:"owner,omitempty"`
	Layer string `json:"layer,omitempty"`
	// Gone means released, deleted or fenced.
	Gone bool `json:"gone,omitempty"`
}

// A Spec is what a client declared about a layer's bytes.
type Spec struct {
	Kind   string `json:"kind"`
	Size   int64  `json:"size"`
	SHA256 string `json:"sha256"`
}

// SecondPart ends the key of the second object of a layer in parts.
const SecondPart = ".001"

// LayerOf returns the ID of the layer that a key belongs to.
func LayerOf(key string) string { return strings.TrimSuffix(path.Base(key), SecondPart) }

// A Layer is a layer as a reply described it.
type Layer struct {
	ID     string `json:"id"`
	Parent string `json:"parent,omitempty"`
	Spec   Spec   `json:"spec"`
	Key    string `json:"key"`
	State  string `json:"state"`
}

// The states of a Layer.
const (
	Open      = "open"
	Sealed    = "sealed"
	Condemned = "condemned"
	Deleted   = "deleted"
)

// Extend returns the digest of a chain with one more layer. The empty chain's
// digest is empty. Recording digests keeps a 60-deep reply to one short line.
func Extend(chain string, l Layer) string {
	sum := sha256.Sum256(fmt.Append(nil, chain, l))
	return hex.EncodeToString(sum[:12])
}

// IsCall reports whether the event is a call of the API. Only their names begin with a capital
// letter.
func (e *Event) IsCall() bool { return e.Op[0] < 'a' }

// Answered reports whether the attempt learned its outcome.
func (e *Event) Answered() bool { return e.Result != Unavailable && e.Result != Overloaded }
