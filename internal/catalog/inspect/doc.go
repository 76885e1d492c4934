// Package inspect reads the catalog in order to explain it or to check it: what keeps a
// layer, what was deleted and why, what would become garbage, and whether the rows agree
// with one another. It writes nothing.
package inspect
