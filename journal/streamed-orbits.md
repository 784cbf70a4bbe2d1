# Orbits in streamed rounds

## Problem

Gradients were a quarter of the night's processor time and no faster than in 0.2.0. Their ansatz has a symmetry group of
order 32, or 96 without the conserved sum of Z, but only jobs without a gradient stored orbits.

## Design

Each pass writes a term as its image in the one computed image of its coset under the next round. The kernel of streamed
rounds rotates it with the rule for single gates. In a coset with several frames, a term's images are rotated and
averaged, and the norm that this removes is reported as truncated. No other path has these bits, so such a run is always
streamed, whatever the instruction set, the memory or `partition_capacity`.

A prototype had this arithmetic, for up to 128 qubits. It spent 70% of its time finding frames and mapping strings.

| Change from the prototype | Reason |
|---|---|
| Frames are cached by coset; loaded members are not mapped again; the writer visits terms by length | Together with the [vector kernel](streamed-rounds.md), 1.24 to 0.79 processor seconds at 5e6 terms. Not measured separately |
| Each term has its own string count | The prototype multiplied a batch's totals and rounded, which after a hash collision depended on the batches |
| The mean is summed in fixed point around the middle of the range | It does not depend on the members' order, so they need no sort |
| Keys of 10 words, and 512 gates in a round | 12x12 has 576 modes and 288 gates in a round. Splitting rounds would add passes |
| Only crossing branches are sent | See below |

Weighting each pair's derivative by its images could overflow the fixed-point sum of a gate, which then holds its whole
orbit. So members' adjoints are divided by the frame count, and the gradient is multiplied by the order.

## Results

8-core Zen 5 virtual machines; seconds of three runs alternating with 313fcf2. Memory is the resident peak of all points
side by side.

| Job | Peak terms | 313fcf2 | Orbits | Speed-up | MB |
|---|---|---|---|---|---|
| Night gradient | 2.7e7 | 10.9-13.8 | 0.34-0.40 | 34 | 5,992 to 98 |
| The same on 12x12 | 3.5e7 | 18.9-19.3 | 0.87-1.12 | 22 | 4,764 to 184 |
| `hubbard_sweep` | 1.6e7 | 9.5-11.4 | 0.50-0.56 | 18 | 1,211 to 55 |
| `hubbard_sweep_6x6` | 1.7e7 | 18.4-19.5 | 0.83-0.86 | 22 | 2,424 to 69 |
| `sweep` (order 8) | 4.6e5 | 0.44-0.47 | 0.17-0.21 | 2.4 | 102 to 49 |

The night's largest gradient, 1.55e9 terms, takes 8 s and 2.2 GB; one point takes 0.6 bytes for each term. Separating the
sum of Z gains 1.7x by itself (0.55 to 0.33 s).

## Accuracy

RMS errors and term counts over those of 0.2.0, as geometric means over four or five cutoffs. The first five references
are state vectors, and the last two are runs at 30 to 50 times finer cutoffs, for 40 points.

| Problem | Value | Gradient | Terms | The same with unscaled probes |
|---|---|---|---|---|
| Hubbard 3x4 | 1.02 | 1.05 | 0.99 | 1.03, 1.01, 0.98 |
| Hubbard 2x6 | 0.94 | 0.98 | 0.96 | 1.00, 1.06, 0.93 |
| Hubbard 2x4 | 1.04 | 1.02 | 0.98 | 1.06, 1.04, 0.93 |
| Hubbard 2x4, angles below 0.007 | 0.77 | 0.73 | 1.00 | **1.34, 1.28, 0.75** |
| Ising 4x4 | 0.97 | 1.01 | 1.03 | 0.98, 1.03, 1.03 |
| `hubbard_sweep` | 1.05 | 0.97 | 1.01 | 1.05, 1.05, 0.98 |
| `hubbard_sweep_6x6` | 0.99 | 0.98 | 1.01 | 0.99, 1.02, 0.98 |

Symmetric gates share a probe, so their tangents partly cancel, and small angles missed the limits. Shared probes are
therefore 3 times larger near zero and 1.5 times elsewhere. The table predates the
[limit on cancellation](gradients.md#tangents-that-cancel-by-chance). With it, small angles have 0.21 and 0.20, the other
state-vector rows change by at most 0.02, and their worst single cutoff has 1.19.

## Several workers

One point of 9.8e8 terms takes 2 s on one machine, 11-12 s on two and 14 s on four, so gradients should be spread only for
memory. Order 96 leaves few symmetric labels: 35% and 55% of the branches cross, at 30 bytes each, which is 0.7 and
1.1 GB. Moving all terms before each round would send about as much (computed from the term counts, at 27 bytes each), so
that second protocol was not kept.
