package extension

// WatchEpochs returns a function that lists the epochs of the metastore in which the client has connected to a server.
// The list includes that of each server that has replied. From the call on, the client does not connect to starting servers.
var WatchEpochs = functions.WatchEpochs
