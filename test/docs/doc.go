// Package docs tests the documents. It follows every link in them, checks every mention of a
// document in the code, and runs the tutorial.
package docs
