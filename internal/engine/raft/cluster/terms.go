package cluster

// We divide a Raft term into four counters. That way Raft itself makes an unusual start known,
// durably, to every replica that can lead after it. From the highest bits to the lowest, they
// count:
//
//	14 bits  forced starts
//	 8 bits  starts without most voters' logs, which earlier versions made with no operator
//	20 bits  cold starts
//	22 bits  elections
//
// Raising one counter resets those below it. An overflow raises the next one, which only makes the
// shard more careful than it need be.
const (
	forcedShift    = 50
	eraShift       = 42
	coldStartShift = 22
)

// Forced returns the number of the last forced start before a term. It has the highest bits, so a
// term after a forced start outranks any that the absent replicas can have reached.
func Forced(term uint64) uint64 { return term >> forcedShift }

// ForcedTerm returns the first term after the forced start with this number.
func ForcedTerm(forced uint64) uint64 { return forced << forcedShift }

// JustForced reports whether a log ends with a forced start, so that it has had no leader since.
func JustForced(log Position) bool {
	return Forced(log.Term) > 0 && log.Term == ForcedTerm(Forced(log.Term))
}

// Era returns a number that rises with each start that may have lost commits.
func Era(term uint64) uint64 { return term >> eraShift }

// ColdStarts returns a number that rises with each cold start, and with each era.
func ColdStarts(term uint64) uint64 { return term >> coldStartShift }

// raise returns the first term after this one in which the counter at shift is higher.
func raise(term uint64, shift int) uint64 { return (term>>shift + 1) << shift }

// FirstTerm returns the lowest term with this count of cold starts.
func FirstTerm(coldStarts uint64) uint64 { return coldStarts << coldStartShift }
