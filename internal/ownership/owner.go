// Package ownership keeps a shard's ownership records in the buckets, and claims its blocks of IDs
// there. That is what keeps a copy of the catalog, or an old catalog, from deleting live data (I14,
// I15).
//
// The rules are in package catalog/recovery (ownership.go and blocks.go), and this package
// carries out their reads and writes. It works in rounds. A round reads the record in every bucket,
// decides in a commit whether they belong to this history, and then replaces them. Between
// rounds it writes the records for which answers are waiting (write.go), and ships the other decisions (idle.go). A record
// counts as written once other nodes have found it, for which neither rounds nor answers wait.
//
// In one bucket the record is part of the head of the shard's log, which package shipper makes.
//
// The package starts no goroutine and never sleeps, so the simulation can run it.
package ownership

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/shipper"
	"github.com/tidemark/tidemark/internal/store"
)

// DefaultPeriod is how often a shard looks whether it has something to ship, and how often its node polls the question.
const DefaultPeriod = time.Second

const (
	// After a round that has failed, a shard tries this many times in a period.
	triesPerPeriod = 10
	// requestTimeout keeps a request that hangs from holding up the next write. A round has no limit of
	// its own, because a store that is slow for each request would then never let one end.
	requestTimeout = 5 * time.Second
	// stopTimeout is how long a shard may take to stop after it was last asked for its final record.
	stopTimeout = 5 * time.Second
	// After a cold start, a shard waits for this many periods before it replaces a record. If the
	// shard is a copy and its original is still running, the original reads the question in the
	// first period, and writes its record by the end of the second.
	periodsToWait = 3
)

// Store is the part of store.Layers that ownership uses. It cannot delete.
type Store interface {
	Generation() int
	Buckets() int
	Founded(ctx context.Context, shard ids.Shard) (bool, error)
	ReadRecords(ctx context.Context, shard ids.Shard) ([]store.Record, error)
	WriteRecords(ctx context.Context, shard ids.Shard, read []store.Record, data []byte) (written []store.Record, err error)
	WriteHead(ctx context.Context, shard ids.Shard, read []store.Record, data []byte) (written []store.Record, err error)
	NoteStale(shard ids.Shard, read []store.Record)
	NoteMissing(shard ids.Shard, missing bool)
	ClaimSerials(ctx context.Context, shard ids.Shard, lowest uint64) (block uint64, err error)
	ClaimHolders(ctx context.Context, lowest uint32) (block uint32, err error)
}

// Options are what an Owner works with.
type Options struct {
	Shard   ids.Shard
	Arbiter arbiter.Arbiter
	Store   Store
	// Shipper makes the heads. Without one only records are written, which suits tests that have no log.
	Shipper *shipper.Shipper
	Clock   clock.Clock
	Log     *slog.Logger
	Period  time.Duration
	// Spacing is the least time between two rounds that the collector asks for. Some stores allow
	// only one write a second to a key.
	Spacing time.Duration
	// AnswerSpacing is the longest time between two writes for which answers wait (P2).
	AnswerSpacing time.Duration
	// Overlap is how many increments may be on their way. With 0, or with no Shipper, answers wait for heads.
	Overlap int
	// HeadVersion is store.Layers.HeadVersion, and SideBySide runs it beside the write of an increment. With Overlap, only the latter may be nil.
	HeadVersion func(ctx context.Context, shard ids.Shard) (string, error)
	SideBySide  task.Runner
	// WaitsForStore reports whether answers wait until a record names their commits. It is called
	// in decisions, so it must not block.
	WaitsForStore func() bool
	// Voters is engine.Shard.Voters. It may be nil.
	Voters func() int
	// ConfirmRecord fails if other nodes do not find a record that this one has written. It may be nil.
	ConfirmRecord func(ctx context.Context, shard ids.Shard, number uint64) error
	// Await blocks until a channel is closed. It fails if ctx or the epoch ends first.
	Await func(ctx context.Context, closed <-chan struct{}) error
	// AwaitPoll holds answers back while the node may have missed a question (G19). It may be nil.
	AwaitPoll func(ctx context.Context) error
	// LastPoll extends the lease (G22). It is called in decisions, so it must not block. If it is nil, answers need no lease.
	LastPoll func() Poll
	// ReadHead is Store.ReadRecords, but leaves all records zero except the head's. If it is nil, each round needs every bucket.
	ReadHead func(ctx context.Context, shard ids.Shard) ([]store.Record, error)
	// TakesWrites is store.Layers.TakesWrites. It may be nil.
	TakesWrites func() bool
	// StoreLatency is store.Layers.Latency. It may be nil.
	StoreLatency func() time.Duration
	// HasLog reports whether the bucket has a head from which this cluster could load the shard. It may be nil.
	HasLog func(ctx context.Context, shard ids.Shard) (bool, error)
	// AskQuestion has every running leader write its head, after a cold start that began with no claim. It may be nil.
	AskQuestion func(ctx context.Context) error
	// Claimed says that the last cold start began with a claim, which has left an original its time to object (G3).
	Claimed bool
	// LacksRoom is store.Log.LacksRoom. It may be nil.
	LacksRoom func() error
	// FirstBlock is the repository's first block of serials. The default is 1.
	FirstBlock uint64
	// Epoch is a random value that no other epoch of any history has.
	Epoch string
	// RandomBelow returns a random number below a bound.
	RandomBelow func(bound uint64) uint64
	// EndEpoch makes the shard begin a new epoch. It must not block.
	EndEpoch func(why error)
}

