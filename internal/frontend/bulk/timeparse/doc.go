// Package timeparse reads dates and times as people and programs write them.
// docs/bulk-data.md lists the forms. A text with several meanings is an error, except
// that a local time that occurs twice gives both instants.
package timeparse
