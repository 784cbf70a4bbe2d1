# Bug 165: a flipped bit in a checksum trailer passed as a record without checksum

**Symptom.** A model tester found it. It spread at a restart, and destroyed a result.

**Cause.** Any blob without the trailer's magic number counted as an intact one of 0.2.0.

**Fix.** A value whose checksum digits match behind another prefix is damaged. A blob without a trailer must be exactly
one valid zstd frame.

**Tests.** operations/damaged_blob_trailer_spreads_at_restart; `RecordChecksumTest`.

**Cost.** Blobs of 0.2.0 are decompressed in each check until they have a checksum.
