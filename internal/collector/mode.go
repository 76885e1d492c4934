package collector

import (
	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog/schema"
)

var modes = map[schema.Mode]api.ShardMode{
	schema.ModeFounding:    api.ShardMode_SHARD_MODE_STARTING,
	schema.ModeClaimed:     api.ShardMode_SHARD_MODE_STARTING,
	schema.ModeServing:     api.ShardMode_SHARD_MODE_SERVING,
	schema.ModeDoubting:    api.ShardMode_SHARD_MODE_DOUBTING,
	schema.ModeStopping:    api.ShardMode_SHARD_MODE_STOPPING,
	schema.ModeWithdrawing: api.ShardMode_SHARD_MODE_STOPPING,
	schema.ModeSuperseded:  api.ShardMode_SHARD_MODE_SUPERSEDED,
	schema.ModeStranded:    api.ShardMode_SHARD_MODE_STRANDED,
}

func pauseReasons(s *schema.State) (reasons []api.PauseReason) {
	add := func(applies bool, reason api.PauseReason) {
		if applies {
			reasons = append(reasons, reason)
		}
	}
	add(s.Pauses.Has(schema.PausedByOperator), api.PauseReason_PAUSE_REASON_OPERATOR)
	add(s.Pauses.Has(schema.PausedByAlarm), api.PauseReason_PAUSE_REASON_ALARM)
	add(s.Losses.Alarms > 0, api.PauseReason_PAUSE_REASON_MISSING_LAYERS)
	add(s.Pauses.Has(schema.PausedBySalvage), api.PauseReason_PAUSE_REASON_SALVAGE)
	add(s.Pauses.Has(schema.PausedByAcceptedLoss), api.PauseReason_PAUSE_REASON_ACCEPTED_LOSS)
	add(s.Pauses.Has(schema.PausedByEarlierVersion), api.PauseReason_PAUSE_REASON_UNCLEAN_UPGRADE)
	add(s.Mode.Halt() != nil, api.PauseReason_PAUSE_REASON_MODE)
	add(s.Recovered.Paused, api.PauseReason_PAUSE_REASON_RECOVERY)
	return reasons
}
