package api

// MaxLabels is how many labels a snapshot may have, beside those that a copy or an import of it adds.
const MaxLabels = 32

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
