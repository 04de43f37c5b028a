# The tail on sixty servers

## The questions

[The second run](where-the-time-goes.md#the-second-run) had stalls of up to 3.4 s, and most were never traced. One machine has neither hosts that withhold time by the minute, nor a network that takes a server's cores.

1. **What do reads wait for in those stalls?** That needs real hosts, six racks and each server's full load, but not the full table. It takes 24 servers, the fewest with which a rack's failure leaves several successors in each other rack.
2. **Why do slow servers stay, and how long are the hosts' stalls?** The first cluster showed that they stay, but its logs had neither the probes nor the stalls. The same 24 servers with temporary traces give data on which rules can be replayed.
3. **Do the changes that follow from it shorten the stalls at the full size?** Hosts differ between clusters, so both versions must take turns on the same 60 servers and the same table.
