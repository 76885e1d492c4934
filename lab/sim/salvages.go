package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/catalog/names"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog/mend"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/bucketlog"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/shard"
	"github.com/tidemark/tidemark/internal/store"
)

// salvages is the script of the family Salvages.
func (w *world) salvages() {
	w.chooseEngine(0.7)
	w.expectLosses()
	w.mix.Shards = oneOf(w, 1, 2, 2, 3, 3)
	w.mix.Joins = w.chance(0.2)
	w.mix.Weights["fence"] = oneOf(w, 0, 3)
	w.bootstrap()
	for range oneOf(w, 1, 1, 1, 2) {
		w.client(0, w.forkAround)
		w.client(w.upTo(w.mix.Span/2), w.changeTemplate)
		w.client(w.upTo(w.mix.Span), oneOf(w, w.purge, w.rename, w.nameAndDrop))
		w.client(w.mix.Span*3/4, func() { w.nameOnOtherShard() })
		w.work()
		w.mix.Joins = false
		w.salvage()
		w.makeTemplate()
	}
	w.client(0, w.forkAround)
	w.work()
	w.heal()
	w.empty()
}

// salvage stops the cluster, takes its shards back to times of their own, and follows the runbook (B15).
func (w *world) salvage() {
	for _, c := range w.histories {
		w.turnOff(c)
	}
	w.sites = nil
	for _, h := range w.oracle.holders {
		h.retired = true
	}
	pace := w.pace
	w.endFaults() // This also waits for the late DELETEs.
	w.sleep(maxSlow)

	found, oldLinkHolds := w.chooseRows(), w.linkHolds
	check := newSalvageChecker(w, found)
	w.mendAndWrite(found)
	check.checkRows()
	w.pace = pace
	for _, c := range w.shards {
		w.recoverShard(c.id)
	}
	w.eventually(func() string {
		if slices.ContainsFunc(w.shards, func(c *shardHistory) bool { return !c.leader().serving || !c.grants() }) {
			return "no progress: a salvaged shard does not serve"
		}
		return ""
	})
	w.retryUntilAnswered(w.register(&holder{host: fmt.Sprint("newcomer", w.step)}))
	w.releaseOldLinkHolds(oldLinkHolds)
	check.checkAnswers()
	check.acceptAndResume()
	w.pace = pace
}

// releaseOldLinkHolds delivers the release of each link's hold, since any link may have died in the commits that are lost.
func (w *world) releaseOldLinkHolds(holds []string) {
	var calls []clientCall
	for _, hold := range slices.Compact(slices.Sorted(slices.Values(holds))) {
		calls = append(calls, clientCall{shardOf(hold), saying("an old ReleaseLink %s", hold), func(n *node, _ moment) error {
			_, err := n.Links().ReleaseLink(context.Background(), &api.ReleaseLinkRequest{Hold: hold})
			return err
		}})
	}
	w.retryUntilAnswered(calls...)
}

// salvagedRows are the rows that a salvage has chosen for a shard, and changes in place.
type salvagedRows struct {
	version
	chosen, newest version
	writes         engine.Batch
}

func (r *salvagedRows) Put(key, value []byte) {
	r.rows.Set(string(key), slices.Clone(value))
	r.writes.Add(engine.Put, key, value)
}

func (r *salvagedRows) Delete(key []byte) {
	r.rows.Delete(string(key))
	r.writes.Add(engine.Delete, key, nil)
}

func (*salvagedRows) Uncommitted(_, _ []byte) bool { return false }

func (w *world) chooseRows() (found []*salvagedRows) {
	isDependedOn := w.anyDependence()
	for _, c := range w.shards {
		latest := cmp.Or(w.ownershipChecker.owners[c.id], c)
		chosen := w.olderLog(latest, oneOf(w, 1, 1, 20, 60, 200, maxSteps))
		if isDependedOn != nil {
			chosen = latest.ledger.version
			for isDependedOn(chosen.view(c.id)) && chosen.commit.parent != nil {
				chosen = chosen.commit.parent.version
			}
		} else if w.chance(0.07) {
			chosen = newLedger().version
			w.reach(shardGivenUp)
		}
		w.logf("a salvage takes shard %d from commit %d back to commit %d", c.id, latest.ledger.index, chosen.index)
		newest := latest.ledger.version
		if w.chance(0.25) { // Its log is lost, and these rows are from a disk.
			newest = chosen
		}
		found = append(found, &salvagedRows{version: version{rows: chosen.rows.Copy()}, chosen: chosen, newest: newest})
	}
	return found
}

// anyDependence often returns a test for a seal or a snapshot on which another shard may depend. Only that is then undone.
func (w *world) anyDependence() func(*schema.View) bool {
	named := names.List(w.ownershipChecker.owners[0].ledger.view(0), ids.Snapshot{}, "", "", maxSteps)
	named = slices.DeleteFunc(named, func(n schema.Name) bool { return n.Snapshot.Shard == 0 })
	switch {
	case len(named) > 0 && w.chance(0.6):
		lowestIntent := oneOf[uint64](w, 0, 1) // With 1 the snapshot stays, and only forgets that it is named.
		return func(v *schema.View) bool {
			s, gone := v.Snapshot(named[0].Snapshot)
			exists := v.Shard == named[0].Snapshot.Shard && gone == nil
			return exists && s.Intent >= lowestIntent
		}
	case w.template != nil && w.chance(0.25):
		return func(v *schema.View) bool {
			return v.Shard == w.template.id.Shard && stateIn(v, w.template.id) == schema.Sealed
		}
	}
	return nil
}

