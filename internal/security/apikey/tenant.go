package apikey

// ClaimedTenant returns a grant's namespace, or else some text that stands for the key which has signed it.
// It checks nothing, so use it only to give each tenant its turn.
func ClaimedTenant(grant string) string {
	parts, err := splitGrant(grant)
	if err != nil {
		return ""
	}
	if g, err := parts.decode(); err == nil && g.Namespace != "" {
		return g.Namespace
	}
	return parts.key
}
