# Bug 1380: the layer rule's cache made saves fail, and a job that fits was refused

A model tester found it while comparing the least memory of the default rule with that of 0.7.0, on a loaded machine.

## Symptom

Three workers with `--memory 170MiB` and 2 threads ran a 6x6 Hubbard quench: 37 steps of 0.025, `spin` of a site, cutoff
9e-7, `interval_layers` 10 and `keep_operator`. Once the cache had filled the workers, their saves were "delayed by the
memory limit", and the final save ended the attempt with "cannot hold the run". After all fallbacks the job was refused
at step 35. Without `keep_operator`, such runs committed no checkpoint, so each restart began at layer 0.

0.7.0 has the failed saves with `"rule": "layers"`. The rule's new default exposes jobs that do not ask for it.

## Cause

A worker has two limits: its budget, and its resident size. The entries of the layer rule are a cache of many small heap
blocks, which grows until one of them is reached. That can be the resident limit, probably because freed blocks share
pages with others. An allocation under a budget then evicts entries. But `operator new` also checks the resident limit,
and threw `std::bad_alloc` without evicting anything. A save's chunks are such allocations, and so is a step's scratch
space.

## Fix

`check_resident_memory` calls each `ResidentEvictor` before it fails, and `StageRunner` registers one. Its eviction takes
no lock and allocates nothing, so `operator new` may call it. The evictors of the other caches were not reviewed for
that, and are not registered.

A reservation for the chunks, as single gates have, would have left the scratch space of steps exposed. It was not tried.

## Test

`LayerRuleDeathTest.EntriesYieldToAllocationsThatNoBudgetCounts`. With the fix, the job above succeeds without a failed
save.
