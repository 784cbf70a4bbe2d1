# Zero extension of AVX-512 masks

**Problem.** GCC 12 fuses an AVX-512 comparison with the zero extension of its mask. When it spills the result, it stores 1 or 4 bytes
(`kmovb`, `kmovd`) and reloads 8. With AddressSanitizer, `find_rows` then read beyond its vector of searches. With ThreadSanitizer, the
same code was in `serve_pairs`, and in `find_least_of_product` for groups of order 40 or more. The latter probably caused one "stored
twice" in three runs of `BudgetClusterTest.ResultAndTermsDoNotDependOnTheWorkers`, whose jobs include a group of order 96. A scan of
the release executable's disassembly found no such reload.

**Decision.** `extend_mask` separates the two operations with an empty assembly statement. Its effect on speed was not measured.