// An Owner keeps the records and claims the blocks of one shard, for one epoch.
type Owner struct {
	Options
	asked, claims task.Notifier
	increments    task.Notifier // an answer waits for one
	shards        atomic.Int64  // how many the repository has
	writes        task.Notifier // a round has written a record
	furtherFailed task.Notifier
	furtherOutage atomic.Pointer[error]                // further.failure, once that has lasted
	hasBlock      bool                                 // this epoch has claimed a block; only claim uses this field
	lateClaims    int                                  // how many claims in a row have run out of time; only claim uses this field
	headWanted    atomic.Bool                          // see AskForHead
	superseded    atomic.Bool                          // see Superseded
	rightBuckets  atomic.Bool                          // the records have been read in this epoch, and were not stale
	outage        atomic.Pointer[error]                // why the last attempt failed, if several have in a row
	shipped       atomic.Uint64                        // see ShippedBelow
	group         atomic.Uint64                        // see Group
	headPrepared  atomic.Pointer[time.Duration]        // when the record of its latest head was prepared; see lacksLease
	unnoted       atomic.Pointer[recovery.RecordWrite] // the last complete record that was written; see noteShipped

	// These say when tend last had its turn, and last found a read of the records due. Only it uses them.
	tendedAt, readAt time.Duration

	mu        sync.Mutex
	covered   catalog.Covered
	wanted    bool          // somebody is waiting for the next write
	triedAt   time.Duration // when the last round began, if tried
	tried     bool
	writtenAt time.Duration // when a record last counted as written, or none was needed
	stoppedAt time.Duration // when a final record was last asked for, if stopped
	stopped   bool
	values    []string      // what the buckets last said
	failure   error         // the error of the last round
	rejected  bool          // the last verdict on all the records was against them, and an outage must not lift that
	wait      uint64        // the number of the wait that waitBegan is for
	waitBegan time.Duration // when it would have begun, had all of it been in this epoch

	further furtherBuckets

	unconfirmed    recovery.RecordWrite // the latest record for the witnesses, until they have been asked
	offered        uint64               // the number of that record, even afterwards
	confirmFailure error                // why the last record did not count

	needed           recovery.RecordWrite // the latest committed record for which an answer has waited
	mustWrite        recovery.RecordWrite // the latest of those for which a read will not do
	urgent           uint64               // the number of the latest which must not wait for nextWrite
	vouched          uint64               // that of the latest after whose commit the records were read, and were unchanged
	final            recovery.RecordWrite // the first final record of this epoch that was committed
	written          recovery.RecordWrite // the latest record that this epoch has shipped, and noted as that
	mustHead         uint64               // the number of the latest for which an increment will not do
	inBucket         []store.Record       // what the buckets had after the last head, unless a write has failed since
	headAt           time.Duration        // when that write began
	headAdmitsOthers bool                 // the flag of the last head that was written
	everywhere       recovery.RecordWrite // the latest record that this epoch has put in every bucket
	shippedAt        time.Duration        // when the bucket last had every decision, or the epoch began
	nextWrite        time.Duration        // no write for answers begins before this
	writingSince     *time.Duration       // when the first write began since the last that succeeded, or nil
	attempt          *Attempt             // the write that ends next
	failures         int                  // how many attempts have failed since the last that succeeded

	chain chain
	pace  incrementPace
}

