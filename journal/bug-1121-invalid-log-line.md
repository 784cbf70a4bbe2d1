# Bug 1121: the log line `disk_recovered` was not JSON

- **Found by:** A model tester.
- **Cause:** Its fields were `{}`, which is `null` in the JSON library. The logger cut off the first character, expecting a brace.
- **Fix:** The logger closes the object itself if there are no fields, for every caller.
- **Test:** `LogDeathTest.LineIsAnObjectWithAndWithoutFields`.
