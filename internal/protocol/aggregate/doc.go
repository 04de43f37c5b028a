// Package aggregate is the one evaluator of counts, aggregates and typed queries. A client turns
// a Select into a Plan, and a server runs a Reducer over each page of the scan.
//
// Invariants:
//   - Numeric arithmetic is exact: no operation rounds or overflows.
//   - A page's result covers exactly the keys before its resume key, so the combined result is
//     the same wherever the pages end.
//   - A row has the same effect whether it arrives alone or in a vector.
package aggregate