// New returns an owner that does nothing until its tasks run.
func New(opts Options) *Owner {
	opts.FirstBlock = max(opts.FirstBlock, 1)
	if opts.StoreLatency == nil {
		opts.StoreLatency = func() time.Duration { return 0 }
	}
	if opts.Shipper == nil {
		opts.Overlap = 0
	}
	now := opts.Clock.Monotonic()
	return &Owner{
		Options: opts, writtenAt: now, shippedAt: now, attempt: newAttempt(),
		asked: task.NewNotifier(), claims: task.NewNotifier(), increments: task.NewNotifier(),
		writes: task.NewNotifier(), furtherFailed: task.NewNotifier(),
	}
}

// Tasks returns the owner's work.
func (o *Owner) Tasks() []task.Task {
	tasks := []task.Task{
		{Name: "write the ownership record", Step: o.keepRecord, Notifier: o.asked},
		{Name: "confirm the ownership record", Step: o.confirmLatest, Notifier: o.writes},
		{Name: "claim IDs", Step: o.claim, Notifier: o.claims},
	}
	if o.Shipper != nil {
		tasks = append(tasks, o.Shipper.Tasks(o.Ask)...)
	}
	for range o.Overlap {
		tasks = append(tasks, task.Task{Name: "write an increment of the log", Step: o.writeIncrement, Notifier: o.increments})
	}
	if o.ReadHead != nil && o.Store.Buckets() > 1 {
		tasks = append(tasks, task.Task{Name: "watch the further buckets", Step: o.watchFurther, Notifier: o.furtherFailed})
	}
	return tasks
}

// Covered returns the proof that comes from the latest record that this epoch has written.
func (o *Owner) Covered() catalog.Covered {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.covered
}

// Ask requests that the record be written soon, so that it covers everything that is committed now.
func (o *Owner) Ask() {
	o.mu.Lock()
	o.wanted = true
	o.mu.Unlock()
	o.asked.Notify()
}

var errNotStopped = errors.New("the shard wrote a final record, and then did not stop")

// keepRecord runs a round when one is due, and otherwise writes the record that answers need.
func (o *Owner) keepRecord(ctx context.Context) (time.Duration, error) {
	if o.outlivedStop() {
		o.EndEpoch(errNotStopped)
		return o.Period, nil
	}
	remaining := o.beginRoundIfDue()
	if remaining == 0 {
		return o.runRound(ctx)
	}
	untilTurn, err := o.tend(ctx)
	if err != nil {
		return 0, err
	}
	if err := o.prepareWantedHead(ctx); err != nil {
		return 0, err
	}
	return o.writeForAnswers(ctx, min(remaining, untilTurn))
}

// runRound is a round as a step of keepRecord.
func (o *Owner) runRound(ctx context.Context) (time.Duration, error) {
	err := o.round(ctx)
	switch {
	case errors.Is(err, recovery.ErrMustWait), schema.IsHalt(err), errors.Is(err, shipper.ErrAwaitsBase):
		err = nil // These states last for a while, and GetOwnership reports them.
	}
	return o.Period / triesPerPeriod, err
}

// beginRoundIfDue returns the time until a round may be due. If one is due now, it notes that the round
// begins, and returns 0.
func (o *Owner) beginRoundIfDue() time.Duration {
	o.mu.Lock()
	defer o.mu.Unlock()
	now := o.Clock.Monotonic()
	failed := o.failure != nil || o.confirmFailure != nil
	if o.tried && !failed && !o.wanted {
		return o.Period
	}
	interval := o.Period
	if o.failure != nil && !schema.IsHalt(o.failure) {
		interval = o.Period / triesPerPeriod
	} else if o.wanted {
		interval = o.Spacing
	}
	if remaining := o.triedAt + interval - now; o.tried && remaining > 0 {
		return remaining
	}
	o.tried = true
	o.triedAt = now
	o.wanted = false
	return 0
}

// outlivedStop reports whether the shard is still running well after its final record. That happens
// if another replica came back just as one stopped, so that the majority was never lost.
func (o *Owner) outlivedStop() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.stopped && o.Clock.Monotonic()-o.stoppedAt > stopTimeout
}

