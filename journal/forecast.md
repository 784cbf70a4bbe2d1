# One forecast, and reservations

## Problem

`estimate`, the workers and the engine each had a forecast. The workers' ignored the register size, every point but the
first and tolerance jobs, and counted caches and per-worker tables as divisible memory. An 11-qubit job was forecast to
take 227 days. A large run now waits for its pilots, so they get about a second, which reaches 3e5 stored terms, and
must predict runs 1,000 to 10,000 times as large.

## The exponent

The data were ladders of cutoffs, a factor of 1.41 apart up to 3e6 stored terms and of 2 beyond: the twelve large jobs of
the night's seed 0 up to 8e7-2.5e8 stored terms, and fourteen benchmark workloads up to at most 5e7. Each rule saw the
pilots up to one of 0.2 to 1.1 s. The ranges are of the predicted over the measured peak terms.

| Rule | Gradient sweeps | Other night families | Workloads |
|---|---|---|---|
| Power law of the last pilots | up to 2.5 | 0.98-1.33 | RMS factor 2.15 |
| An exponent below 1.9 decays in proportion to its deficit | 0.66-1.76 | 0.96-1.33 | 0.14-1.7; RMS factor 2.18 |
| Power law, at most 2 minus the exponent of the truncated norm | 0.75-0.93 | 0.80-1.17 | 0.69-1.44, but 8-18 with a weight limit |

The second rule was a wrong guess: `ising` and `ansatz` keep exponents near 1 over three decades. In every ladder without
a weight limit, the exponents of the terms and of the truncated squared norm add up to about 2, because the terms near the
cutoff carry about the norm that is being removed. The norm's exponent is much smoother than that of the counts. The last
row includes a small drift of the exponent; a grid of 400 variants found nothing better than the rule without it (RMS log
error 0.172 against 0.178), so the product has none. A fit range of 30 instead of 12 in terms was worse, at 0.197.

The decay of the second rule remains for the deficit that the norm does not explain, as with a weight limit. Its two
constants were set by eye from that one workload, and its gain was not measured.

## Memory and time

- Required memory tends to 40-43 bytes per stored term with orbits and to 15-17 for the Floquet circuit. A pilot of 3e5 terms
  needs about 50 after its tables are subtracted, which `kBufferShare` removes. The index grows in steps, so one pilot gave 26 to 45 bytes for
  the same job. The mean of two pilots errs upwards instead.
- A pilot cannot measure the cache misses of a large operator. Time per branch rose 0.9 to 2.7 times from the pilots to
  1e8 terms on 8 threads. With `kCacheMissShare` at 0.5 the forecasts were 0.41-0.86 of the time, and at 1.0 they were 0.57-1.08.
- Corrections made a cutoff list 3.2 times as slow, and their tables took 0.3-0.4 s, too much for each of ten pilots. One
  corrected pilot at the first cutoff found the tables, but gave 0.21-0.26 of a quench's time. A second one for the factor
  gave 3-6 s per unit of work once corrections were sampled and cheap, because the tables' time varies by more than a small
  pilot takes. Now all pilots have corrections and share cached tables. The tables' peak then hides the operator's
  memory, so that is taken by segment of the steps. With the usual 1.2 s such pilots stopped near 3e4 terms and gave 0.6 of
  the memory; they get twice the time.
- Machine speed from 40 ms of updates in a 2 MiB table ranged from 0.06 to 0.54 on one virtual machine. The median of 200
  samples in a 128 KiB table ranges from 0.46 to 0.81. These machines' speed does drift that much, so it is a weak signal.

With the final rules and `kCacheMissShare` at 1.3, four forecasts of each job, over one run on an 8-core Zen 5 virtual machine
(forecasts without the machine speed; some runs predate the last engine changes):

| Job | Seed | Terms | Pilot seconds | Stored terms | Required memory | Time |
|---|---|---|---|---|---|---|
| Quench | 1 | 2.8e9 | 0.8-1.2 | 1.13-1.16 | 1.20-1.33 | 0.46-1.05 |
| Quench, cutoff list | 0 | 2.8e9 | 1.6-2.5 | 1.14-1.16 | 0.94-1.02 | 0.80-2.07 |
| Periodic | 1 | 1.7e9 | 0.8-1.3 | 1.13-1.16 | 1.22-1.49 | 0.49-1.03 |
| Disordered | 1 | 1.3e9 | 0.8-1.2 | 1.03-1.11 | 1.13-1.27 | 0.69-1.19 |
| OpenQASM | 1 | 1.1e9 | 1.0-1.2 | 1.0 | 1.07-1.14 | 0.93-1.32 |
| OpenQASM, cutoff list | 1 | 2.2e9 | 1.7-2.4 | 0.98-1.00 | 0.84-0.91 | 0.56-0.93 |
| Floquet, cutoff list | 1 | 1.1e9 | 1.9-2.3 | 0.96-0.98 | 1.03-1.04 | 1.04-2.20 |
| Two gradient sweeps, as run in a night | 0 | 9e8, 1.4e9 | 0.8-1.1 | 1.05-1.18 | 1.3-2.2, of under 1 GB | |

Seed 1 is not wholly held out: its cutoff lists showed the faults above. Time misses the target of 1.3x. The forecast work
was within 0.85-1.08 in an earlier series, but the same pilots' time varied twofold between two machines and within
minutes on one. Pooling the rate over the runs of a kind did not help ([plan-once.md](plan-once.md)).

## Correction during a run

- The pilots' profile runs ahead of a finer run: the Floquet job reached its peak one step of eight later. Scaling by
  actual over expected would halve the forecast just before the largest step, so a delay of up to an eighth of the steps is no deviation.
- Memory follows the peak within a step, which for that job is four times the count at its end. The profile therefore has the peak so far.
- The register limits three places: the pilots' extrapolation, the extrapolation before the pilots end (67 days without it), and the
  corrected peak (2.8 GB without it, for a job of 90 MB).

## Reservations

A hard limit at the reservation would restart a run while its neighbors' margins lie unused. So the reservation binds at
step boundaries, where waiting loses nothing. Within a step a run may borrow free memory, and is stopped only if the owner
needs it. A run that waits for workers does not save, since a resize needs no checkpoint; it saves when it must try a step that may not fit.

The owner's reservation therefore also holds within a step. What did not was the leader's view: it learned of a step's growth
only at the next boundary, and could give that memory to a new run. Each heartbeat now reports it. In the simulator, a hard limit
and borrowing gave the same 1.7 restarts for memory with forecasts at 0.3x, so the hard limit was not built.

The partition planner keeps a pilot of its own. It needs samples of terms inside the attempt, while these pilots run
earlier and on another worker.
