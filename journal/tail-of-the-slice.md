# The tail at ten times the load

## The clients

A client keeps a failover's routes beside its table's map. It merges them, and ends its poll, when the poll's renewal is due.
