// Package ownership is a model of the three invariants that make deletion need proof (I13, I14 and
// I15). It has copied disks, rollbacks and salvages, and the tests visit every state of it. Start
// with the cases in ownership_test.go, which ../README.md describes.
//
// A ghost variable is one that only the properties read. The protocol never does.
package ownership

type model struct {
	shape
	rules rules
}

func (m *model) is(r rules) bool { return m.rules&r != 0 }

// A shape sets the bounds of one exploration: what exists, which faults can happen, and which
// properties are checked besides the usual ones.
type shape struct {
	layers          keys // sealed on shard A at the start
	lateUploads     keys // those of them whose upload can land again
	newLayers       bool // blocks of serials, uploads and orphans
	twoShards       bool // shard B can link to P
	twoBuckets      bool
	privateBucket   bool     // the copy has its own copy of bucket 0, and the real bucket 1
	founding        bool     // two empty catalogs, and no record
	copied          [2]uint8 // for each shard, the ways in which a copy of its disks is used
	secondCopy      bool     // the copy's disks are copied too
	failovers       bool
	deposedRun      bool // the last deposed leader goes on
	powerCuts       bool
	lateWrites      int  // how many abandoned writes can be on their way at once
	forgetOvertaken bool // forget late writes that could land only if the record returned to an old value (ABA)
	false404        bool
	shardDown       bool  // the original's shard A can stay down
	restarts        bool  // the original can stop cleanly, and start again
	copyStartsLast  bool  // the copy starts when the original has granted a pin and stopped
	timed           bool  // a running original gets a write through during the copy's wait
	restless        bool  // the leader moves after every step of the wait
	answers         uint8 // whether answers wait for the record; 0 leaves answers and the doubt out
	oneCut          bool  // the original's shard A loses power once
	coarse          bool  // a read and its judgement are one step, and no reply is lost
	unsealed        bool  // the layers begin open and held, and are sealed later
	acceptance      bool  // the operator is shown findings, and can accept their loss
	erasures        uint8 // how often somebody deletes the record of shard A
	maxWrites       uint8
	check           checks
}

// rules is a set of changes that each break one rule. The real protocol has none of them.
type rules uint64

const (
	// I13: absence proves nothing.
	anyOrphan              rules = 1 << iota // any object with no row is deleted
	noOrphanSweep                            // no object without a row is deleted
	wholeBlockIsOurs                         // all of a block counts as issued
	dropOn404                                // a salvage drops a layer that seems missing
	onlyMissingRefuses                       // the descendants of a marked layer can be pinned
	missingRefusesLink                       // a marked layer takes no hold for a link's repeated pin
	acceptsUnshown                           // an acceptance covers findings that came after those shown
	resumeBeforeAcceptance                   // deletion can resume while a link is marked
	recreatesRecord                          // a shard creates its record again when it is missing

	// I14: IDs are unique without a clock. The model "serial" has the IDs of holds.
	blockOnDisk     // a block of serials is copied with the disks
	blockPerProcess // a block of serials outlives its epoch

	// I15: the bucket fences the catalog.
	noCommitFirst         // a write names the last commit, and takes no new number
	noNumber              // a record names only the epoch
	countedEpochs         // epochs are counted, and have no random value
	unacknowledged        // a write names a commit that may yet be lost
	forgetsEpochs         // the catalog forgets its earlier epochs
	noCheck               // any record may be replaced
	unconditional         // a write has no condition
	firstBucketOnly       // only the first bucket has a record
	ownBucketOnly         // a DELETE needs only the record in its own bucket
	noTimer               // an idle shard does not write
	noWriteOnStop         // a clean stop writes nothing
	noStopMark            // the last value is not marked as final
	grantsWhileStopping   // grants go on after the final value's commit
	readThenDelete        // reading its own record is enough to delete
	releaseUnrecorded     // a link is released before a write covers its condemnation
	oneBatch              // a condemned chain is deleted in any order
	releaseBeforeChildren // a link is released before its children are deleted
	foreignStillGrants    // a shard with a foreign record grants
	foreignStillDeletes   // a shard with a foreign record deletes what was covered
	verdictOutsideCommit  // a deposed leader can declare a record foreign
	refusalIsForeign      // a refused write means a foreign record
	absentIsForeign       // a 404 means a foreign record
	founderGrants         // a new shard grants before it has created its record
	grantAtOnce           // a cold start grants before it has read the record
	noWait                // a cold start writes at once
	markEndsWait          // a start that has seen a final value may replace any value at once
	timePerEpoch          // each epoch counts the wait from the beginning
	startKeepsTime        // a cold start keeps the time that was waited before it
	scansBeforeFence      // a salvage looks for missing layers before it has replaced the record
	noWaitForDeletes      // a salvage does not wait until the old DELETEs have expired

	// I15: old disks delete nothing that was answered.
	answersAtOnce        // a shard that marks its records as complete does not wait for them
	answersOnFailure     // an answer that has waited is given although its write has failed
	answersUnderComplete // a shard that has stopped waiting answers while a complete or final record stands
	noDoubt              // a cold start never begins a doubt
	doubtBySetting       // the present setting decides on the doubt, and not the record
	condemnsWhileWaiting // a shard condemns before it has judged its record
)

// These are the values of shape.answers.
const (
	alwaysWait = iota + 1
	neverWait
	switching // the setting can change at any time
)
