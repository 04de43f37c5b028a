# Every part of an operation's CPU time, and its floor

**Decision.** A server maps its code with huge pages. A client lets its next request acknowledge a reply.

Measurements are in progress.
