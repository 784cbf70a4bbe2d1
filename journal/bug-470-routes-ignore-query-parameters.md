# Bug 470: four routes ignored unknown query parameters

- **Found by:** A model tester.
- **Symptom:** The live page, `/metrics`, `/v1/health` and `/v1/openapi.yaml` responded with 200 to any query.
- **Cause:** Each coordinator serves them itself, before the leader's check of the arguments.
- **Fix:** They take no parameter, and respond to one with 400.
- **Tests:** `test_invalid_request_gets_error`.
- **Cost:** A probe or a link that adds a parameter, as against caches, must omit it.
