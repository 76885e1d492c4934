package api

import "strings"

// MaxLabels is how many labels a snapshot may have, beside those that a copy or an import of it adds.
const MaxLabels = 32

// The most bytes in a label's name and in its value.
const maxLabelName, maxLabelValue = 255, 1024

// The labels that those add.
const (
	CopyRootLabel     = "tidemark.copy.root"
	CopyLayersLabel   = "tidemark.copy.layers"
	ImportedFromLabel = "imported-from"
)

// CountLabels returns how many of a snapshot's labels count towards MaxLabels.
func CountLabels(labels map[string]string) (count int) {
	for name := range labels {
		if name != CopyRootLabel && name != CopyLayersLabel && name != ImportedFromLabel {
			count++
		}
	}
	return count
}

// CheckLabels returns an error with the reason InvalidArgument if no snapshot can have these labels.
func CheckLabels(labels map[string]string) error {
	if CountLabels(labels) > MaxLabels {
		return Errorf(InvalidArgument, "labels: use at most %d", MaxLabels)
	}
	for name, value := range labels {
		if name == "" || len(name) > maxLabelName || strings.ContainsRune(name, 0) {
			return Errorf(InvalidArgument, "labels: a name: use 1 to %d bytes, none of them zero", maxLabelName)
		}
		if len(value) > maxLabelValue || strings.ContainsRune(value, 0) {
			return Errorf(InvalidArgument, "labels: a value: use 0 to %d bytes, none of them zero", maxLabelValue)
		}
	}
	return nil
}
