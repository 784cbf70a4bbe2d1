# Bug 159: three different builds called themselves 0.2.0

- **Found by:** A model tester.
- **State:** Fixed for new builds.
- **Symptom:** 09dfcf8, 313fcf2 and 34befef printed one version, also in `engine_version`, but gave different values.
  `pip install --upgrade` did nothing.
- **Cause:** The version in `CMakeLists.txt` was not raised with the arithmetic version.
- **Fix:** e17e51b is 0.3.0, and this release is 0.4.0. Stored results keep their `engine_version`; the
  [table of versions](../docs/formats.md#versions) maps arithmetic versions to commits.
- **Tests:** None ties the release number to the arithmetic version, so the mistake can recur.
