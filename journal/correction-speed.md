# The speed of the correction

**Problem.** On 12x12 at 4e6 terms and 56 steps, the [evaluator](cumulant-reference.md#evaluation) took 42% of the processor time, the
reference 6% and the corrector's own pass 5%. On [16 machines](budget-workers.md#answers), one window's evaluation was twice as long on
the slowest worker as on the mean.

**Method.** Times are from 3 of 32 virtual EPYC cores, at a load of 50 to 300. Two versions ran at once on one core, so that both saw the
same load. Times of strings replay 40,000 evaluations of that run's third window, and take the least of six passes for each 500.

## What is evaluated

Thousands of evaluations at 4e6 terms and 80 steps, before any change:

| Window | Only the value | With branches, stored | With branches again, for a large term |
|---|---|---|---|
| 1 | 2,940 | 40 | 0 |
| 2 | 2,120 | 1,810 | 100 |
| 3 | 30 | 2,020 | 1,530 |
| 4 | 0 | 500 | 630 |
| 5 to 10 together | 0 | 2,840 | 180 |

At most 7% of a late window's new strings had been evaluated before, so a cache of removed terms is useless. The second column is
the number of strings that were ever large enough. So a higher limit for residuals would only delay most evaluations.

## The limit of one evaluation

A string has about 290 quartets, 55 pairs and 1,450 steps of two products. A step is four vector loads and its indices.

| A loop of steps on 19 KB | ns, on two cores |
|---|---|
| Four loads of indices | 1.31, 1.39 |
| The same with fused products | 1.32, 1.22 |
| Two strings for each index | 1.19, 1.03 |
| **One load of all four indices** | 1.08, 0.88 |
| No indices | 0.68, 0.61 |

So loads are the limit, at two for each cycle. With 15 for a quartet, this design needs about 2.2 us for a string.

**Wrong guess: that the evaluator waits for its tables.** Evaluating each string ten times in a row saved only 20%. Sorting all strings by their
sites saved 10 to 13%, and needs a pass and a notion of sites. So dense blocks of sites were not built.

| Change | Measure | Before | After |
|---|---|---|---|
| A key from two pair hashes instead of six, with the sign from flags in its low bits; searches in vectors; the processor's conversion of halves; negated pairs, so that a step has no empty product; one load of indices | us for a string | 7.0 | 5.1 |
| Pairs searched in a stage of their own, and flags from comparisons | the same | 5.1 | 4.9 |
| Each block's new terms by length | the same | 4.9 | 4.6 |
| The last two, and vector instructions in the corrector's pass | seconds of evaluation, 1e6 terms, three runs | 9.1, 7.3, 8.6 | 8.4, 7.2, 8.3 |
| Sums of the reference without a loop for each row, and prefetched hop sums | seconds of the reference, the same runs | 6.9, 6.6, 6.2 | 6.4, 6.3, 5.9 |

The parts of the first row were not timed apart. It halved the instructions of a lookup, and I had expected twice the speed. A value
alone gained only 12%. An index now compares 47 bits of a key, but all of them, so both indices of a table agree on every block.

Other orders of a branch's expansion, and reverse derivatives for the hop sums, need as many products by my count.

## Stored values of 12 bits

Terms above 256 thresholds were evaluated again in each window, and twice in the one in which they crossed that limit. The second
evaluation now serves for both. For the rest I varied the bits and the limit. Cells are RMS differences from a run with 16 bits for both, on the 4x4
Neel problem at 1e5 terms.

| Bits of values, residuals | Limit | Steps 1-8 | 9-16 | 17-24 | 25-32 | 33-40 |
|---|---|---|---|---|---|---|
| The true error with 16, 16 | 256 | 8e-8 | 1.2e-6 | 2.1e-5 | 1.2e-4 | 1.1e-4 |
| 8, 8 | 256 | 1.2e-7 | 1.2e-6 | 1.0e-5 | 6.7e-5 | 1.3e-4 |
| 8, 16 | 256 | 1.2e-7 | 1.2e-6 | 1.0e-5 | 6.8e-5 | 1.3e-4 |
| 10, 6 | 2,048 | 9e-8 | 1.7e-6 | 1.1e-5 | 8.1e-5 | 2.7e-4 |
| 12, 8 | 4,096 | 8e-8 | 6.1e-7 | 3.3e-6 | 8.5e-6 | 3.9e-5 |

**The rounding of values had been as large as the true error.** Spins have larger residuals, and with 8 bits for those, one range of steps of
`spin_held_out` lost 17%. So both have 12 bits, and the limit is 4,096 thresholds. That takes a term from 201 to 219 bytes.

Raising only the limit of the first windows, to 64 times that of residuals, made the errors of steps 1-16 five to ten times larger.

These are geometric means of the true errors in the first half of the steps without its first 30%, the third quarter and the last, with all changes
up to here:

| Problems, terms | Before | Seconds | After | Seconds |
|---|---|---|---|---|
| `held_out`, 5e4 | 1.71e-3 / 0.0115 / 0.0167 | 2.42 | 1.64e-3 / 0.0113 / 0.0168 | 1.74 |
| `tuning`, 1e5 | 3.7e-4 / 0.0043 / 0.0150 | 4.83 | 3.1e-4 / 0.0045 / 0.0151 | 3.46 |
| `spin_tuning`, 7e4 | 3.58e-3 / 0.0127 / 0.0395 | 2.22 | 3.59e-3 / 0.0125 / 0.0384 | 1.71 |
| `spin_held_out`, 2e4 | 6.3e-3 / 0.0274 / 0.0498 | 0.42 | 6.6e-3 / 0.0271 / 0.0502 | 0.46 |

Those times are from different minutes, and the later version also has other changes of the engine. In earlier steps, `spin_tuning` lost 15% at an error of 1e-3 and 35% at one of 1e-6, and `spin_held_out` gained 30% at 3e-6.

## Fewer selections of the reference

The reference is a quarter of a run of 1e6 terms. Over half of it is selections and the equations that each derives again. Cells are RMS differences
in steps 21-40 / 41-60 / 61-80 from five times the rows, on 12x12, in units of 1e-3.

| Selections before the lanes | 1e5 terms | 1.7e5 | 3e5 | Seconds of the last run |
|---|---|---|---|---|
| 1 to 15 | 0.22 / 7.2 / 4.5 | 0.51 / 4.3 / 3.0 | 0.31 / 1.3 / 4.1 | 7.4 |
| 1 to 15, with 70% of the rows | 0.23 / 6.0 / 4.8 | 0.48 / 5.0 / 3.4 | 0.42 / 1.6 / 5.0 | 6.7 |
| 1 to 12 | 0.22 / 7.2 / 4.4 | 0.51 / 4.4 / 2.9 | 0.31 / 1.3 / 4.1 | 7.1 |
| **1 to 6, 8, 10 and 12** | 0.15 / 7.0 / 4.8 | 0.45 / 4.8 / 2.4 | 0.36 / 1.4 / 3.7 | 6.3 |

The last row ends with 13/15 of the rows. On `held_out` at 5e3, 2e4 and 5e4 terms and `tuning` at 3e4 and 1e5, no mean error from step 25 on
rose by more than 10%.

The rows matter more than their cost suggests: five times as many move steps 41-80 by up to 7e-3 at these budgets.

**The reference is not spread over workers.** Each of its 240 stages would send all values to all workers. By my estimate that takes 2 to 3.5 s
between machines with 200 MB/s and phases of 6 ms, and 8 cores compute the whole reference of 1.6e8 terms in about 3 s. Workers on
one machine would gain: at 2e6 terms on six workers, it was 39% of the processor time.

## Balancing the workers

| Option | Why not, or why |
|---|---|
| A map that knows the costs | They change in each window, and it cannot follow a machine's speed |
| Send strings, and wait for their values | Large terms need 128 bytes of reply, before their owner can continue |
| **Send the string with its coefficients and kept rates** | Losses are integer sums over all workers anyway. The reply only fills the owner's cache |

A term costs about 150 bytes, so only evaluations of over 3 us move. Workers plan up to four rounds from their remaining costs and measured speeds,
and run their own blocks while they wait. At 2e6 terms on three workers, that added 5% to the bytes.

The first version gave its prior only 20 ms of weight, and the first window's measured speeds differed up to 45-fold. A speed now starts at the
group's mean, with the weight of a quarter of the remaining work. **The gain on separate machines is not measured here**, since one
loaded machine cannot show it.

## All changes together

`budget_benchmark` on 12x12 at 2e6 terms and 56 steps, in ns for each term and step. Each of three cores ran all four at once. Other changes made
the engine faster meanwhile.

| | Without a correction | With one | The difference |
|---|---|---|---|
| Before | 303, 319, 338 | 638, 647, 683 | 335, 328, 345 |
| After | 261, 277, 299 | 483, 487, 512 | 222, 210, 213 |

So the correction is 1.56 times as fast, and still 43% of that run: evaluation has 34% and the reference 10%. A string takes twice its limit, and
each string that is ever large enough is evaluated about once. A larger gain needs fewer products or fewer strings.

Against Sz of [5e8 terms](budget-workers.md#answers) at seven steps from 40 to 80, the RMS differences at 2e5, 4e5 and 8e5 terms went from
0.0114, 0.0081 and 0.0044 to 0.0108, 0.0077 and 0.0040.

## Not tried

- Evaluating new terms while their links are exchanged. Early evaluation starts with a window's first step.
- Strings on the same sites, 17 on average, are partly linear combinations of each other if the state conserves the particle numbers.
- Keeping the equations of old rows between selections.
