package tenants

// A ruleTrial is the time, in Unix milliseconds, until which a namespace's retention rule is
// new. A mistake in it can be undone meanwhile, because what it deletes goes to the trash.
type ruleTrial int64

func (t *ruleTrial) fields(c *codec) { c.signed((*int64)(t)) }

func ruleTrialKey(namespace string) []byte { return append(part(partTrial), Namespace(namespace)...) }

// RuleTrial returns that time, or 0. Only shard 0 knows it.
func (v View) RuleTrial(namespace string) int64 {
	var until ruleTrial
	v.get(ruleTrialKey(namespace), &until)
	return int64(until)
}

// SetRuleTrial replaces that time.
func (tx Tx) SetRuleTrial(namespace string, until int64) {
	store(tx, ruleTrialKey(namespace), ruleTrial(tx.RuleTrial(namespace)), ruleTrial(until))
}
