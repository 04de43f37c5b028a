// Package integration tests clusters of real processes through the Go client
// and the command line. It has no code outside its tests.
package integration
