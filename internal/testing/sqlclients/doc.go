// Package sqlclients tests that PostgreSQL's tools and drivers print the same through a gateway as
// on PostgreSQL. .ci/sql-clients installs the drivers, and check-superset runs Superset.
package sqlclients
