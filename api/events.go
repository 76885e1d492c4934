package api

// These are the kinds of an Event.
const (
	EventPublished = "published"
	EventDeleted   = "deleted"
	EventExpired   = "expired" // retention has deleted it
	EventUndeleted = "undeleted"

	EventHostSuspect = "host_suspect"
	EventHostFenced  = "host_fenced"
)
