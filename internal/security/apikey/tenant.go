package apikey

import "bytes"

// ClaimedTenant returns a grant's namespace, or else some text that stands for the key which has signed it.
// It checks nothing, so use it only to give each tenant its turn.
func ClaimedTenant(grant string) string {
	parts, err := splitGrant(grant)
	if err != nil {
		return ""
	}
	// An overloaded node asks this about every surplus call, so it does not parse the JSON. No string can hold these quotes unescaped.
	text, _ := encoding.DecodeString(parts.grant)
	if _, rest, found := bytes.Cut(text, []byte(`"namespace":"`)); found {
		namespace, _, _ := bytes.Cut(rest, []byte(`"`))
		return string(namespace)
	}
	return parts.key
}