// round reads the records, judges them in a commit, and replaces them. Rounds may
// overlap, because each write is conditional on what its own round read.
func (o *Owner) round(ctx context.Context) error {
	write, err := o.replaceWhatAnswers(ctx)
	o.noteSuperseded(err)
	o.mu.Lock()
	defer o.mu.Unlock()
	if errors.Is(err, schema.ErrForeign) && !errors.Is(o.failure, schema.ErrForeign) {
		o.Log.Error("alarm: another history of this shard owns the bucket; this one neither grants nor deletes", "records", o.values)
	}
	o.failure = err
	if err == nil {
		o.writingSince = nil
		o.offerToWitnesses(write)
		return nil
	}
	o.inBucket = nil
	o.endAttempt(err)
	return err
}

// offerToWitnesses gives confirmLatest a record that is in every bucket, unless it has had that or a later one. The caller has locked mu.
func (o *Owner) offerToWitnesses(write recovery.RecordWrite) {
	if write.Number > o.offered {
		o.offered = write.Number
		o.unconfirmed = write
		o.writes.Notify()
	}
}

// readRecords returns the records as the store has them, and as JudgeRecords takes them.
func (o *Owner) readRecords(ctx context.Context) ([]store.Record, recovery.Reading, error) {
	return o.read(ctx, o.Store.ReadRecords)
}

func (o *Owner) read(ctx context.Context, fromStore func(context.Context, ids.Shard) ([]store.Record, error)) ([]store.Record, recovery.Reading, error) {
	ctx, cancel := o.timeFor(ctx, 1)
	defer cancel()
	confirmed := o.Arbiter.Committed().State().Ownership.Written
	o.mu.Lock()
	written, inHead := max(confirmed, o.everywhere.Number), o.chain.inHead
	o.mu.Unlock()
	wait := o.Arbiter.Committed().State().Ownership.Wait
	waited := o.timeWaited(wait)
	read, err := fromStore(ctx, o.Shard)
	if err != nil {
		return nil, recovery.Reading{}, err
	}
	reading := recovery.Reading{
		Writer: o.writer(), Values: Values(read),
		WrittenBefore: written, HeadBefore: inHead, LogBucket: store.LogBucket(o.Shard, len(read)),
		Wait: wait.Number, Waited: waited, LongEnough: o.Claimed || waited >= periodsToWait*o.Period,
	}
	o.mu.Lock()
	o.values = reading.Values
	o.mu.Unlock()
	return read, reading, nil
}

func (o *Owner) replaceRecords(ctx context.Context) (recovery.RecordWrite, error) {
	read, reading, err := o.readRecords(ctx)
	if err != nil {
		return recovery.RecordWrite{}, err
	}
	if err := o.refuseSecondFounding(ctx, read); err != nil {
		return recovery.RecordWrite{}, err
	}
	followed, err := o.followChain(ctx, read)
	if err != nil {
		return recovery.RecordWrite{}, err
	}
	if followed.Len() > 0 {
		reading.Values = slices.Clone(reading.Values)
		reading.Values[reading.LogBucket] = followed.Record
	}
	write, err := decideInTime(ctx, o, func(tx *catalog.Tx) (recovery.RecordWrite, error) { return recovery.JudgeRecords(tx, reading) })
	o.noteStaleness(read, reading, err)
	o.claims.Notify() // A claim may be waiting for this verdict.
	if errors.Is(err, recovery.ErrMustWait) {
		err = cmp.Or(o.beginWait(ctx), err)
	}
	if err != nil {
		return recovery.RecordWrite{}, err
	}
	if err := o.endChain(ctx, followed); err != nil {
		return recovery.RecordWrite{}, err
	}
	return o.write(ctx, read, write, true)
}

// confirmLatest notes the latest offered record as written, once other nodes have found it. That can take
// seconds, so it is a task of its own. Pins may be waiting for the next write, and a copy of the shard may be watching for it.
func (o *Owner) confirmLatest(ctx context.Context) (time.Duration, error) {
	o.mu.Lock()
	write := o.unconfirmed
	o.mu.Unlock()
	if write.Number == 0 {
		return task.Idle(ctx, o.Period), nil
	}
	covered, err := o.confirm(ctx, write)
	o.mu.Lock()
	defer o.mu.Unlock()
	o.confirmFailure = err
	// A record gets one try. At a later one its deniers might be down, and this node might by then know its bucket for a copy.
	if o.unconfirmed.Number == write.Number {
		o.unconfirmed = recovery.RecordWrite{}
	}
	if err != nil {
		return 0, err
	}
	o.covered = o.covered.Later(covered)
	o.writtenAt = o.Clock.Monotonic()
	return o.Period, nil
}

