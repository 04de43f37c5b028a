# Four terabytes on sixty servers

## The question

One machine holds a tenth of the brief's servers and a hundredth of its rows, without network delay. So: **do 60 servers hold the brief's 40 billion rows and its full load from 4,000 TLS clients, and what do a crash, a silent machine, a power loss, a rack and a rolling restart cost there, above the calm longest read?** That needs the exact size.

A rehearsal on six servers, each with its full share of rows and load, comes first. It shows whether the data fits on their disks, how long the load and each restart take, and whether the report labels the right seconds.
