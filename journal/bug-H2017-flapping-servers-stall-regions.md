# H2017: throttled servers are fenced each second and keep getting regions; gets wait over 30 s

Status: fixed.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** Several servers were throttled at saturation, after a crash. They were fenced and registered again about once a second, one of them grew from 137 to over 500 regions, and gets waited for over 30 s.
- **Cause:** A supervisor surrenders the lease of a process that is stopped for 200 ms. Only a fence for silence required a process to show its speed, and recoveries ignored that, so such servers kept receiving each other's regions.
- **Fix:** A process must show its speed after either kind of fence. Until then a recovery gives it only the regions whose standbys it has. If it is fenced again before that, then for 5 s it receives a region only if no other server can.
- **Rejected:** Ignoring its standbys after its first stall, or until it has shown its speed. Owners keep standbys on it, and each such region would replay a whole log instead.
- **Cost:** After a pause of its process alone, a server's regions return 2 s later.
- **Test:** `TestServerThatIsFencedRepeatedlyGetsNoRegionsOfOthers`. In two runs of the script that showed the bug, the longest get took 12.4 and 6.4 s. That script also passed at times on 0.6.0, and the throttled servers are still fenced about once a second.
