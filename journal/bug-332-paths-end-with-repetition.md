# Bug 332: the response to a periodic drive meets its tolerance and is 4.7 bars off

**Found by.** A model tester, in the fix of bug 306.

**How it showed.** Each of 40 repetitions has rzz gates with 18 neighbors, and ry(t / 40) at t = 0. The derivative of X0 was
0.7349 ± 0.0033 for 0.7503. With a basis change between an initial tilt and the bonds, 10 of 16 values and 3 of 16 derivatives
missed their bars too, by up to 12 and 13 times.

**Cause.** The paths of a truncated branch ended with the repetition, at a basis change, after 8,192 rotations, or after 64
branches, and they were evaluated without the later Clifford gates. A derivative is a sum over all remaining gates of its parameter.

**Fix.** `RemainingGates` merges the later rotations by generator, in the modes of the last basis, and sums their absolute
derivatives in fixed point, so a restart has the same bits. Beyond 8,192 generators with a parameter it keeps a weighted sample, and
of the others the last 8,192. Differentiated paths always continue through it, and their sample becomes sparser with each branch
instead of ending. The paths of values and tangents continue past a basis change, and past the gate limit if there is no correction;
those of tangents also if Clifford gates follow their repetition.

Continuing the tangents' paths in every job widened the median Hubbard bar by 1.2 to 1.4 times, and no job was found that needs it.
The gate limit alone caused no miss in 68 jobs.

**Test.** `response_to_periodic_drive_exceeds_bar.py`, `tests/local/test_continued_paths.py` and `RemainingGatesTest`.

**Cost.** Without `max_terms`, the job gives 0.7503 ± 0.0068 in 53 processor seconds. The comparisons include the fixes of bugs 307
and 330. The calibration was not run again.

| Jobs | Misses before, after | Tolerances met before, after | Processor seconds before, after |
|---|---|---|---|
| 116 Hubbard gradients | 0, 0 | 32, 32 of 87 | 78, 74 |
| 144 responses with repetitions, Clifford gates or a basis change | 0, 0 | 68, 66 of 108 | 56, 78 |
| 48 values and derivatives across a basis change | 13, 0 | 23, 14 of 48 | 11, 22 |

The median Hubbard bar is unchanged, and the worst is 2.4 times as wide. The table omits ten jobs that exceeded a timeout, three of
them only after the fix. Of 300 of the tester's jobs, 9 instead of 3 exceeded its timeout of 10 s on a loaded machine.

A model tester measured a larger cost. The gradient of a CNOT ansatz with 288 qubits and 40 layers, which misses its
tolerance in both releases, takes 20, 17 and 6 times the processor time of 5cd4fc1 with `max_terms` 2e3, 1e5 and 1e6.
