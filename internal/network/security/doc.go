// Package security issues and loads certificates, and decides who may do what.
// docs/deployment.md describes their use.
//
// Invariants:
//   - Every TLS session uses TLS 1.3 and trusts the cluster's authority alone.
//   - Only a node certificate is accepted as a server, or on a peer port.
//   - An identity without a role has no rights.
package security
