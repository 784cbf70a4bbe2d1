# Bug 1310: `partition_capacity` changed the points of a job with the default rule

**Found** by the author of [the default rule](default-rule.md), by reading. It was never released, and repeats [bug 900](audit-layers.md#finds).

**Symptom.** A large quench with a capacity kept single gates, so after a refusal and `resume` it differed from the same job without a capacity.

**Cause.** The layer rule could not count a partition's terms, so a capacity excluded it.

**Fix.** The layer rule counts the strings of each partition of the random map before a period, and again before its sweep, when the operator is largest.
The counts are sums over stored strings, so they do not depend on the workers. A capacity therefore no longer conflicts with `"rule": "layers"`.
The other option was a sentence in the guarantees, which would have weakened promise 4.

**Cost.** Two passes over all keys in each period, only for jobs with a capacity.

**Tests.** `LayerRuleTest.PartitionCapacityChangesNoBitAndRefusesThePeak`, and `test_resumed_refusal_has_the_points_of_a_job_without_a_capacity`.
