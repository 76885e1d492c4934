package ids

import (
	"fmt"
	"regexp"
	"strings"
)

const maxName = 255

var nameForm = regexp.MustCompile(`^\w[\w./-]*:\w[\w.-]*$`)

// IsName tells a name, such as "python:latest", from an ID, which has no colon.
func IsName(s string) bool { return strings.Contains(s, ":") }

// ParseName checks the form of a name.
func ParseName(s string) (string, error) {
	if len(s) > maxName || !nameForm.MatchString(s) {
		return "", fmt.Errorf(`%.64q is not like "python:latest" or "team/app:1.2"; use up to %d letters, digits and "_.-/", with one colon`, s, maxName)
	}
	return s, nil
}
