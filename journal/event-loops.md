# An event loop for client connections

**Decision.** On Linux, one event loop serves the client port, on as many workers as its backlog needs. A burst of write replies is sent on all processors.
