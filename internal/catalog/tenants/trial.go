package tenants

// During a rule's trial a mistake in it can be undone, because what it deletes goes to the trash.

// A hasTrial is not 0 if a namespace's rule has a trial. Format 11 stored a time in it.
type hasTrial int64

func (t *hasTrial) fields(c *codec) { c.signed((*int64)(t)) }

func hasTrialKey(namespace string) []byte { return append(part(partHasTrial), Namespace(namespace)...) }

func (v View) hasTrial(namespace string) (has hasTrial) {
	v.get(hasTrialKey(namespace), &has)
	return has
}

// RuleHasTrial reports whether a namespace's rule was set with a trial. Only shard 0 knows that.
func (v View) RuleHasTrial(namespace string) bool { return v.hasTrial(namespace) != 0 }

// SetRuleHasTrial records that.
func (tx Tx) SetRuleHasTrial(namespace string, has bool) {
	var row hasTrial
	if has {
		row = 1
	}
	store(tx, hasTrialKey(namespace), tx.hasTrial(namespace), row)
}

// A Trial is how far the trial of a rule has got on one shard. It is zero until the rule has deleted something there.
type Trial struct {
	Used         int64 // milliseconds
	LastDeletion int64 // Unix milliseconds
}

func (t *Trial) fields(c *codec) {
	c.signed(&t.Used)
	c.signed(&t.LastDeletion)
}

func trialKey(a Account) []byte { return append(part(partTrial), a...) }

// Trial reads the trial of the rule that this shard knows for a namespace.
func (v View) Trial(namespace string) (t Trial) {
	v.get(trialKey(Namespace(namespace)), &t)
	return t
}

// SetTrial replaces it.
func (tx Tx) SetTrial(namespace string, t Trial) {
	store(tx, trialKey(Namespace(namespace)), tx.Trial(namespace), t)
}
