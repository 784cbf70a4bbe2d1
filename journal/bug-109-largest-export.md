# Bug 109: A long `export --largest` timed out, and an abandoned one blocked others

**Symptom.** A model tester found it. A follower answered 503 after 10 minutes, and an interrupted export kept its slot
until its scan ended.

**Cause.** The scan wrote nothing, so every timeout on the way expired, and the closed connection was not noticed.

**Fix.** The scan checks its client every 65,536 terms, and sends a space every 30 s. A follower passes slow responses
on, and closes its request when its client goes.

**Tests.** Both scripts in scale/.

**Cost.** After 30 s, an error of the scan appears as an incomplete response instead of a status.
