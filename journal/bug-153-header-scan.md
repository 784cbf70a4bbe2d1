# Bug 153: a reader scanned every record header before it sent a byte

Found by a model tester. It was calculated, not seen: at 175 us for each cold header, a file of 34,000 records exceeds
the link timeout, for each range that is read.

**Cause.** The headers were checked against the file checksum in one pass.

**Fix.** The store keeps the offset and running checksum at every 16 MiB of a file, from its write or its first
verification. A read checks only the headers of its segments, each before any of its records is used. The tester also
calculated 2.3 times a full worker's memory on disk, where the manual said twice; it now says 2.5 times.

**Test.** `FileStoreTest.ARangeOfALargeFileReadsOnlyTheHeadersOfItsSegment`.

**Cost.** A read that precedes a file's verification after a start still scans all headers once.
