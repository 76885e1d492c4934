package api

import "time"

// DefaultTrash is for how long a deletion that a person has asked for can be undone. It leaves half of P4's hour to the collector.
const DefaultTrash = 30 * time.Minute
