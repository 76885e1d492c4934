package recovery_test

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"os"
	"testing"

	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/memory"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// upgrade runs a decision on a state that 1eaaa134 has encoded. Its last record is neither final nor complete.
func upgrade(t *testing.T, name string, decide func(*catalog.Tx, recovery.Reading)) {
	var states map[string]string
	must(0, json.Unmarshal(must(os.ReadFile("testdata/states-of-format-10.json")), &states))
	var batch engine.Batch
	batch.Add(engine.Put, schema.Table(schema.TableState), must(hex.DecodeString(states[name])))
	batch.Add(engine.Put, schema.EpochKey("earlier"), schema.Encode(&schema.Pointer{To: 5}))
	rows := memory.New()
	must(0, rows.Commit(engine.Guard{Epoch: must(rows.Begin(t.Context()))}, &batch)())
	loop := arbiter.NewLoop(must(arbiter.Begin(t.Context(), rows, arbiter.Settings{Clock: &clock.System{}})))
	go loop.Run(t.Context())
	record := recovery.Record{Epoch: "earlier", Number: 5}
	read := recovery.Reading{Writer: recovery.Writer{Epoch: "upgraded"}, Values: []string{record.String()}, LongEnough: true}
	must(0, loop.Do(t.Context(), arbiter.Grant, func(tx *catalog.Tx) { decide(tx, read) }))
}

func TestAnUpgradeKeepsEveryPauseAndFinishesNoRecovery(t *testing.T) {
	for name, want := range map[string]struct {
		halt    error
		reasons schema.PauseReason
	}{
		"serving":            {},
		"resumed":            {},
		"cold":               {reasons: schema.PausedByEarlierVersion},
		"foreign":            {halt: schema.ErrForeign},
		"operator":           {reasons: schema.PausedByOperator},
		"twice":              {reasons: schema.PausedByOperator | schema.PausedByAlarm},
		"unclean rounds":     {reasons: schema.PausedByEarlierVersion},
		"unclean settled":    {reasons: schema.PausedByEarlierVersion},
		"restore scanning":   {schema.ErrStranded, schema.PausedByAlarm | schema.PausedBySalvage},
		"takeover repairing": {schema.ErrStranded, schema.PausedByAlarm | schema.PausedByAcceptedLoss},
		"restore settled":    {reasons: schema.PausedByAlarm | schema.PausedBySalvage},
		"forced settled":     {reasons: schema.PausedByAlarm | schema.PausedByAcceptedLoss},
	} {
		upgrade(t, name, func(tx *catalog.Tx, read recovery.Reading) {
			_, err := recovery.JudgeRecords(tx, read)
			var stored schema.State
			must(0, stored.Decode(schema.Encode(tx.State)))
			if !errors.Is(err, want.halt) || !errors.Is(stored.Mode.Halt(), want.halt) {
				t.Errorf("%s: replacing the record gave %v, in mode %d", name, err, stored.Mode)
			}
			if stored.Pauses.Reasons != want.reasons {
				t.Errorf("%s: the pauses are %b, and not %b", name, stored.Pauses.Reasons, want.reasons)
			}
		})
	}
}

// The earlier version gave no receipts, so a lost hold must not count as released.
func TestAnUpgradeAfterACrashWaitsForAnOperator(t *testing.T) {
	upgrade(t, "serving", func(tx *catalog.Tx, read recovery.Reading) {
		recovery.NoteColdStart(tx, 2, 0)
		read.Wait = tx.State.Ownership.Wait.Number
		recovery.RecordWritten(tx, must(recovery.JudgeRecords(tx, read)))
		if !tx.State.MayLackHolds() || tx.State.WhyPaused() == "" {
			t.Error("the shard trusts disks that may be old")
		}
		recovery.VouchForStop(tx)
		if why := tx.State.WhyPaused(); why != "" {
			t.Errorf("it is still paused: %s", why)
		}
	})
}

func TestASalvageLetsAStrandedShardServe(t *testing.T) {
	upgrade(t, "takeover repairing", func(tx *catalog.Tx, _ recovery.Reading) {
		recovery.BeginSalvage(tx, schema.FirstSerial(9))
		recovery.MarkSalvaged(tx)
		if err := tx.State.Serving(); err != nil || tx.State.Pauses.Reasons != schema.PausedBySalvage {
			t.Errorf("the shard answers %v, and is paused for %q", err, tx.State.WhyPaused())
		}
		if !tx.State.Drop.UnderWay {
			t.Error("it will not finish dropping what it had given up")
		}
	})
}
