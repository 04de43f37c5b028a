// Package pb holds the protobuf messages of the metastore and the control
// plane. The script proto/generate writes them from the definitions in proto/.
package pb
