// Package names has the two ways to find a snapshot without its ID: by a name, and by its
// labels. Neither is a reference to a layer. A name only keeps its snapshot from being deleted.
package names
