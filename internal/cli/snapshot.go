package cli

var snapshotGroup = commandGroup("snapshot", "Show, list and delete snapshots")
