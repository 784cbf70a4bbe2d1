# Bug 110: A revoked token's wait ran to its end

**Symptom.** A model tester found it. The 401 came after the remaining 19 s.

**Cause.** The token was checked only after the wait.

**Fix.** A wait checks its token and its client every second. A command checks the token again after a parse.

**Tests.** recovery/revoked_token_keeps_waiting_request.

**Cost.** None.
