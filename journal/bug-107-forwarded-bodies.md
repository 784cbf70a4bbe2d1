# Bug 107: A follower held each body three times

**Symptom.** A model tester found it. Three bodies of 250 MiB took 2,270 MiB on a follower.

**Cause.** The forwarder and the HTTP client each copied the request.

**Fix.** The body is moved. The script's peak is now 768 MiB. A follower reads a large body only after the leader has
accepted its token, as before.

**Tests.** clients/follower_copies_request_bodies.

**Cost.** None.
