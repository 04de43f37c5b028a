# Garbage collections beside requests

**Decision.** A worker of the event loop yields after it has started another. Flushes, log repairs and standby updates reuse their buffers.

## Problem

After [the event loop](calm-stalls.md) had removed the assists, collections still caused nearly all calm slow reads of `national-slice.json`. The largest bursts came 13 to 17 s after the crash.
