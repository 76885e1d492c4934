package catalog

import (
	"cmp"
	"slices"

	"github.com/tidemark/tidemark/internal/catalog/policy"
	"github.com/tidemark/tidemark/internal/catalog/schema"
)

// These are the steps of Publish one by one, for package intent.

// NewToken reports whether DecideOnce would decide a request, and returns the fingerprint that it would record.
func (tx *Tx) NewToken(req Request) (fingerprint [8]byte, isNew bool) {
	shard, named := req.Token.NamedShard()
	_, taken := tx.Token(schema.FirstRecord(req.Token))
	date := req.Token.UnixMilli()
	isCurrent := tx.State.Horizon <= date && date <= tx.LatestTime()+futureSlack
	if named && shard != tx.Shard || taken || !isCurrent || tx.AdmitHolder(req.Holder) != nil {
		return fingerprint, false
	}
	tx.noteCallersClock(req.Token)
	return tx.fingerprint(req), true
}

// DraftSnapshot returns the snapshot, with no ID, that a checkpoint would make if its layers were found.
func (tx *Tx) DraftSnapshot(req Publish) (schema.Snapshot, error) {
	s := tx.newSnapshot(req)
	after, err := tx.checkCheckpoint(req, &s)
	if err != nil {
		return s, err
	}
	req.After = max(req.After, after)
	err = policy.AdmitSnapshot(&tx.Tx, &s, req.publication())
	return s, err
}

// WouldPublish reports whether a checkpoint that DraftSnapshot has accepted would now succeed.
func (tx *Tx) WouldPublish(req Publish, verdicts Verdicts) bool {
	s := tx.newSnapshot(req)
	_, err := tx.checkCheckpoint(req, &s)
	isUnchecked := func(l schema.Layer) bool { return !verdicts[l.ID] }
	if err != nil || slices.ContainsFunc(tx.Unsealed(req.Head), isUnchecked) {
		return false
	}
	return policy.HasRoomForSnapshot(&tx.Tx, req.Namespace) == nil
}

// PutIntended seals an intent's layers, and stores its snapshot and the record of its token. The caller has checked that
// the head is usable and the token undecided. It has found the layers' objects, or records them as missing.
func (tx *Tx) PutIntended(p schema.PublishIntent) {
	s := p.Snapshot
	for _, l := range tx.Unsealed(s.Head) {
		tx.sealRow(l)
	}
	rec := tx.PutSnapshot(s, s.ID.Serial)
	rec.Fingerprint, rec.Holder = p.Fingerprint, p.Holder.Number
	tx.PutToken(schema.FirstRecord(s.Token), rec)
}

func (tx *Tx) checkCheckpoint(req Publish, s *schema.Snapshot) (after int64, err error) {
	if err := tx.AdmitHolder(req.Holder); err != nil {
		return 0, err
	}
	if after, err = req.Sequencer.Admit(tx, req.Holder, s); err != nil {
		return 0, err
	}
	if _, err := tx.UsableLayer(req.Head); err != nil {
		return 0, err
	}
	return after, cmp.Or(tx.requireFirmLink(tx.Unsealed(req.Head)), tx.RequireIntact(req.Head, req.Hearsay), tx.MayIssue())
}