func (o *Owner) confirm(ctx context.Context, write recovery.RecordWrite) (catalog.Covered, error) {
	if o.ConfirmRecord != nil {
		if err := o.ConfirmRecord(ctx, o.Shard, write.Number); err != nil {
			return catalog.Covered{}, err
		}
	}
	defer o.claims.Notify() // The first claim of a new shard also waits for the write.
	return decide(ctx, o, func(tx *catalog.Tx) (catalog.Covered, error) { return recovery.RecordWritten(tx, write), nil })
}

// writer returns what this epoch now says of itself in a record.
func (o *Owner) writer() recovery.Writer {
	now := o.Clock.Monotonic()
	return recovery.Writer{
		Epoch: o.Epoch, Generation: o.Store.Generation(), Buckets: o.Store.Buckets(),
		Complete: o.WaitsForStore(), LacksLease: o.lacksLease(now), Now: now,
	}
}

// noteStaleness remembers what the verdict on the records has shown about this node's buckets. The
// other nodes may be configured with the right buckets, so that is this node's problem, and is not
// stored in the catalog.
func (o *Owner) noteStaleness(read []store.Record, reading recovery.Reading, verdict error) {
	if rejected := errors.Is(verdict, recovery.ErrRecordStale) || errors.Is(verdict, recovery.ErrRecordMissing); rejected || verdict == nil {
		o.mu.Lock()
		o.rejected = rejected
		o.mu.Unlock()
	}
	switch {
	case errors.Is(verdict, recovery.ErrRecordStale):
		o.rightBuckets.Store(false)
		o.Store.NoteStale(o.Shard, onlyStale(read, reading))
	case errors.Is(verdict, recovery.ErrRecordMissing):
		// This may be a false 404, or an unfinished copy of the bucket. So an epoch that has seen
		// the right buckets goes on, and one that has not claims no block.
		o.Store.NoteMissing(o.Shard, slices.Contains(Values(read), ""))
	case verdict == nil, errors.Is(verdict, recovery.ErrMustWait):
		o.rightBuckets.Store(true)
		o.Store.NoteStale(o.Shard, nil)
		o.Store.NoteMissing(o.Shard, false)
	}
}

// onlyStale returns the records, with zero in the place of those that are not stale.
func onlyStale(read []store.Record, reading recovery.Reading) []store.Record {
	stale := make([]store.Record, len(read))
	for bucket, value := range reading.Values {
		if record, err := recovery.ParseRecord(value); err == nil && reading.IsStale(bucket, record) {
			stale[bucket] = read[bucket]
		}
	}
	return stale
}

// Values returns what each bucket said, with "" where it has no record. A damaged record may be any
// bytes, so its hash stands for it.
func Values(records []store.Record) []string {
	values := make([]string, len(records))
	for i, r := range records {
		values[i] = string(r.Data)
		_, err := recovery.ParseRecord(values[i])
		if err != nil && r.Data != nil {
			values[i] = fmt.Sprintf("a damaged record with the SHA-256 %x", sha256.Sum256(r.Data))
		}
	}
	return values
}

// decide runs a decision ahead of the collector's, because grants may be waiting for its result.
// It is housekeeping, or else each record would call for another.
func decide[T any](ctx context.Context, o *Owner, f func(*catalog.Tx) (T, error)) (T, error) {
	return arbiter.Decide(ctx, o.Arbiter, arbiter.Grant, func(tx *catalog.Tx) (T, error) {
		tx.Housekeeping()
		return f(tx)
	})
}

// decideInTime is decide as a step of a round.
func decideInTime[T any](ctx context.Context, o *Owner, f func(*catalog.Tx) (T, error)) (T, error) {
	ctx, cancel := o.timeFor(ctx, 1)
	defer cancel()
	return decide(ctx, o, f)
}

// timeFor limits a step that makes so many requests, one after another.
func (o *Owner) timeFor(ctx context.Context, requests int) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, time.Duration(requests)*max(requestTimeout, o.Period/2))
}