// mendAndWrite runs the product's agreement of the shards, and leaves each shard's rows as a new log in the bucket.
func (w *world) mendAndWrite(found []*salvagedRows) {
	epoch := fmt.Sprint("salvage", w.step)
	all := mend.Catalog{
		Scratch: &salvagedRows{version: newLedger().version}, Secret: epoch, Report: func(line string) { w.logf("%s", line) },
		Now: startTime.Add(w.now).UnixMilli(), Window: w.mix.Window.Milliseconds(),
		Writer: recovery.Writer{Epoch: epoch, Buckets: w.bucket.count},
	}
	for id, rows := range found {
		var block uint64
		for claim := range w.bucket.claimed {
			block = max(block, claim.block)
		}
		block, _ = w.bucket.ClaimSerials(context.Background(), ids.Shard(id), block+1)
		all.Shards = append(all.Shards, mend.Shard{
			Rows: rows, Newest: rows.newest, FirstSerial: schema.FirstSerial(block), Absent: w.absentLayers(rows.view(ids.Shard(id))),
		})
		clear(w.bucket.records[id][:])
	}
	records, err := mend.Run(all)
	if err != nil {
		w.breach("salvage fails: %v", err)
		w.sleep(0)
	}
	for id, rows := range found {
		c := w.startCopy(w.shards[id], nil, rows.chosen, 0)
		w.turnOff(c)
		c.ledger.coldStart = w.newGroup()
		c.ledger.begin()
		_ = c.ledger.apply(c.ledger.guard, &rows.writes)
		w.shards[id] = c
		w.ownershipChecker.owners[id] = c
		w.ownershipChecker.byRecord[records[id].String()] = c.ledger.commit // All shards share this epoch.
		w.logOf(c.id).beginAnew(c.ledger.version, records[id])
	}
}

func (w *world) absentLayers(v *schema.View) version {
	absent := newLedger().version
	for _, key := range keysOf(v, schema.TableLayer) {
		if id := (ids.Layer{Shard: v.Shard, Serial: key.LastSerial()}); stateIn(v, id) == schema.Sealed && !w.bucket.intact(id) {
			absent.rows.Set(string(key), schema.Encode(&schema.Finding{}))
		}
	}
	return absent
}

// beginAnew stores some rows as the base of a new lineage, under a final head.
func (l *shardLog) beginAnew(v version, record recovery.Record) {
	w := l.w
	var rows engine.Batch
	v.rows.Scan(func(key string, value []byte) bool {
		rows.Add(engine.Put, []byte(key), value)
		return true
	})
	at, lineage := v.log.End(), uint64(w.step)
	writer := l.archive().NewBase(lineage, record.Epoch, v.point(), startTime.Add(w.now).UnixMilli())
	part, partErr := writer.Part(&rows, v.rows.Len())
	base, list, listErr := writer.Finish()
	head, headErr := l.archive().SealHead(bucketlog.Head{
		Record: record.String(), Group: engine.Group(at.Term), Final: true, Lineage: lineage, Start: at, End: at, Bases: []bucketlog.Base{base},
	})
	if err := errors.Join(partErr, listErr, headErr); err != nil {
		w.breach("salvage fails: %v", err)
	}
	for _, object := range []bucketlog.Object{part, list} {
		l.objects[object.Name] = logObject{object.Data, w.now}
	}
	for bucket := range w.bucket.count {
		w.bucket.records[l.shard][bucket] = store.Record{Data: []byte(record.String()), Version: record.Epoch}
	}
	w.bucket.records[l.shard][l.bucket()].Head = head
}

// acceptAll is the command gc accept-loss. It reports whether any shard had findings.
func (w *world) acceptAll() (hadFindings bool) {
	for _, c := range w.shards {
		if losses := c.state().Losses; losses.Missing+losses.Alarms+losses.Unaccounted > 0 {
			hadFindings = true
			w.once(w.acceptLoss(c.id))
		}
	}
	return hadFindings
}

func (w *world) acceptLoss(shard ids.Shard) clientCall {
	return clientCall{shard, saying("AcceptLoss"), func(n *node, _ moment) error {
		status, err := n.collector.Status(context.Background())
		if err != nil {
			return err
		}
		for _, key := range keysOf(n.shardHistory.ledger.view(shard), schema.TableUnaccounted) {
			id := ids.Layer{Shard: shard, Serial: key.LastSerial()}
			w.ownershipChecker.givenUp[id.String()] = true
			if n.shardHistory.ledger.commit.issuedLayer(id) {
				w.breach("needs an operator: %s has issued %v, and cannot account for it", n.name, id)
			}
		}
		for req := (&api.AcceptLossRequest{FoundBefore: status.Losses.GetFoundBefore()}); ; {
			reply, err := n.collector.AcceptLoss(context.Background(), req)
			w.reachIf(err == nil, lossAccepted)
			if len(reply.GetNext()) == 0 {
				return err
			}
			req.From = reply.Next
		}
	}}
}

// resumeSalvaged waits for no roll call, since the old holders do not answer here.
func (w *world) resumeSalvaged(shard ids.Shard) clientCall {
	return clientCall{shard, saying("ResumeCollector after a salvage"), func(n *node, _ moment) error {
		_, err := n.ResumeCollector(context.Background(), &api.ResumeCollectorRequest{Restored: true, AbandonVolumes: true, PauseVersion: n.pauseVersion()})
		return err
	}}
}

func (p peers) DropDependents(_ context.Context, req *api.DropDependentsRequest) (*api.DropDependentsResponse, error) {
	return relay(p, ids.Shard(req.Shard), of((*shard.Shard).Jobs, shard.Jobs.DropDependents), req, saying("DropDependents"))
}

func (p peers) CountLosses(_ context.Context, req *api.CountLossesRequest) (*api.CountLossesResponse, error) {
	return relay(p, ids.Shard(req.Shard), of((*shard.Shard).Jobs, shard.Jobs.CountLosses), req, saying("CountLosses"))
}
