// Package synthetic loads rows for layers that have no objects, so that a benchmark can
// measure a very large catalog without uploading anything.
package synthetic
