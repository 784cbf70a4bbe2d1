# Bug 178: a client waited an hour on a lost connection

- **Found by:** A model tester.
- **Symptom:** `submit --timeout 30` still waited after 50 s. The fix of bug 103 caused it.
- **Cause:** The probe that extends a wait uses another connection.
- **Fix:** Client sockets have TCP keepalive, and fail after 20 s without an acknowledgement. A proxy that acknowledges
  and never answers still holds a client for the hour.
- **Tests:** `tests/faults/clients/client_waits_an_hour_on_lost_connection.py`.
