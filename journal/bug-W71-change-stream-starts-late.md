# W71: a delayed change stream skipped changes after its call

Status: fixed.

**Found by** an independent model tester, clients.

**Symptom.** A stream without `start_time` opened while one owner was unreachable. It never delivered what other regions acknowledged meanwhile, and its row deletions omitted a family that was added then.

**Cause.** It started after each region's last write at the time of that region's answer, and read the families before that.

**Fix.** If finding the start takes over 50 ms, it moves back by the elapsed time from the regions' watermark. The families are read afterwards.

**Tests.** `TestDelayedChangeStreamStartsAtItsCall`; `TestDelayedChangeStreamStartsAtANewRetention` guards the other direction.

**Cost.** Such a stream takes two more rounds to open, and can include changes from shortly before its call. Any other starts within 50 ms after its call.
