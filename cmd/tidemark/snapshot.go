package main

var snapshotGroup = commandGroup("snapshot", "Show, list and delete snapshots")
