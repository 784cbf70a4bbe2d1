# Bug 415: spins with a shared bath meet their tolerance and are 4 bars off

**Found by.** A model tester, in the fix of bug 413.

**How it showed.** Exchange between each of 5 excited spins and each of 15 others gave -0.92938 ± 0.00048 for -0.92735.
A scan missed 225 of 7,217 values. Complete bipartite graphs of degree 8 were up to 1.76 bars off.

**Cause.** A bond counted to first order only at a hub with over 6 hubs as neighbors, but hubs also become correlated
through a bath. In the bipartite graphs no qubit was a hub.

**Fix.** The bonds count to first order whenever there are several hubs. In the Pauli basis, a qubit that shares over 6
neighbors with another one is a hub. Random jobs then had no miss in 864 values with a shared bath, and none in 440 on
complete and complete bipartite graphs. The largest error was 0.38 bars, and 7 jobs exceeded a timeout of 1.5 s.

The misses with a single hub were bug 416. Counting its bonds to first order too kept only 6 of a central spin's 10
trusted steps.

**Test.** `tests/faults/physics/spins_with_shared_bath_exceed_bar.py`.

**Cost.** Such jobs need more terms. Three spins with a bath of 15 keep 17 of 20 trusted steps at `max_terms` 5,000, and
pair creation between two sets of 8 spins keeps 13 of 20 at 3,000.
