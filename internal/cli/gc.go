package cli

var gcGroup = commandGroup("gc", "Watch and steer the collector on every shard")
