# Bug 109: A long `export --largest` timed out, and an abandoned one blocked others

**Symptom.** A model tester found it. A follower answered 503 after 10 minutes, and an interrupted export kept its slot
until its scan ended.

**Cause.** The scan wrote nothing, so every timeout on the way expired, and the closed connection was not noticed.

**Fix.** The scan checks its client every 65,536 terms, and a follower closes its request when its client goes. The
follower and the command line keep waiting while the leader answers probes, for up to an hour of silence, and the scan
sends a space every 15 minutes. A space every 30 s was tried first: errors then lose their status early, and a client's
own read timeout never expires. The scan is no faster: skipping small orbits before expanding them is left undone.

**Tests.** Both scripts in scale/. No test scans for 15 minutes.

**Cost.** After 15 minutes, an error of the scan appears as an incomplete response instead of a status.
