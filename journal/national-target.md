# The national target

## The questions

One machine gives four servers their share of the national load, but over loopback, and its generators take half of its cores. So:

1. **Does a server hold its share, 55,000 operations a second, across a network?** Four servers are the fewest that survive a crash with three copies.
2. **Does the highest rate grow linearly with the servers?** A server has at most 12 peers, so the clusters have 4, 8 and 16 servers.
3. **What does doubling a loaded cluster cost?** From 8 to 16.
